// Package report counts what validators say they computed.
//
// A validator reports each step of execution that it ran itself. From the
// reports that it receives directly, another can learn two things without
// running the step: that more than two thirds of the power agree on a result,
// or that no result can get that far. A validator also says when its copy is
// late, so that proposers know whether a quorum can run new work. The package is pure.
package report

import (
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/codec"
)

// MaxReports bounds the reports in one [Standing].
const MaxReports = 32

// MaxMessageBytes bounds the encoding of one standing for every application.
const MaxMessageBytes = 1 + format.MaxApps*(32+MaxReports*3*len(format.Hash{}))

// A Result is what a step produced.
type Result struct {
	Root format.Hash // the state after it
	// Outputs is the results root of a segment, or the digest of what legs returned.
	Outputs format.Hash
}

// A Report says that the sender ran a step.
type Report struct {
	Input format.Hash // covers the state before the step and all that it ran
	Result
}

// A Standing is what one validator has to say about one application.
type Standing struct {
	Part format.Part
	// Epoch changes when the validator's copy of the application restarts, and
	// withdraws all that it reported before.
	Epoch uint64
	// Dissenting says that the copy has left the committed state, and so will
	// join no result.
	Dissenting bool
	// Late says that the copy should not be counted on to run new work in time.
	Late bool
	// Missed is the last height at which the validator was overdue with a proposal because
	// it had neither its own result nor a quorum's, or zero.
	Missed  format.Height
	Reports []Report
}

// Encode returns the message that carries standings.
func Encode(standings []Standing) []byte {
	return codec.AppendList(nil, standings, func(s Standing, b []byte) []byte {
		b = codec.AppendUint(append(b, byte(s.Part)), s.Epoch)
		b = codec.AppendUint(append(b, flag(s.Dissenting), flag(s.Late)), s.Missed)
		return codec.AppendList(b, s.Reports, func(r Report, b []byte) []byte {
			return append(append(append(b, r.Input[:]...), r.Root[:]...), r.Outputs[:]...)
		})
	})
}

func flag(set bool) byte {
	if set {
		return 1
	}
	return 0
}

// Parse decodes a message.
func Parse(b []byte) ([]Standing, error) {
	return codec.Parse(b, func(r *codec.Reader) []Standing {
		return codec.List(r, format.MaxApps, 6, "standings", func(r *codec.Reader) Standing {
			return Standing{
				Part:       format.Part(r.Byte()),
				Epoch:      r.Uint(),
				Dissenting: r.Int(1, "dissenting") == 1,
				Late:       r.Int(1, "late") == 1,
				Missed:     format.Height(r.Uint()),
				Reports:    codec.List(r, MaxReports, 3*len(format.Hash{}), "reports", readReport),
			}
		})
	})
}

func readReport(r *codec.Reader) (report Report) {
	r.Fill(report.Input[:])
	r.Fill(report.Root[:])
	r.Fill(report.Outputs[:])
	return report
}
