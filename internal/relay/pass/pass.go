// Package pass is a validator's signed word that a follower is a member's. Every node that knows
// the validators can check it, so a follower needs no line in anybody's configuration.
package pass

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"math"
	"net"
	"strconv"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/codec"
)

const (
	// Life is how long a pass holds, unless its sponsor removes the member.
	Life = 90 * 24 * time.Hour
	// MaxBytes bounds an encoded pass.
	MaxBytes = 1024

	maxTextBytes = 300
	domain       = "megablock follower pass\x00"
)

// A Pass admits one follower.
type Pass struct {
	Follower format.Address // its node key
	// Address is where other followers may dial it. Without one it feeds none.
	Address string
	Member  string
	Expiry  time.Time
	Sponsor format.Address // the node key of the validator that has signed it

	Bytes []byte // the encoding, which ends in the signature
}

// CheckAddress fails unless an address is empty, or a host and a port.
func CheckAddress(address string) error {
	host, port, _ := net.SplitHostPort(address)
	number, _ := strconv.ParseUint(port, 10, 32)
	if address != "" && (host == "" || number == 0 || number > math.MaxUint16 || len(address) > maxTextBytes) {
		return fmt.Errorf("%.40q is not HOST:PORT", address)
	}
	return nil
}

// Name returns a member's name as a pass has it.
func Name(member string) string { return member[:min(len(member), maxTextBytes)] }

// Issue returns the encoding of p, with a validator for its sponsor.
func Issue(network format.Hash, sponsor ed25519.PrivateKey, p Pass) []byte {
	p.Sponsor = format.AddressOf(sponsor)
	b := codec.AppendBytes(codec.AppendBytes(append(p.Follower[:], p.Sponsor[:]...), p.Address), Name(p.Member))
	b = codec.AppendUint(b, uint64(p.Expiry.Unix()))
	return append(b, ed25519.Sign(sponsor, message(network, b))...)
}

func message(network format.Hash, body []byte) []byte {
	return append(append([]byte(domain), network[:]...), body...)
}

// Parse decodes a pass, and checks that its sponsor has signed it for a network. It does not say that the pass [Pass.Holds].
func Parse(network format.Hash, b []byte) (*Pass, error) {
	p, err := codec.Parse(b, func(r *codec.Reader) *Pass {
		p := &Pass{Bytes: b}
		r.Fill(p.Follower[:])
		r.Fill(p.Sponsor[:])
		p.Address, p.Member = r.Text(maxTextBytes, "address"), r.Text(maxTextBytes, "member")
		p.Expiry = time.Unix(int64(r.Uint()), 0)
		r.Take(ed25519.SignatureSize)
		return p
	})
	if err != nil {
		return nil, err
	}
	body := len(b) - ed25519.SignatureSize
	if !ed25519.Verify(p.Sponsor[:], message(network, b[:body]), b[body:]) {
		return nil, errors.New("it is forged, or for another network")
	}
	return p, CheckAddress(p.Address)
}

// Holds returns why a pass does not admit its follower, or nil.
func (p *Pass) Holds(validators genesis.Roster, now time.Time) error {
	switch {
	case now.After(p.Expiry):
		return fmt.Errorf("the pass expired on %s", p.Expiry.UTC().Format(time.DateOnly))
	case validators.SlotOf(p.Sponsor) < 0:
		return errors.New("the pass is signed by a key that is no validator's now")
	}
	return nil
}
