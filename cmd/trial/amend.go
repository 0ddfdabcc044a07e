package main

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater.example/megablock/cmd/trial/internal/record"
	"tidewater.example/megablock/cmd/trial/internal/rig"
)

// welcomeTime is how long new clients get, together, to reach the newest height.
const welcomeTime = time.Minute

// amend has the workload's motions passed. The function that it returns is for after the
// last phase: that tries new clients, and says what has failed.
func (p *part) amend(ctx context.Context, beside *errgroup.Group, side *clientSide) func(context.Context) record.Findings {
	council := &rig.Council{Plan: p.plan, Keepers: p.keepers, Home: side.home, Client: side.clients[0], Witness: side.witness}
	var findings record.Findings
	note := func(err error) {
		if err != nil {
			p.log.Error("the council has failed", "error", err)
			findings.Violations = append(findings.Violations, record.Violation{Rule: record.RuleAmendment, At: p.timeline.Now(), Detail: err.Error()})
		}
	}
	sitting, adjourn := context.WithCancel(ctx)
	ended := make(chan struct{})
	beside.Go(func() error {
		defer close(ended)
		defer adjourn()
		note(council.Run(sitting, p.timeline))
		return nil
	})
	return func(ctx context.Context) record.Findings {
		adjourn()
		if <-ended; p.workload.Amends() && findings.Violations == nil {
			ctx, cancel := context.WithTimeout(ctx, welcomeTime)
			defer cancel()
			note(council.Welcome(ctx))
		}
		return findings
	}
}
