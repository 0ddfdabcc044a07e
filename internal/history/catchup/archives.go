package catchup

import (
	"cmp"
	"context"
	"time"

	"tidewater.example/megablock/internal/history/heights"
	"tidewater.example/megablock/internal/mesh"
)

// Listed followers reach only validators. So a validator passes their requests for what it
// has pruned on to its archives, and a new archive fills itself from an old one.

// archivesFor returns the archives whose history a peer may have through this node: those in reach, and whether there are others.
func (s *server) archivesFor(asker mesh.Peer) (archives []mesh.Peer, away bool) {
	for _, follower := range s.history.OtherArchives(int(asker) - s.validators) {
		if peer := mesh.Peer(s.validators + follower); s.network.Up(peer) {
			archives = append(archives, peer)
		} else if !s.writtenOff(peer) {
			away = true
		}
	}
	return archives, away
}

func (s *server) call(ctx context.Context, archive mesh.Peer, q request, timeout time.Duration) (page, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	b, err := s.network.Call(ctx, archive, q.kind.topic(), q.encode())
	if err != nil {
		return page{}, err
	}
	return parsePage(b)
}

// askArchive gets a page within the asker's share of the rate. Only the asker checks it.
func (s *server) askArchive(ctx context.Context, asker, archive mesh.Peer, q request) (reply page, err error) {
	var waitErr error
	idleErr := mesh.Idle(ctx, func() {
		waitErr = s.past.Do(ctx, asker, turnsEach, func() int {
			reply, err = s.call(ctx, archive, q, attemptTimeout)
			return requestCost + len(reply.payload)
		})
	})
	return reply, cmp.Or(idleErr, waitErr, err)
}

// passOn returns the first archive's page that serves a request. It says "gone" only if none has failed to answer.
func (s *server) passOn(ctx context.Context, asker mesh.Peer, q request) (_ page, failure error) {
	// Whoever can jump must, and fetch the rest by its backfill. No validator could prune while an archive replayed from the start.
	if q.kind.isExport() || q.kind == kindMegablock && q.cursor != cannotJump {
		return page{verdict: gone}, nil
	}
	archives, _ := s.archivesFor(asker)
	for _, archive := range archives {
		reply, err := s.askArchive(ctx, asker, archive, q)
		if err == nil && reply.verdict == served {
			return reply, nil
		}
		failure = cmp.Or(failure, err)
	}
	return page{verdict: gone}, failure
}

// archived returns the heights that the archives list. One that does not say so soon may have any of those below this node's.
// Another archive is told the same of one that is away, since it would otherwise skip their states for good.
func (s *server) archived(ctx context.Context, asker mesh.Peer) (all heights.Set) {
	archives, away := s.archivesFor(asker)
	below := heights.Above(0, s.history.Base())
	if away && s.history.IsArchive(int(asker)-s.validators) {
		all = below
	}
	for _, archive := range archives {
		reply, err := s.call(ctx, archive, request{kind: kindHave}, surveyTimeout)
		listed, parseErr := parseInventory(reply.payload)
		if err != nil || parseErr != nil {
			listed.blocks = below
		}
		all = all.Plus(listed.blocks)
	}
	return all
}
