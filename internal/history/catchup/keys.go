package catchup

import (
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/codec"
	"tidewater.example/megablock/internal/rules/order"
	"tidewater.example/megablock/internal/rules/order/keyset"
)

const (
	// keyRunBytes is where a reply of [kindKeys] ends, after the piece that passes it. Most then fit one page.
	keyRunBytes = pageBytes / 2
	// keyRunPieces bounds the reads for one reply.
	keyRunPieces = 4096
	// keyWorkers is how many logs are fetched at once. Each piece names the one before, so one log takes a round trip for each reply.
	keyWorkers = 16
)

// keys brings history the logs of idempotency keys and of rows of a verified record. It has their pieces up to its own last height.
// Those that end soonest come first, since the peers drop them first.
func (f *fetcher) keys(ctx context.Context, record *order.Record, last format.Height) error {
	logs, err := record.Logs()
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(keyWorkers)
	for _, log := range logs {
		group.Go(func() error { return f.keyLog(ctx, record.Manifest.Height, log, log.Above(last)) })
	}
	return group.Wait()
}

// A keyRun is some verified pieces of a log, newest first, and the link to the one before them.
type keyRun struct {
	pieces []keyset.Piece
	rest   keyset.Link
}

func (f *fetcher) keyLog(ctx context.Context, height format.Height, log keyset.Log, last format.Height) error {
	for link := log.Tip; link.Height > last; {
		if held, err := f.history.KeyPiece(log.End, link.Height); err == nil { // from a restore that was interrupted
			if previous, err := link.Follow(held); err == nil {
				link = previous
				continue
			}
		}
		q := request{kind: kindKeys, height: height, keys: keySpan{log.End, link.Height, last}, circle: f.circle}
		run, err := askWhole(ctx, f.peers, q, 2*keyRunBytes+keyset.MaxPieceBytes(log.End), func(b []byte) (keyRun, error) { return parseKeyRun(b, log.End, link, last) })
		if err == nil {
			err = f.history.AddKeyPieces(run.pieces)
		}
		if err != nil {
			return err
		}
		link = run.rest
	}
	return nil
}

// parseKeyRun refuses a short run unless it is complete, or a liar could hand over one piece for each round trip.
func parseKeyRun(b []byte, end keyset.Minute, link keyset.Link, above format.Height) (run keyRun, err error) {
	run.rest = link
	for r := codec.NewReader(b); r.Len() > 0; {
		piece := keyset.Piece{End: end, Height: run.rest.Height, Bytes: r.Bytes(keyset.MaxPieceBytes(end), "piece")}
		if run.rest, err = run.rest.Follow(piece.Bytes); err != nil {
			return run, err
		}
		run.pieces = append(run.pieces, piece)
	}
	if run.rest.Height > above && len(b) < keyRunBytes && len(run.pieces) < keyRunPieces {
		return run, errors.New("a log of keys ends early")
	}
	return run, nil
}

// A keySpan is the pieces of one log from a height down, as far as they lie above another.
type keySpan struct {
	end          keyset.Minute
	newest, over format.Height
}

// keyRun returns the payload of [kindKeys], and what it cost to read.
func (s *server) keyRun(span keySpan) (payload []byte, cost int, _ error) {
	for height, count := span.newest, 0; height > span.over && len(payload) < keyRunBytes && count < keyRunPieces; count++ {
		piece, err := s.history.KeyPiece(span.end, height)
		if err != nil {
			return nil, cost, err
		}
		previous, err := keyset.Previous(piece)
		if err != nil {
			return nil, cost, err
		}
		payload, cost, height = codec.AppendBytes(payload, piece), cost+max(len(piece), batchCost), previous.Height
	}
	return payload, cost, nil
}
