package api

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"strings"
	"time"

	"connectrpc.com/connect"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/catchup"
	"tidewater.example/megablock/internal/execute"
	"tidewater.example/megablock/internal/mesh"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

// GetStatus implements the service.
func (s *Server) GetStatus(ctx context.Context, _ *connect.Request[apiv1.GetStatusRequest]) (*connect.Response[apiv1.GetStatusResponse], error) {
	release, err := s.take(ctx, reads, maxQueueWait)
	if err != nil {
		return nil, err
	}
	defer release()
	return connect.NewResponse(s.status()), nil
}

// serveReadiness tells a load balancer whether to send submissions here.
func (s *Server) serveReadiness(w http.ResponseWriter, _ *http.Request) {
	status := s.status()
	if status.GetReady() {
		fmt.Fprintf(w, "ready at height %d\n", status.GetHeight())
		return
	}
	http.Error(w, fmt.Sprintf("not ready at height %d of %d: %s", status.GetHeight(), status.GetNetworkHeight(), status.GetDetail()),
		http.StatusServiceUnavailable)
}

func (s *Server) status() *apiv1.GetStatusResponse {
	executor, engine, progress := s.executor.Status(), s.config.Engine.Status(), s.config.Catchup.Status()
	links := s.links()
	status := &apiv1.GetStatusResponse{
		Height: uint64(progress.Height), Network: s.genesis.Network, GenesisHash: s.genesisHash.String(),
		Validator: s.config.Validator, Release: s.config.Release,
		Phase: phases[progress.Phase], Voting: engine.Voting, Detail: cmp.Or(progress.Detail, engine.Reason),
		NetworkHeight: uint64(progress.Newest), Lag: uint64(progress.Lag()), TimeLeftMs: uint64(progress.TimeLeft.Milliseconds()),
		OldestHeight: uint64(s.history.Oldest()), Peers: links.peers,
	}
	dissenting := ""
	for _, app := range executor.Applications {
		status.Applications = append(status.Applications, &apiv1.ApplicationStatus{
			Name: app.Name, Connected: app.Running, Height: uint64(app.Height), Backlog: uint64(app.Singles + app.Bundles),
		})
		if app.Dissenting {
			dissenting = app.Name
			status.Disagreements = append(status.Disagreements, disagreement(apiv1.Disagreement_KIND_DISSENT, app))
		}
		if app.Disputed {
			status.Disagreements = append(status.Disagreements, disagreement(apiv1.Disagreement_KIND_DISPUTE, app))
		}
	}
	for _, e := range engine.Equivocations {
		status.Equivocations = append(status.Equivocations, &apiv1.Equivocation{
			Validator: s.genesis.Validators[e.Validator].Name, Height: uint64(e.Height), Round: uint32(e.Round), Kind: e.Step,
		})
	}
	switch {
	case dissenting != "":
		status.Phase, status.Detail = apiv1.Phase_PHASE_DISSENTING, dissenting+" computed a result that differs from the committed one"
	case links.cutOff:
		status.Phase, status.Detail = apiv1.Phase_PHASE_STARTING, errCutOff.message
	case status.Phase == apiv1.Phase_PHASE_LIVE && !executor.Ready:
		status.Phase, status.Detail = apiv1.Phase_PHASE_STARTING, "waiting for the applications"
	case status.Phase == apiv1.Phase_PHASE_LIVE && !links.quorum && s.quiet():
		status.Phase, status.Detail = apiv1.Phase_PHASE_STALLED, "nothing commits, and this node reaches no more than two thirds of the power"
	}
	status.Ready = executor.Ready && status.Phase != apiv1.Phase_PHASE_STARTING && status.Phase != apiv1.Phase_PHASE_STALLED
	status.Detail = strings.ToValidUTF8(status.Detail, "?")
	return status
}

var phases = [...]apiv1.Phase{
	catchup.Restoring: apiv1.Phase_PHASE_RESTORING,
	catchup.Replaying: apiv1.Phase_PHASE_REPLAYING,
	catchup.Live:      apiv1.Phase_PHASE_LIVE,
}

// links says what a node's connections amount to.
type links struct {
	peers uint32 // other validators
	// quorum means that they and the node itself could commit.
	quorum bool
	// cutOff means that the node is a validator without which, and unknown to which,
	// the rest could be committing. Where nobody can commit, none is cut off, and
	// transactions wait in the lanes for the quorum to return.
	cutOff bool
}

func (s *Server) links() (l links) {
	var reached, unreached int64
	for i := range s.genesis.Validators {
		peer, power := mesh.Peer(i), s.genesis.Validators[i].Power
		if !s.config.Network.Up(peer) {
			unreached += power
			continue
		}
		if reached += power; peer != s.config.Network.Self() {
			l.peers++
		}
	}
	quorum := s.genesis.Quorum()
	l.quorum, l.cutOff = reached >= quorum, s.config.Validator != "" && unreached >= quorum
	return l
}

// quiet reports whether the next megablock is overdue. Links alone do not tell: a
// follower needs only one, and a validator gets certificates from any peer.
func (s *Server) quiet() bool {
	_, headerTime := s.history.Last()
	return time.Since(time.UnixMilli(headerTime)) > maxLagTime+maxLag*s.genesis.BlockInterval.Duration
}

func disagreement(kind apiv1.Disagreement_Kind, app execute.ApplicationStatus) *apiv1.Disagreement {
	d := &apiv1.Disagreement{Kind: kind, Application: app.Name}
	if alarm := app.Alarm; alarm != nil {
		d.Height, d.Evidence = uint64(alarm.Height), strings.ToValidUTF8(alarm.Evidence, "?")
		if alarm.Transaction != (format.ID{}) {
			d.Transaction = alarm.Transaction.String()
		}
		d.Detail = "evidence in " + d.Evidence
		if d.Transaction != "" {
			d.Detail = "first differs on transaction " + d.Transaction + "; " + d.Detail
		}
	}
	return d
}
