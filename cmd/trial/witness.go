package main

import (
	"context"

	"tidewater.example/megablock/cmd/trial/internal/record"
	"tidewater.example/megablock/genesis"
)

func (p *part) newWitness(*genesis.Genesis) (record.Witness, error) { return blind{}, nil }

// A blind witness checks nothing, so no run can pass with it.
type blind struct{}

func (blind) Sent(record.Sent)         {}
func (blind) Received(record.Received) {}
func (blind) Read(record.Read)         {}

func (blind) Run(ctx context.Context) error {
	<-ctx.Done()
	return nil
}

func (blind) Audit(context.Context) record.Testimony {
	return record.Testimony{Findings: record.Findings{NotRun: []record.Lapse{{Detail: "no checker is wired in"}}}}
}
