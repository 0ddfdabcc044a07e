package catchup

import (
	"bytes"
	"context"

	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/consensus/certificate"
	"tidewater.example/megablock/internal/rules/order"
)

// links brings history every link up to the charter of a verified record. A snapshot skips the heights that announced them.
func (f *fetcher) links(ctx context.Context, record *order.Record) error {
	type verified struct {
		encoded []byte
		charter *genesis.Charter
	}
	book := f.history.Book()
	for _, wanted := record.Hashes(); book.Find(wanted) == nil; {
		q := request{kind: kindLink, height: record.Manifest.Height, link: len(book.Charters()), circle: f.circle}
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
	return nil
}
