package catchup

import (
	"bytes"
	"context"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/consensus/certificate"
	"tidewater.example/megablock/internal/rules/order"
)

// links brings history every link up to the charter of a verified record. A snapshot skips the heights that announced them.
func (f *fetcher) links(ctx context.Context, record *order.Record) error {
	_, wanted := record.Hashes()
	return f.linksWhile(ctx, record.Manifest.Height, func(book *genesis.Book) bool { return book.Find(wanted) == nil })
}

// linksFor brings it those that have added a certified manifest's applications, without which its record cannot be read.
func (f *fetcher) linksFor(ctx context.Context, m *format.Manifest) error {
	return f.linksWhile(ctx, m.Height, func(book *genesis.Book) bool { return len(book.Network().Applications) < len(m.Apps) })
}

// linksWhile asks peers that have reached a height for one link after another, while the book lacks some.
func (f *fetcher) linksWhile(ctx context.Context, height format.Height, lacks func(*genesis.Book) bool) error {
	type verified struct {
		encoded []byte
		charter *genesis.Charter
	}
	book := f.history.Book()
	for {
		// The count comes before the test. Others add links too, and no peer has the one after the last.
		q := request{kind: kindLink, height: height, link: len(book.Charters()), circle: f.circle}
		if !lacks(book) {
			return nil
		}
		link, err := askWhole(ctx, f.peers, q, certificate.MaxLinkBytes, func(b []byte) (v verified, err error) {
			v.encoded = bytes.Clone(b)
			if v.charter, err = certificate.VerifyLink(book, v.encoded); err != nil && len(book.Charters()) > q.link {
				return verified{}, nil // It has come by another way meanwhile, so a true answer no longer follows the book.
			}
			return v, err
		})
		if err == nil && link.charter != nil {
			err = f.history.AddLink(link.encoded, link.charter)
		}
		if err != nil {
			return err
		}
	}
}
