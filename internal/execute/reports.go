package execute

import (
	"context"
	"time"

	"tidewater.example/megablock/internal/mesh"
	"tidewater.example/megablock/internal/report"
)

// ReportTopic carries result reports. They ride on the lane's batches, so they
// add bytes and no messages.
var ReportTopic = mesh.Topic{ID: 0x31, Class: mesh.Batches, MaxBytes: report.MaxMessageBytes}

const (
	// gatherReports lets the reports of applications that finish together share a message.
	gatherReports = 10 * time.Millisecond
	// repeatReports is how often the reports that still matter are sent again, for
	// validators that missed them or have restarted.
	repeatReports = 500 * time.Millisecond
)

// sendReports tells the other validators what this node computes.
func (x *Executor) sendReports(ctx context.Context) error {
	ticker := time.NewTicker(repeatReports)
	defer ticker.Stop()
	for {
		repeat := false
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
			repeat = true
		case <-x.reportable:
			time.Sleep(gatherReports)
		}
		var standings []report.Standing
		ready := x.Ready()
		for _, a := range x.apps {
			if standing := a.standing(repeat, ready); repeat || len(standing.Reports) > 0 {
				standings = append(standings, standing)
			}
			if repeat {
				a.watchDispute()
			}
		}
		if len(standings) > 0 {
			x.network.BroadcastSoon(ReportTopic, report.Encode(standings))
		}
	}
}

// standing returns what this node has to say, and counts it in its own tally.
// That is the new reports, or with repeat all that are about unsettled work.
func (a *application) standing(repeat, nodeReady bool) report.Standing {
	a.mu.Lock()
	defer a.mu.Unlock()
	standing := report.Standing{Part: a.part, Epoch: a.epoch, Dissenting: a.dissent != 0, Missed: a.lateness.missed}
	standing.Late = !nodeReady || a.session == nil || a.lateness.lasts
	if !repeat {
		standing.Reports, a.unsent = a.unsent, nil
	} else if a.session != nil {
		standing.Reports = a.session.reports()
	}
	if a.tally.Add(int(a.x.network.Self()), standing) {
		a.changed.Fire()
	}
	return standing
}

func (x *Executor) handleReports(from mesh.Peer, message []byte) {
	standings, err := report.Parse(message)
	if err != nil {
		return
	}
	for _, standing := range standings {
		if int(standing.Part) >= len(x.apps) {
			return
		}
		a := x.apps[standing.Part]
		a.mu.Lock()
		if a.tally.Add(int(from), standing) {
			a.changed.Fire()
		}
		a.mu.Unlock()
	}
}
