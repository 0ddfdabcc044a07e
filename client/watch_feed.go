package client

import (
	"cmp"
	"context"
	"io"
	"slices"
	"time"

	"connectrpc.com/connect"

	"tidewater.example/megablock/format"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

// feedAhead is how many heights of a stream are read before the watch has come to them.
const feedAhead = 8

// A feed is one endpoint's stream of a watch.
type feed struct {
	endpoint int
	full     bool // it has entries, not digests
	differed bool // it is full because its digest was not that of the entries shown
	opened   time.Time
	cancel   context.CancelFunc
	words    chan word

	word *word // the first about the watch's height or a later one, or nil
	// A late feed is not counted on. An excused one is not waited for, where a third of the power is not to be had.
	late, excused bool
}

// A word is what a stream says of a height, and that there was nothing since its last word. The last has an error instead.
type word struct {
	height  format.Height
	entries []WatchedEntry
	digest  []byte
	err     error
}

func (w *word) emptyThrough() format.Height {
	if len(w.entries) > 0 || len(w.digest) > 0 {
		return w.height - 1
	}
	return w.height
}

func (f *feed) hasSpoken() bool { return f.word != nil }

// advance takes the words that have come, up to the first that speaks for a height.
func (f *feed) advance(height format.Height) error {
	for f.word == nil || f.word.height < height {
		select {
		case next := <-f.words:
			if f.word = &next; next.err != nil {
				return next.err
			}
		default:
			f.word = nil
			return nil
		}
	}
	f.late, f.excused = false, false
	return nil
}

// dial opens a feed from the watch's height on.
func (w *watch) dial(ctx context.Context, endpoint int, full bool) *feed {
	ctx, cancel := context.WithCancel(ctx)
	f := &feed{endpoint: endpoint, full: full, opened: time.Now(), cancel: cancel, words: make(chan word, feedAhead)}
	request := &apiv1.WatchRequest{Accounts: w.encoded, FromHeight: uint64(w.height), Digests: !full}
	say := func(said word) {
		select {
		case f.words <- said:
			w.bell.Ring()
		case <-ctx.Done():
		}
	}
	go func() { say(word{err: w.listen(ctx, w.links()[endpoint], request, say)}) }()
	return f
}

// listen passes on the words of a stream until it fails. It runs beside the watch, of which it reads only what never changes.
func (w *watch) listen(ctx context.Context, l *link, request *apiv1.WatchRequest, say func(word)) error {
	stream, err := l.service.Watch(ctx, connect.NewRequest(request))
	if err != nil {
		return err
	}
	defer stream.Close()
	for least := request.GetFromHeight(); stream.Receive(); {
		said := word{height: format.Height(stream.Msg().GetHeight())}
		if uint64(said.height) < least {
			return unverifiable("a watch goes back to height %d", said.height)
		}
		if request.GetDigests() {
			said.digest = stream.Msg().GetDigest()
		} else if said.entries, err = w.receiveEntries(ctx, stream); err != nil {
			return err
		}
		say(said)
		least = uint64(said.height) + 1
	}
	return cmp.Or(stream.Err(), io.ErrUnexpectedEOF)
}

// receiveEntries verifies the entries of a height, whose first response has been received.
func (w *watch) receiveEntries(ctx context.Context, stream *connect.ServerStreamForClient[apiv1.WatchResponse]) (entries []WatchedEntry, _ error) {
	height := stream.Msg().GetHeight()
	certificate, err := w.newReading(ReadOptions{Height: format.Height(height)}).verify(height, stream.Msg().GetCertificate())
	if err != nil {
		return nil, err
	}
	for {
		for _, told := range stream.Msg().GetEntries() {
			e, err := w.entry(ctx, certificate, told)
			if err != nil {
				return nil, err
			}
			if len(entries) > 0 && e.Before().Compare(entries[len(entries)-1].After()) < 0 {
				return nil, unverifiable("transaction %s is out of order", e.ID)
			}
			entries = append(entries, e)
		}
		if !stream.Msg().GetMore() {
			return entries, nil
		}
		if !stream.Receive() {
			return nil, cmp.Or(stream.Err(), io.ErrUnexpectedEOF)
		}
	}
}

func (w *watch) entry(ctx context.Context, certificate *Certificate, told *apiv1.HistoryEntry) (e WatchedEntry, err error) {
	if e.Tx, err = format.ParseTx(told.GetTransaction()); err != nil {
		return e, unverifiable("an entry of a watch: %w", err)
	}
	parsed, err := parseReceiptOf(e.Tx.ID, told.GetReceipt())
	if err != nil {
		return e, err
	}
	if parsed.Height != certificate.Manifest.Height {
		return e, unverifiable("transaction %s is not of height %d", e.Tx.ID, certificate.Manifest.Height)
	}
	if e.Receipt, err = w.verifier.receipt(certificate, parsed, nil); err != nil {
		return e, err
	}
	for s := range e.Tx.SubjectsBy(e.Receipt.Receipt) {
		if s == (format.Subject{Account: s.Account}) && w.accounts[s.Account] && !slices.Contains(e.Accounts, s.Account) {
			e.Accounts = append(e.Accounts, s.Account)
		}
	}
	if e.Accounts == nil {
		return e, unverifiable("transaction %s touches none of the watched accounts", e.ID)
	}
	return e, w.checkDated(ctx, format.Subject{}, []Entry{e.Entry})
}
