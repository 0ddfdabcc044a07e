package api

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/api/standing"
	"tidewater.example/megablock/internal/base/wait"
	"tidewater.example/megablock/internal/execute"
	"tidewater.example/megablock/internal/history/catchup"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

// The log is told of a new phase within logEvery, and reminded of a bad one every remindEvery.
const (
	logEvery    = time.Second
	remindEvery = time.Minute
)

// health is all that decides a node's phase.
type health struct {
	doubt      error         // why it is not current
	goal       format.Height // where it last found the network
	progress   catchup.Status
	executing  bool         // see [execute.Executor.Ready]
	closed     error        // why a validator admits nothing, though it serves all else
	abstention string       // why a validator does not vote
	stall      *apiv1.Stall // nil while heights commit
	dissenting string       // an application that does
	absent     []string     // the applications that are down or catching up, in words
}

// judge returns the phase, with all that is amiss in words. Only a node that has
// seen a height commit since it found the network is live, so that restarting one
// does not make a stalled chain look well for a while.
func (h health) judge() (apiv1.Phase, string) {
	verdict := func(phase apiv1.Phase, reasons ...string) (apiv1.Phase, string) {
		reasons = append(reasons, h.progress.Detail, h.abstention)
		if h.closed != nil {
			reasons = append(reasons, h.closed.Error())
		}
		return phase, strings.Join(slices.DeleteFunc(reasons, func(r string) bool { return r == "" }), "; ")
	}
	restoring := h.progress.Phase == catchup.Restoring
	switch {
	case h.dissenting != "":
		return apiv1.Phase_PHASE_DISSENTING, h.dissenting + " computed a result that differs from the committed one"
	case h.doubt != nil && restoring:
		return verdict(apiv1.Phase_PHASE_RESTORING)
	case errors.Is(h.doubt, standing.ErrBehind):
		return verdict(apiv1.Phase_PHASE_REPLAYING, h.doubt.Error())
	case h.doubt != nil && h.stall != nil:
		return verdict(apiv1.Phase_PHASE_STARTING, h.doubt.Error(), describeStall(h.stall))
	case h.doubt != nil:
		return verdict(apiv1.Phase_PHASE_STARTING, h.doubt.Error())
	case h.stall != nil:
		return verdict(apiv1.Phase_PHASE_STALLED, append([]string{describeStall(h.stall)}, h.absent...)...)
	case restoring && len(h.absent) > 0:
		return verdict(apiv1.Phase_PHASE_RESTORING)
	case h.progress.Unclaimed:
		return verdict(apiv1.Phase_PHASE_STARTING)
	case !h.executing:
		return verdict(apiv1.Phase_PHASE_STARTING, "waiting for the applications")
	case h.progress.Height <= h.goal:
		return verdict(apiv1.Phase_PHASE_STARTING, "waiting for the next megablock")
	case len(h.absent) > 0:
		return verdict(apiv1.Phase_PHASE_DEGRADED, h.absent...)
	}
	return verdict(apiv1.Phase_PHASE_LIVE)
}

// absences has the states of an application that keep a node from being ready.
var absences = map[apiv1.ApplicationStatus_State]string{
	apiv1.ApplicationStatus_STATE_DOWN:        " is down",
	apiv1.ApplicationStatus_STATE_CATCHING_UP: " is catching up",
	apiv1.ApplicationStatus_STATE_OMITTED:     " does not run here", // It matters only to one who names it.
}

// applicationState judges one of the node's applications. None is current unless the node is.
func (h health) applicationState(app execute.ApplicationStatus, maxLag format.Height) apiv1.ApplicationStatus_State {
	switch {
	case app.Omitted:
		return apiv1.ApplicationStatus_STATE_OMITTED
	case !app.Running:
		return apiv1.ApplicationStatus_STATE_DOWN
	case h.doubt != nil || !app.CaughtUp || app.Height < h.goal:
		return apiv1.ApplicationStatus_STATE_CATCHING_UP
	case app.Height+maxLag < h.progress.Height:
		return apiv1.ApplicationStatus_STATE_SLOW
	}
	return apiv1.ApplicationStatus_STATE_CURRENT
}

// LogHealth logs each change of phase, and now and then a phase that is not live.
// It returns nil when ctx ends.
func (s *Server) LogHealth(ctx context.Context) error {
	var (
		last   *apiv1.GetStatusResponse
		logged time.Time
	)
	for wait.Sleep(ctx, logEvery) {
		status := s.status()
		news := status.Phase != last.GetPhase() || (status.Stall == nil) != (last.GetStall() == nil)
		if news || !status.Ready && time.Since(logged) >= remindEvery {
			logStatus(s.log, status)
			logged = time.Now()
		}
		last = status
	}
	return nil
}

func logStatus(log *slog.Logger, status *apiv1.GetStatusResponse) {
	phase := strings.ToLower(strings.TrimPrefix(status.Phase.String(), "PHASE_"))
	switch {
	case status.Ready:
		log.Info("the node is ready", "height", status.Height)
	case status.Stall != nil:
		log.Error("ALARM: this node sees nothing commit", "phase", phase, "height", status.Height, "reason", status.Detail, "votes", describeVotes(status.Stall))
	default:
		log.Warn("the node is not ready", "phase", phase, "height", status.Height, "reason", status.Detail)
	}
}

func describeStall(stall *apiv1.Stall) string {
	waited := (time.Duration(stall.WaitedMs) * time.Millisecond).Round(time.Second)
	return fmt.Sprintf("nothing has committed for %v, and height %d is in round %d", waited, stall.Height, stall.Round)
}
