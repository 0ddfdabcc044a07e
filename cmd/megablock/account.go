package main

import (
	"context"
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
)

func (c *cli) accountCommand() *cobra.Command {
	cmd := c.asks(&cobra.Command{
		Use:   "account @ACCOUNT",
		Short: "Show an account's keys, references and credit, replace its keys, open a row, or give credit",
		Long: `The network keeps a row for an account that has credit, a quota, references or new keys. Balances are the applications' own: see 'megablock query'.
The council grants all credit: see 'megablock amend'.`,
		Example: `  megablock account @alice
  megablock account open --from alice @bob
  megablock account give --from alice @bob 100`,
		Args: cobra.ExactArgs(1),
	}, func(ctx context.Context, s *session, args []string) (view, error) {
		account, err := s.readAccount(args[0])
		if err != nil {
			return nil, err
		}
		row, height, err := s.Row(ctx, account.Address(), client.ReadOptions{})
		if err != nil {
			return nil, err
		}
		v := rowView{Account: account.Address(), Row: row, Height: height, policy: s.accounts.policy, ranges: func(granted int) int { return granted }}
		for _, charter := range s.Charters() {
			if charter.Format >= genesis.Format4 && charter.Start <= height { // Such a row has come with its proof.
				certificate, err := s.Roots(ctx, client.ReadOptions{Height: height})
				if v.ranges = charter.Ranges; err == nil {
					v.Verified = s.proof(certificate)
				}
				return v, err
			}
		}
		return v, nil
	})
	cmd.AddCommand(
		c.rowCommand("open --from NAME @ACCOUNT", "Open a row for another account, at the charter's row_price", 1),
		c.rowCommand("lock --from NAME @KEYS", "Replace an account's keys by a key, or by several that 'keys join' has named", 1),
		c.rowCommand("give --from NAME @ACCOUNT CREDIT", "Give credit to another account that has a row", 2),
	)
	return cmd
}

// rowCommand sends the node leg of the command's name, which takes an account and perhaps some credit.
func (c *cli) rowCommand(use, short string, arguments int) *cobra.Command {
	var flags signingFlags
	cmd := &cobra.Command{Use: use, Short: short, Args: cobra.ExactArgs(arguments)}
	c.asks(cmd, func(ctx context.Context, s *session, args []string) (view, error) {
		account, err := s.readAccount(args[0])
		if err != nil {
			return nil, err
		}
		if err := s.accounts.checkPayees([]string{"@" + strings.TrimPrefix(args[0], "@")}); err != nil {
			return nil, err
		}
		if cmd.Name() == "lock" {
			if err := s.accounts.checkChecksummed(args[0]); err != nil {
				return nil, err
			}
			if err := s.checkLock(ctx, flags.from, account.Address()); err != nil {
				return nil, err
			}
		}
		values := format.Values{account}
		for _, word := range args[1:] {
			credit, err := strconv.ParseUint(word, 10, 64)
			if err != nil {
				return nil, fmt.Errorf("credit is a whole number below 2^64, not %q", word)
			}
			values = append(values, format.Uint(credit))
		}
		return c.deliver(ctx, s, flags, []format.Leg{client.NodeLeg(cmd.Name(), values...)})
	})
	flags.register(c, cmd)
	return cmd
}

// checkLock refuses the address of another account that has replaced its keys. A lock names keys, so it would be the old ones.
func (s *session) checkLock(ctx context.Context, from string, lock format.Address) error {
	if own, _ := s.accounts.readAccount(from); own == lock {
		return nil
	}
	party, err := s.party(ctx, lock)
	if err == nil && party.Policy.Lock() != lock {
		err = fmt.Errorf("%s has replaced its keys, and this would give the account to the old ones: its keys are now %s",
			s.accounts.name(lock), s.accounts.name(party.Policy.Lock()))
	}
	return err
}

// readAccount reads a key's name or an address, with or without its @.
func (s *session) readAccount(word string) (format.Value, error) {
	return s.accounts.readValue("@" + strings.TrimPrefix(strings.TrimSpace(word), "@"))
}

type rowView struct {
	Account  format.Address `json:"account"`
	Row      *format.Row    `json:"row"`
	Height   format.Height  `json:"height"`
	Verified *proofView     `json:"verified"` // nil before charter format 4

	policy func(lock format.Address) format.Policy
	ranges func(granted int) int
}

func (v rowView) writeText(w io.Writer) {
	fmt.Fprintf(w, "account\t%s\n", v.policy(v.Account).Checksummed())
	if v.Row == nil {
		fmt.Fprintf(w, "row\tnone\n")
	} else {
		fmt.Fprintf(w, "row\t%d\ncredit\t%d\nquota\t%d, refilled by %d a height\n", v.Row.Slot, v.Row.Credit, v.Row.Quota, v.Row.Rate)
		if v.Row.Lock != v.Account {
			fmt.Fprintf(w, "keys\treplaced by %s\n", v.policy(v.Row.Lock).Checksummed())
		}
		if highest := v.Row.Highest(); highest > 0 {
			fmt.Fprintf(w, "references\tnone above %d, known from %d, in %d of %d ranges\n", highest, max(v.Row.Floor, 1), len(v.Row.Used), v.ranges(v.Row.MaxRanges))
		}
	}
	verified := "no: the nodes that were asked agree on it"
	if v.Verified != nil {
		verified = v.Verified.String()
	}
	fmt.Fprintf(w, "height\t%d\nverified\t%s\n", v.Height, verified)
}
