package relay

import (
	"encoding/binary"
	"maps"
	"slices"
	"sync"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/codec"
	"tidewater.example/megablock/internal/mesh"
	"tidewater.example/megablock/internal/relay/pass"
)

const (
	// A seat costs up to 6 MB/s at 30,000 transactions a second, and half of that on average, since its follower has two.
	// The seats of 100 validators feed 200 followers, and theirs 800.
	validatorSeats, followerSeats = 4, 8
	// seatLife is how long a seat is kept for a follower that does not renew it.
	seatLife = 4 * time.Second
	// maxAbove bounds the followers through which one can be fed.
	maxAbove = 512
)

// A desk has the seats of the followers that a node feeds. It is safe for concurrent use.
type desk struct {
	room, perMember int
	up              func(mesh.Peer) bool

	mu    sync.Mutex
	seats map[mesh.Peer]seat
}

type seat struct {
	*pass.Pass
	renewed time.Time
	linked  bool // it was renewed over a link that was up, and so ends with that
}

func newDesk(room, perMember int, up func(mesh.Peer) bool) desk {
	return desk{room: room, perMember: perMember, up: up, seats: map[mesh.Peer]seat{}}
}

func (d *desk) expire(now time.Time) {
	maps.DeleteFunc(d.seats, func(peer mesh.Peer, s seat) bool { return now.Sub(s.renewed) > seatLife || s.linked && !d.up(peer) })
}

// seat gives a follower a seat or renews it, and reports whether it has one. Those that feed no others get
// half of the seats at most, or they could take all that there are.
func (d *desk) seat(peer mesh.Peer, p *pass.Pass, now time.Time) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.expire(now)
	_, has := d.seats[peer]
	if !has {
		ends, fellows := 0, 0
		for _, s := range d.seats {
			if s.Address == "" {
				ends++
			}
			if s.Member == p.Member {
				fellows++
			}
		}
		if len(d.seats) == d.room || fellows == d.perMember || p.Address == "" && ends == d.room/2 {
			return false
		}
	}
	d.seats[peer] = seat{p, now, has && d.up(peer)}
	return true
}

func (d *desk) holds(peer mesh.Peer, now time.Time) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	s, has := d.seats[peer]
	return has && now.Sub(s.renewed) <= seatLife
}

func (d *desk) seated(now time.Time) (passes []*pass.Pass) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.expire(now)
	for _, s := range d.seats {
		passes = append(passes, s.Pass)
	}
	return passes
}

// A mark stands for a follower's key among a few hundred.
type mark uint64

func markOf(key format.Address) mark { return mark(binary.BigEndian.Uint64(key[:])) }

// An offer is the answer to a follower that asks for a seat, or renews one.
type offer struct {
	seated bool
	height format.Height // the newest that the node can supply
	// above has the followers that feed the node, however indirectly. None of them may take it for a source.
	above     []mark
	referrals [][]byte // the passes of the followers that it feeds
}

func (o offer) isBelow(follower format.Address) bool {
	return slices.Contains(o.above, markOf(follower))
}

func (o offer) encode() []byte {
	b := codec.AppendUint(codec.AppendBool(nil, o.seated), o.height)
	b = codec.AppendList(b, o.above, func(m mark, b []byte) []byte { return codec.AppendUint(b, m) })
	return codec.AppendList(b, o.referrals, func(p, b []byte) []byte { return codec.AppendBytes(b, p) })
}

func readOffer(r *codec.Reader) offer {
	return offer{
		seated: r.Bool(), height: format.Height(r.Uint()),
		above:     codec.List(r, maxAbove, 1, "followers", func(r *codec.Reader) mark { return mark(r.Uint()) }),
		referrals: codec.List(r, followerSeats, 1, "referrals", func(r *codec.Reader) []byte { return r.Bytes(pass.MaxBytes, "pass") }),
	}
}
