package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tidewater.example/megablock/format"
)

func (c *cli) traceCommand() *cobra.Command {
	return c.asks(&cobra.Command{
		Use:   "trace ID",
		Short: "Show where a transaction's time went",
		Long: `It asks every node, and shows the steps on each one to which the transaction was submitted, by that node's clock.
If there are several, the client has sent it again. Time that it spent in the client, or on its way to a node, comes before the first step.
A node remembers only its last two million submissions, and nothing across a restart. --json has the other nodes too.`,
		Args: cobra.ExactArgs(1),
	}, func(ctx context.Context, s *session, args []string) (view, error) {
		var id format.ID
		if err := id.UnmarshalText([]byte(args[0])); err != nil {
			return nil, fmt.Errorf("%q is not a transaction's ID: %w", args[0], err)
		}
		timelines, err := s.Timelines(ctx, id)
		if err != nil {
			return nil, err
		}
		if len(timelines) == 0 {
			return nil, errors.New("no node that answers remembers that transaction: 'megablock receipt' tells what has become of it")
		}
		var v timelinesView
		for _, t := range timelines {
			node := timelineView{Node: cmp.Or(t.Validator, "a follower"), Received: t.Received()}
			for _, step := range t.Steps {
				node.Steps = append(node.Steps, stepView{strings.ToLower(strings.TrimPrefix(step.Kind.String(), "KIND_")), step.Time.UTC(), step.Height, step.Text})
			}
			v = append(v, node)
		}
		return v, nil
	})
}

type timelinesView []timelineView

type timelineView struct {
	Node     string     `json:"node"`
	Received bool       `json:"received"`
	Steps    []stepView `json:"steps"`
}

type stepView struct {
	Kind   string        `json:"kind"`
	Time   time.Time     `json:"time"`
	Height format.Height `json:"height"`
	Text   string        `json:"text"`
}

func (v timelinesView) writeText(w io.Writer) {
	if !v[0].Received {
		fmt.Fprintln(w, "No node that answers remembers its submission, so these are only the last steps.")
	}
	for i, t := range v {
		if i > 0 && !t.Received {
			break
		}
		start := t.Steps[0].Time
		fmt.Fprintf(w, "%s\t%s\n", t.Node, start.Format("2006-01-02T15:04:05.000Z"))
		for _, step := range t.Steps {
			fmt.Fprintf(w, "  %.1f ms\t%s\n", step.Time.Sub(start).Seconds()*1000, step.Text)
		}
	}
}
