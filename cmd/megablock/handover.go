package main

import (
	"errors"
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
The new machine needs the validator's keys, configuration and genesis first, and a copy of data/ before the last step. The old one does not start again until the key is handed back to it.`,
		Example: `  megablock hand-over ask                   # on the new machine
  megablock hand-over give CODE key.ticket  # on the old one
  megablock hand-over take key.ticket       # on the new one`,
	}
	step := func(use, short string, args int, do func(site engine.Site, args []string) (handOverView, error)) *cobra.Command {
		added := &cobra.Command{Use: use, Short: short, Args: cobra.ExactArgs(args), RunE: func(cmd *cobra.Command, args []string) error {
			return node.HandOver(cmd.Context(), c.home, func(site engine.Site) error {
				view, err := do(site, args)
				if err != nil {
					return err
				}
				return c.show(view)
			})
		}}
		cmd.AddCommand(added)
		return added
	}
	step("ask", "Draw the code with which this machine asks for the key", 0, askForKey)
	step("give CODE FILE", "Give up the key here, and write the ticket for the machine that drew the code", 2, giveKey)
	var fetchData bool
	take := step("take FILE", "Take the key from a ticket", 1, func(site engine.Site, args []string) (handOverView, error) { return takeKey(site, args[0], fetchData) })
	// It spares the copy of a large history. It is off by default, since validators that move together can leave the only copies of the
	// last blocks behind. Set it to move under a third of the power beside whole peers. See journal/bugs/consensus/planned-fail-back-forks.md.
	take.Flags().BoolVar(&fetchData, "fetch-data", false, "go on without a copy of data/, as after replacing a disk: only for under a third of the power at a time, while all the others are ready")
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
	return handOverView{Next: "This machine no longer votes. Copy " + args[1] + " and data/ to the other, and run 'megablock hand-over take' with it there."}, nil
}

func takeKey(site engine.Site, file string, fetchData bool) (handOverView, error) {
	ticket, err := os.ReadFile(file)
	if err != nil {
		return handOverView{}, err
	}
	if err = site.Take(ticket, fetchData); errors.Is(err, engine.ErrDataLeft) {
		err = fmt.Errorf("%w\nReplace data/ here with a copy of the old machine's, and repeat this command. "+
			"If under a third of the power is moving, and all the others are ready, --fetch-data will do instead", err)
	}
	return handOverView{Next: "Now start the node. Keep the old machine's data/ until 'megablock status --wait' has returned here."}, err
}

type handOverView struct {
	Code string `json:"code,omitempty"`
	Next string `json:"next"`
}

func (v handOverView) writeText(w io.Writer) { fmt.Fprintln(w, v.Next) }
