package main

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/node"
)

func (c *cli) recoverCommand() *cobra.Command {
	var (
		gone   []string
		answer string
		height uint64
	)
	cmd := &cobra.Command{
		Use:   "recover-signer",
		Short: "Let a validator that lost its signer's record vote on a stalled chain",
		Long: `A validator that has lost the record of what its key signed sits out a few heights, and then votes again by itself.
If such validators hold a third of the power or more, the others cannot commit those heights, and the chain stalls.
It also stalls if it needs a validator whose machine has rebooted, while over a sixth of the power is silent or does not vote.
Only then is this command needed, and 'megablock status' says so. Stop the node, run it, and start the node, on each of those validators.
It says what it assumes, and changes nothing until you confirm that. It deletes nothing.
It is not for a move from a machine that still works: use 'megablock hand-over' for that.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			var done node.Recovery
			var voidAbove *format.Height
			if cmd.Flags().Changed("void-above") {
				voidAbove = new(format.Height(height))
			}
			err := node.RecoverSigner(cmd.Context(), c.home, gone, voidAbove, func(r node.Recovery) error {
				r.Validator = cmp.Or(r.Validator, answer) // Without its charter, nothing here knows the name.
				done = r
				done.Validator = cmp.Or(r.Validator, "this validator")
				explainRecovery(c.stderr, done, voidAbove)
				name := cmp.Or(r.Validator, "yes") // An input that has ended must not pass for an empty name.
				if answer == "" {
					what := name
					if r.Validator != "" {
						what = "this validator's name, " + name
					}
					fmt.Fprintf(c.stderr, "If all that is true, type %s: ", what)
					answer = readLine(cmd.Context(), cmd.InOrStdin())
				}
				if answer != name {
					return errors.New("that was not this validator's name, so nothing has been changed")
				}
				return nil
			})
			if err != nil {
				return err
			}
			return c.show(recoveryView{done.Validator, done.Awaited})
		},
	}
	// Empty by default, since a recovery is safe only while the faulty, the forgetful and those named here
	// hold under two thirds together. Name a validator only if the recovery would otherwise wait for it for
	// good. See journal/decisions/signer.md.
	cmd.Flags().StringSliceVar(&gone, "gone", nil, "validators, by `name`, that are down for good or known to lie, and are not waited for")
	// Unset by default, so that no receipt is voided unasked. Set it to the height that status names, once
	// no disk or follower can show a later one. See journal/decisions/rolled-back-disk.md.
	cmd.Flags().Uint64Var(&height, "void-above", 0, "give up all receipts above this `height`, if two thirds have lost their records and status asks for it")
	// Off by default, so the operator is shown what a recovery assumes before agreeing. Set it in a script,
	// once that has been checked. journal/decisions/signer.md has the assumptions.
	cmd.Flags().StringVar(&answer, "confirm", "", "this validator's `name`, in place of typing it")
	return cmd
}

func explainRecovery(w io.Writer, r node.Recovery, voidAbove *format.Height) {
	fmt.Fprintf(w, "This lets %s vote although its record in %s may lack what its key has signed.\n", r.Validator, r.Dir)
	if len(r.Awaited) > 0 {
		fmt.Fprintf(w, "The node will first ask each of the others how far the voting has come, and sign only beyond that: %s.\n", strings.Join(r.Awaited, ", "))
	}
	fmt.Fprint(w, "It will also wait for the newest block of every follower in mesh.followers.\n")
	fmt.Fprint(w, "\nIt assumes that:\n\n  - No other copy of this key runs, and none ever will.\n"+
		"    A machine that has had the key must never start with its old signer/. If it still works, use 'megablock hand-over' instead.\n")
	if len(r.Gone) > 0 {
		fmt.Fprintf(w, "  - These hold no block or vote that the rest lack, or will never come back: %s.\n", strings.Join(r.Gone, ", "))
	}
	switch {
	case voidAbove != nil:
		fmt.Fprintf(w, "  - No disk or follower holds a block above height %d. ANY RECEIPT ABOVE IT BECOMES VOID,\n"+
			"    and the key may sign again where it has signed before.\n", *voidAbove)
	case r.Unwitnessed:
		fmt.Fprint(w, "  - This node's data, or that of a node that it asks, holds the newest block that was ever committed.\n"+
			"    The others hold too little power to have seen every block, so NOTHING CAN CHECK THIS.\n"+
			"    If the record is lost, the node names the newest block that it finds, and waits for --void-above.\n")
	default:
		fmt.Fprint(w, "  - The validators that have lost their records, those that are gone and those that lie\n"+
			"    together hold less than two thirds of the power, and those that lie less than a third.\n")
	}
	fmt.Fprint(w, "\nOtherwise the key may sign twice, the chain may fork, and payments that have receipts may be undone.\n\n")
}

// readLine returns a line of input, or nothing if ctx ends first.
func readLine(ctx context.Context, r io.Reader) string {
	read := make(chan string, 1)
	go func() {
		line, _ := bufio.NewReader(r).ReadString('\n') // what came before an error will do
		read <- strings.TrimSpace(line)
	}()
	select {
	case line := <-read:
		return line
	case <-ctx.Done():
		return ""
	}
}

type recoveryView struct {
	Validator string   `json:"validator"`
	Awaited   []string `json:"awaited"`
}

func (v recoveryView) writeText(w io.Writer) {
	fmt.Fprintf(w, "Now start %s. Until it votes, 'megablock status' says whom it waits for.\n", v.Validator)
}
