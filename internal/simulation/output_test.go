package simulation

import (
	"context"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/app/protocol"
)

// newestRules leaves some applications at rules 0, so that a bundle's legs may run under different ones.
func newestRules(app genesis.Application) uint64 {
	if app.SinglesOnly || app.Name == "app2" {
		return 0
	}
	return 1
}

// A program is what a validator's vote for the first charter learns of an application.
type program struct {
	protocol.Application
	rules uint64
}

func (p program) Info(context.Context) (protocol.Info, error) {
	return protocol.Info{NewestRules: p.rules, Joins: true}, nil
}

func programsOf(g *genesis.Genesis) (programs []protocol.Application) {
	for _, app := range g.Applications {
		programs = append(programs, program{rules: newestRules(app)})
	}
	return programs
}

// visit returns what an application's work of the present height sees.
func (s *serial) visit(part int, time int64) visit {
	app := s.genesis.Applications[part]
	at := visit{app: app.Name, height: s.height, time: time}
	if starts := s.affairs.starts; len(starts) > 0 && starts[0] <= s.height {
		at.rules = newestRules(app)
	}
	return at
}

// output is that of the leg which left the vault so.
func (v vault) output(at visit) format.Output {
	if at.rules == 0 || v>>50%3 == 0 {
		return format.Output{}
	}
	return format.NewOutput(nil, [][]byte{v.bytes()})
}

// alterOutput hides one leg's output, or makes one up.
func (a *adversary) alterOutput(e *format.Entry) {
	if len(e.Purses) == 0 {
		return
	}
	outputs, leg := outputsFor(e), a.IntN(len(e.Purses))
	if outputs[leg].IsEmpty() {
		outputs[leg] = format.NewOutput(nil, [][]byte{{1}})
	} else {
		outputs[leg] = format.Output{}
	}
	e.Outputs = outputs.OrNil()
}

// outputsFor returns a copy of an entry's outputs, with one for each of its purses.
func outputsFor(e *format.Entry) format.Outputs {
	outputs := make(format.Outputs, len(e.Purses))
	copy(outputs, e.Outputs)
	return outputs
}
