package main

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/wait"
)

func (c *cli) charterCommand() *cobra.Command {
	return c.asks(&cobra.Command{
		Use:   "charter",
		Short: "Show the network's council, validators, rules and prices, and what is about to change",
		Long:  "The charter is proven from the genesis. The votes are one node's word.",
		Args:  cobra.NoArgs,
	}, func(ctx context.Context, s *session, _ []string) (view, error) {
		terms, err := s.Terms(ctx, client.ReadOptions{})
		if err != nil {
			return nil, err
		}
		votes, err := s.Votes(ctx, client.ReadOptions{})
		if err != nil {
			return nil, err
		}
		return charterView{
			terms.InForce, terms.Pending, votes.Number, viewMotions(terms.InForce.Roster, votes),
			terms.Certificate.Manifest.Height, s.proof(terms.Certificate),
		}, nil
	})
}

// awaitCharter gives a new network's first charter a few seconds to start, since no receipt has outputs before that.
func (s *session) awaitCharter(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	for wait.Sleep(ctx, genesis.MinBlockInterval) {
		if terms, err := s.Terms(ctx, client.ReadOptions{}); err == nil && terms.InForce.Adopted() {
			return
		}
	}
}

// readMotion reads calls that commas separate.
func (s *session) readMotion(words []string) ([]format.Leg, error) {
	if len(words) == 0 {
		return nil, nil
	}
	if words[0] == "," || words[len(words)-1] == "," {
		return nil, errors.New("a comma must stand between two calls")
	}
	addresses := slices.DeleteFunc(slices.Clone(words), func(word string) bool { return !strings.HasPrefix(word, "@") })
	if err := cmp.Or(s.accounts.checkSlips(addresses), s.accounts.checkOffices(addresses...)); err != nil {
		return nil, err
	}
	legs := []string{format.NodeApp}
	for _, word := range words {
		if legs = append(legs, word); word == "," {
			legs = append(legs, format.NodeApp)
		}
	}
	return s.accounts.readLegs(legs)
}

type motionView struct {
	Motion format.Hash `json:"motion"`
	Voters []string    `json:"voters"`
	Power  int64       `json:"power"`
}

func viewMotions(roster genesis.Roster, votes *client.Votes) (motions []motionView) {
	for motion, slots := range votes.For {
		m := motionView{Motion: motion}
		for slot, v := range roster {
			if slices.Contains(slots, slot) {
				m.Voters, m.Power = append(m.Voters, v.Name), m.Power+v.Power
			}
		}
		motions = append(motions, m)
	}
	slices.SortFunc(motions, func(a, b motionView) int { return bytes.Compare(a.Motion[:], b.Motion[:]) })
	return motions
}

type charterView struct {
	InForce    *genesis.Charter `json:"in_force"`
	Pending    *genesis.Charter `json:"pending"`
	NextMotion uint64           `json:"next_motion"`
	Motions    []motionView     `json:"motions"`
	Height     format.Height    `json:"height"`
	Verified   *proofView       `json:"verified"`
}

func (v charterView) writeText(w io.Writer) {
	lines := charterLines(v.InForce)
	if v.InForce.Adopted() {
		fmt.Fprintf(w, "charter\t%.12s, since height %d\n%s", v.InForce.Hash(), v.InForce.Start, strings.Join(lines, ""))
	} else {
		fmt.Fprintf(w, "charter\tnone yet\n")
	}
	if v.Pending != nil {
		fmt.Fprintf(w, "pending\t%.12s, from height %d\n", v.Pending.Hash(), v.Pending.Start)
		for _, line := range genesis.Changes(v.InForce, v.Pending) {
			fmt.Fprintln(w, " ", line)
		}
	}
	fmt.Fprintf(w, "next motion\t%d\n", v.NextMotion)
	for _, m := range v.Motions {
		fmt.Fprintf(w, "  %.12s\t%d of the %d voting power that it needs: %s\n", m.Motion, m.Power, v.InForce.Roster.Quorum(), strings.Join(m.Voters, ", "))
	}
	fmt.Fprintf(w, "height\t%d\nverified\t%s\n", v.Height, v.Verified)
}

// charterLines describes a charter.
func charterLines(c *genesis.Charter) []string {
	addressOr := func(a format.Address, zero string) string {
		if a == (format.Address{}) {
			return zero
		}
		return a.Checksummed()
	}
	lines := []string{fmt.Sprintf("council\t%s\n", addressOr(c.Council, "the operators, by over two thirds of the voting power"))}
	if c.Nominee != (format.Address{}) {
		lines = append(lines, fmt.Sprintf("nominee\t%s, which becomes the council once it sends 'accept'\n", c.Nominee.Checksummed()))
	}
	for slot, v := range c.Roster {
		if !v.IsVacant() {
			lines = append(lines, fmt.Sprintf("validator %s\tpower %d, operator %s\n", v.Name, v.Power, addressOr(c.Operators[slot].Key, "not named")))
		}
	}
	for _, t := range c.Applications {
		line := fmt.Sprintf("application %s\trules %d", t.Name, t.Rules)
		if t.Schema != (format.Hash{}) {
			line += fmt.Sprintf(", schema %.12s", t.Schema)
		}
		if t.Suspended {
			line += ", suspended"
		}
		if t.FreeGrowth < genesis.MaxMaxGrowth {
			line += fmt.Sprintf(", %d bytes of growth free for a leg", t.FreeGrowth)
		}
		if c.HasPrices() {
			line += fmt.Sprintf(", %d credit a leg, %d a height for the public", t.LegPrice, t.PublicRate)
		}
		lines = append(lines, line+"\n")
	}
	if c.HasPrices() {
		lines = append(lines, fmt.Sprintf("bytes\t%d credit for each that is signed, and %d for each of growth\n", c.BytePrice, c.GrowthPrice))
	}
	if c.NodePrice > 0 {
		lines = append(lines, fmt.Sprintf("node legs\t%d credit each\n", c.NodePrice))
	}
	return append(lines, fmt.Sprintf("rows\tat most %d, for %d credit each\n", c.MaxRows, c.RowPrice))
}
