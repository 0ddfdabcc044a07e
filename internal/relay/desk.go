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
	only    bool // its follower says that it has no other source
	renewed time.Time
	linked  bool // it was renewed over a link that was up, and so ends with that
}

func newDesk(room, perMember int, up func(mesh.Peer) bool) desk {
	return desk{room: room, perMember: perMember, up: up, seats: map[mesh.Peer]seat{}}
}

func (d *desk) expire(now time.Time) {
	maps.DeleteFunc(d.seats, func(peer mesh.Peer, s seat) bool { return now.Sub(s.renewed) > seatLife || s.linked && !d.up(peer) })
}

// seat gives a follower a seat or renews it, and reports whether it has one.
func (d *desk) seat(peer mesh.Peer, wanted seat, now time.Time) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.expire(now)
	_, had := d.seats[peer]
	delete(d.seats, peer) // It may come with another member's pass.
	if d.count(func(s seat) bool { return s.Member == wanted.Member }) >= d.perMember {
		return false
	}
	if len(d.seats) >= d.room {
		loser, found := d.yielder(wanted)
		if !found {
			return false
		}
		delete(d.seats, loser)
	}
	wanted.renewed, wanted.linked = now, had && d.up(peer)
	d.seats[peer] = wanted
	return true
}

// yielder returns who must leave a full desk for a newcomer, if anyone must.
func (d *desk) yielder(newcomer seat) (_ mesh.Peer, found bool) {
	ends, held := d.count(seat.isEnd), map[string]int{}
	for _, s := range d.seats {
		held[s.Member]++
	}
	yields := func(s seat) bool {
		switch {
		case s.isEnd() && !newcomer.isEnd() && ends > d.room/2: // Beyond half, ends have only borrowed their seats.
			return true
		case newcomer.isEnd() && !s.isEnd() && ends >= d.room/2:
			return false
		case held[s.Member] > held[newcomer.Member]+1:
			return true
		}
		return newcomer.only && !s.only && ends == d.room // There is nobody to refer it to.
	}
	for _, only := range []bool{false, true} {
		for _, peer := range slices.Sorted(maps.Keys(d.seats)) {
			if s := d.seats[peer]; s.only == only && yields(s) {
				return peer, true
			}
		}
	}
	return 0, false
}

// isEnd reports whether the seat's follower feeds no others.
func (s seat) isEnd() bool { return s.Address == "" }

func (d *desk) count(counts func(seat) bool) (seats int) {
	for _, s := range d.seats {
		if counts(s) {
			seats++
		}
	}
	return seats
}

func (d *desk) unseat(peer mesh.Peer) {
	d.mu.Lock()
	defer d.mu.Unlock()
	delete(d.seats, peer)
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

// A mark stands for a follower's key among a few hundred, or for a member in a [roll].
type mark uint64

func markOf(key format.Address) mark { return mark(binary.BigEndian.Uint64(key[:])) }

func (m mark) append(b []byte) []byte { return codec.AppendUint(b, m) }

func readMark(r *codec.Reader) mark { return mark(r.Uint()) }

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
	b = codec.AppendList(b, o.above, mark.append)
	return codec.AppendList(b, o.referrals, func(p, b []byte) []byte { return codec.AppendBytes(b, p) })
}

func readOffer(r *codec.Reader) offer {
	return offer{
		seated: r.Bool(), height: format.Height(r.Uint()),
		above:     codec.List(r, maxAbove, 1, "followers", readMark),
		referrals: codec.List(r, followerSeats, 1, "referrals", func(r *codec.Reader) []byte { return r.Bytes(pass.MaxBytes, "pass") }),
	}
}
