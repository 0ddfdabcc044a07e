package main

import (
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"tidewater.example/megablock/internal/consensus/engine"
	"tidewater.example/megablock/internal/node"
)

func (c *cli) handOverCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "hand-over",
		Short: "Move a validator to another machine, or back",
		Long: `A validator's record of what its key has signed must be on one machine only. These three steps move it, while the node is stopped on both machines.
The new machine needs the validator's keys, configuration and genesis first. The old one does not start again until the key is handed back to it.`,
		Example: `  megablock hand-over ask                   # on the new machine
  megablock hand-over give CODE key.ticket  # on the old one
  megablock hand-over take key.ticket       # on the new one`,
	}
	step := func(use, short string, args int, do func(site engine.Site, args []string) (handOverView, error)) {
		cmd.AddCommand(&cobra.Command{Use: use, Short: short, Args: cobra.ExactArgs(args), RunE: func(cmd *cobra.Command, args []string) error {
			return node.HandOver(cmd.Context(), c.home, func(site engine.Site) error {
				view, err := do(site, args)
				if err != nil {
					return err
				}
				return c.show(view)
			})
		}})
	}
	step("ask", "Draw the code with which this machine asks for the key", 0, askForKey)
	step("give CODE FILE", "Give up the key here, and write the ticket for the machine that drew the code", 2, giveKey)
	step("take FILE", "Take the key from a ticket", 1, takeKey)
	return cmd
}

func askForKey(site engine.Site, _ []string) (handOverView, error) {
	code, err := site.Ask()
	return handOverView{Code: code, Next: "Stop the node on the machine that has the key, and run there: megablock hand-over give " + code + " key.ticket"}, err
}

func giveKey(site engine.Site, args []string) (handOverView, error) {
	ticket, err := site.Give(args[0])
	if err != nil {
		return handOverView{}, err
	}
	if err := os.WriteFile(args[1], ticket, 0o600); err != nil {
		return handOverView{}, fmt.Errorf("%w: the key has been given up here, so repeat the command with the same code and another file", err)
	}
	return handOverView{Next: "This machine no longer votes. Copy " + args[1] + " to the other, and run 'megablock hand-over take' with it there."}, nil
}

func takeKey(site engine.Site, args []string) (handOverView, error) {
	ticket, err := os.ReadFile(args[0])
	if err != nil {
		return handOverView{}, err
	}
	return handOverView{Next: "Now start the node. Until it votes, 'megablock status' says whom it waits for."}, site.Take(ticket)
}

type handOverView struct {
	Code string `json:"code,omitempty"`
	Next string `json:"next"`
}

func (v handOverView) writeText(w io.Writer) { fmt.Fprintln(w, v.Next) }
