package certificate

import (
	"fmt"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
)

// MaxLinkBytes bounds a link.
const MaxLinkBytes = MaxBytes + genesis.MaxCharterBytes + 64

// VerifyLink checks that an encoded link leads from the newest charter of a book to the next, and returns that.
// It is for nodes, and so fails for a charter whose rules this release lacks.
func VerifyLink(book *genesis.Book, encoded []byte) (*genesis.Charter, error) {
	charter, err := VerifyAnyLink(book, encoded)
	if err == nil {
		err = charter.CheckForNode()
	}
	if err != nil {
		return nil, err
	}
	return charter, nil
}

// VerifyAnyLink is [VerifyLink] for clients, which follow the charters of later releases too.
func VerifyAnyLink(book *genesis.Book, encoded []byte) (*genesis.Charter, error) {
	link, err := format.ParseLink(encoded)
	if err != nil {
		return nil, fmt.Errorf("%w: link: %w", ErrInvalid, err)
	}
	// No charter is announced before the last has started, so the last one's validators must have signed.
	last := book.Newest()
	c, err := Following(book).Verify(link.Certificate)
	if err != nil {
		return nil, err
	}
	if c.Height < last.Start || format.NodeRoot(link.Head, format.Sum(link.Charter)) != c.Manifest.Node.Root {
		return nil, fmt.Errorf("%w: height %d did not announce the link's charter", ErrInvalid, c.Height)
	}
	charter, err := genesis.ParseCharter(link.Charter)
	if err != nil {
		return nil, fmt.Errorf("%w: the charter of height %d: %w", ErrInvalid, c.Height, err)
	}
	if charter.Previous != book.HashOf(last) {
		return nil, fmt.Errorf("%w: the charter of height %d is not the next", ErrInvalid, c.Height)
	}
	return charter, nil
}
