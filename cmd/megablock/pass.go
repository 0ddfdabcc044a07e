package main

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/keyfile"
	"tidewater.example/megablock/internal/base/printable"
	"tidewater.example/megablock/internal/base/wholefile"
)

type passView struct {
	File    string    `json:"file"`
	Member  string    `json:"member"`
	Address string    `json:"address,omitempty"`
	Expiry  time.Time `json:"expiry"`
}

func (v passView) writeText(w io.Writer) {
	fmt.Fprintf(w, "pass\t%s\nmember\t%s\nexpires\t%s: run this again before then\n", v.File, printable.Line(v.Member), v.Expiry.Format(time.DateOnly))
	if v.Address == "" {
		fmt.Fprintln(w, "feeds\tno other follower: for that, add --mesh HOST:PORT")
	} else {
		fmt.Fprintf(w, "feeds\tother followers at %s, which must lead to its mesh.listen\n", v.Address)
	}
}

func (c *cli) passCommand() *cobra.Command {
	var address string
	cmd := c.asks(&cobra.Command{
		Use:   "pass",
		Short: "Get or renew the pass that admits this follower, with a member's credential",
		Long: "A follower with a pass finds its own sources among the validators and other followers, and no node need list it.\n" +
			"A running follower takes up a renewed pass by itself.",
		Example: "  megablock pass --node https://validator3.example:26657 --tokens tokens --mesh node.bank.example:26656",
		Args:    cobra.NoArgs,
	}, func(ctx context.Context, s *session, _ []string) (view, error) {
		key, err := keyfile.Load(c.home.NodeKeyFile())
		if err != nil {
			return nil, fmt.Errorf("%w: make the follower first, with 'megablock init --follow'", err)
		}
		if _, err := os.Stat(c.home.ConsensusKeyFile()); err == nil {
			return nil, errors.New("this home is a validator's, which needs no pass")
		}
		p, err := s.Pass(ctx, format.AddressOf(key), address, s.reading(client.ReadOptions{}))
		if err != nil {
			return nil, err
		}
		if err := wholefile.Write(c.home.PassFile(), []byte(hex.EncodeToString(p.Bytes)+"\n"), 0o644); err != nil {
			return nil, err
		}
		return passView{c.home.PassFile(), p.Member, address, p.Expiry.UTC()}, nil
	})
	cmd.Flags().StringVar(&address, "mesh", "", "the `HOST:PORT` at which other followers reach this one")
	return cmd
}
