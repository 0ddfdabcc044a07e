package client

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/printable"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

// timelineWait is how long [Client.Timelines] waits for an endpoint, since one that is down must not hold up the rest.
const timelineWait = 3 * time.Second

// A Timeline is one node's account of a transaction, by its own clock. Nothing proves it.
type Timeline struct {
	Endpoint  int
	Validator string // empty for a follower
	Steps     []Step
}

// A Step is something that happened to a transaction on a node.
type Step struct {
	Kind   apiv1.Step_Kind
	Time   time.Time
	Height format.Height
	Text   string
}

// Received reports whether the transaction was submitted to this node.
func (t Timeline) Received() bool { return t.Steps[0].Kind == apiv1.Step_KIND_RECEIVED }

// Timelines asks every endpoint where a transaction's time went. It returns those that have any step, first the
// ones to which it was submitted. A node remembers only its last two million submissions, and nothing across a restart.
// It fails only if no endpoint answers.
func (c *Client) Timelines(ctx context.Context, id format.ID) ([]Timeline, error) {
	ctx, cancel := context.WithTimeout(ctx, timelineWait)
	defer cancel()
	links := c.links()
	timelines, errs := make([]Timeline, len(links)), make([]error, len(links))
	var asking sync.WaitGroup
	for i, l := range links {
		asking.Go(func() {
			response, err := l.service.GetTimeline(ctx, connect.NewRequest(&apiv1.GetTimelineRequest{Id: id.String()}))
			if errs[i] = callError(err); err != nil {
				return
			}
			timelines[i] = Timeline{Endpoint: l.index, Validator: printable.Line(response.Msg.GetValidator())}
			for _, s := range response.Msg.GetSteps() {
				timelines[i].Steps = append(timelines[i].Steps, Step{s.GetKind(), time.UnixMicro(s.GetTimeUnixUs()), format.Height(s.GetHeight()), printable.Line(s.GetText())})
			}
		})
	}
	asking.Wait()
	if !slices.Contains(errs, nil) {
		return nil, errors.Join(errs...)
	}
	var received, others []Timeline
	for _, t := range timelines {
		if len(t.Steps) > 0 && t.Received() {
			received = append(received, t)
		} else if len(t.Steps) > 0 {
			others = append(others, t)
		}
	}
	return append(received, others...), nil
}
