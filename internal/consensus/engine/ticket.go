package engine

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/codec"
	"tidewater.example/megablock/internal/base/durable"
	"tidewater.example/megablock/internal/consensus/signer"
)

// This file hands a key over from one stopped machine to another: see docs/design/rejoining.md.
//
// The receiver draws a code. The giver gives up its record, and only then makes a ticket for that code. The receiver takes
// the ticket and forgets the code. So no two machines have the record, and no ticket can bring back an old one.

// ErrHandedOver is the error of a start on a machine that has given its record to another.
var ErrHandedOver = errors.New("this machine has handed its key over to another")

// ErrDataLeft is wrapped by the refusal of a ticket on a machine whose data is older than the giver's.
var ErrDataLeft = errors.New("the newest blocks may be only on machines that have given up their keys")

// A Site is what one stopped machine has of a validator.
type Site struct {
	FS        vfs.FS
	Dir       string // the engine's own, which stands for all of the node's data
	SignerDir string
	Memo      Memo
	Genesis   format.Hash
	NodeKey   ed25519.PrivateKey
}

const (
	nonceBytes    = 12
	checksumBytes = 4
)

// Ask returns a new code, which voids the last. It leaves the record as it is.
func (s Site) Ask() (string, error) {
	record, err := signer.Peek(s.FS, s.SignerDir)
	if err != nil {
		return "", err
	}
	nonce, last := make([]byte, nonceBytes), record.Last()
	_, _ = rand.Read(nonce) // It never fails.
	body := last.Append(nonce)
	code := hex.EncodeToString(slices.Concat(body, s.checksum(body)))
	return code, s.save(durable.OpenRegister, codeFile, []byte(code))
}

// checksum keeps a record from being given up for a code that is mistyped, or another validator's.
func (s Site) checksum(body []byte) []byte {
	key := format.AddressOf(s.NodeKey)
	sum := format.Sum(slices.Concat(s.Genesis[:], key[:], body))
	return sum[:checksumBytes]
}

// askedAt returns how far the key had signed on the machine that drew a code.
func (s Site) askedAt(code string) (signer.Position, error) {
	b, err := hex.DecodeString(code)
	end := len(b) - checksumBytes
	if err != nil || end < nonceBytes || !bytes.Equal(b[end:], s.checksum(b[:end])) {
		return signer.Position{}, errors.New("the code is mistyped, or was drawn in a home with another genesis or other keys")
	}
	return codec.Parse(b[nonceBytes:end], signer.ReadPosition)
}

// Give gives up the record, and returns the ticket that carries it to the machine which drew a code. It can be repeated with that code.
func (s Site) Give(code string) (ticket []byte, err error) {
	code = strings.ToLower(strings.TrimSpace(code))
	asked, err := s.askedAt(code)
	if err != nil {
		return nil, err
	}
	if err := s.checkGiver(code, asked); err != nil {
		return nil, err
	}
	justification, _, err := s.load(durable.OpenMirrored, justificationFile)
	if err != nil {
		return nil, err
	}
	stints, _, err := s.load(durable.OpenRegister, stintsFile)
	if err != nil {
		return nil, err
	}
	tip, err := s.tip()
	if err != nil {
		return nil, err
	}
	record, err := signer.Give(s.FS, s.SignerDir, code)
	if err != nil {
		return nil, err
	}
	for _, part := range [][]byte{[]byte(code), record, justification, stints} {
		ticket = codec.AppendBytes(ticket, part)
	}
	ticket = codec.AppendUint(ticket, tip)
	return append(ticket, ed25519.Sign(s.NodeKey, s.signBytes(ticket))...), s.Memo.Erase()
}

// tip returns the height that this machine's data has reached.
func (s Site) tip() (format.Height, error) {
	store, err := openStore(s.FS, s.FS.PathJoin(s.Dir, certificatesDir))
	if err != nil {
		return 0, err
	}
	return store.height(), store.close()
}

// checkGiver refuses a record that is known not to be the latest.
func (s Site) checkGiver(code string, asked signer.Position) error {
	own, _, err := s.load(durable.OpenRegister, codeFile)
	if err != nil {
		return err
	}
	record, err := signer.Peek(s.FS, s.SignerDir)
	switch noted, _ := parseReminder(s.Memo.Read()); {
	case err != nil || record.Lost:
		return err
	case string(own) == code:
		return errors.New("the code was drawn on this machine: draw one on the machine that is to take the key")
	case asked.After(record.Last()):
		return fmt.Errorf("the machine that asks has signed the %v, which is later than anything that this one has signed", asked)
	case noted.Last.position().After(record.Last()):
		return errors.New("this machine's record is out of date, so it has none to give")
	}
	return nil
}

func (s Site) signBytes(body []byte) []byte {
	return slices.Concat([]byte("megablock hand-over"), s.Genesis[:], body)
}

// Take makes a ticket's record this machine's. The next start counts as the first after a reboot.
//
// A validator has vouched for the data of what it has signed, so that must have come along, unless the operator says that the peers have it.
func (s Site) Take(ticket []byte, peersHaveData bool) error {
	end := len(ticket) - ed25519.SignatureSize
	if key := format.AddressOf(s.NodeKey); end < 0 || !ed25519.Verify(key[:], s.signBytes(ticket[:end]), ticket[end:]) {
		return errors.New("that is no ticket of this validator, or it was damaged on its way: copy it again, byte for byte")
	}
	r := codec.NewReader(ticket[:end])
	part := func() []byte { return r.Bytes(math.MaxInt32, "part of a ticket") }
	code, record, justification, stints := string(part()), part(), part(), part()
	givers := format.Height(r.Uint())
	if err := r.Close(); err != nil {
		return err
	}
	if err := s.checkTaker(code); err != nil {
		return err
	}
	if own, err := s.tip(); err != nil {
		return err
	} else if own < givers && !peersHaveData {
		return fmt.Errorf("this machine's data ends at height %d and the giver's at %d, so %w", own, givers, ErrDataLeft)
	}
	// The record comes last, since it may sign only beside the others.
	if err := errors.Join(s.Memo.Erase(), s.save(durable.OpenMirrored, justificationFile, justification), s.save(durable.OpenRegister, stintsFile, stints)); err != nil {
		return err
	}
	if err := signer.Take(s.FS, s.SignerDir, record); err != nil {
		return err
	}
	return s.save(durable.OpenRegister, codeFile, nil)
}

func (s Site) checkTaker(code string) error {
	own, copied, err := s.load(durable.OpenRegister, codeFile)
	if err != nil {
		return err
	}
	if copied || string(own) != code {
		return errors.New("the ticket has already been taken, or is not for the last code that was drawn on this machine")
	}
	asked, err := s.askedAt(code)
	if err != nil {
		return err
	}
	record, err := signer.Peek(s.FS, s.SignerDir)
	if err == nil && record.Last().After(asked) {
		err = errors.New("this machine already has a later record than it had when it drew the code, so it needs no ticket: start the node")
	}
	return err
}

// The registers in a signer's directory, beside the record.
const (
	justificationFile = "justification"
	stintsFile        = "stints"
	codeFile          = "code"
)

type registerOpener func(vfs.FS, string) (*durable.Register, []byte, error)

func (s Site) load(open registerOpener, name string) (value []byte, copied bool, err error) {
	register, value, err := open(s.FS, s.FS.PathJoin(s.SignerDir, name))
	if err != nil {
		return nil, false, err
	}
	return value, register.Copied(), register.Close()
}

func (s Site) save(open registerOpener, name string, value []byte) error {
	register, _, err := open(s.FS, s.FS.PathJoin(s.SignerDir, name))
	if err != nil {
		return err
	}
	return errors.Join(register.Save(value), register.Close())
}
