package relay

import (
	"context"
	"crypto/ed25519"
	"errors"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/knownbug"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/mesh"
	"tidewater.example/megablock/internal/relay/pass"
)

const giver = 3

// A club is four validators in fake time. All have the same members, and the last gives the passes.
type club struct {
	*testing.T
	book *genesis.Book

	mu      sync.Mutex
	members []string
	nodes   [4]*clubNode // nil while down
}

type clubNode struct {
	mesh.Network
	Mesh
	*club
	self    mesh.Peer
	answers map[uint8]func(context.Context, mesh.Peer, []byte) ([]byte, error)
	relay   *Relay
	stop    func()
}

func inClub(t *testing.T, play func(c *club)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		g := &genesis.Genesis{}
		for slot := range 4 {
			g.Validators = append(g.Validators, genesis.Validator{Power: 1, NodeKey: format.AddressOf(keyOf(slot))})
		}
		c := &club{T: t, book: genesis.NewBook(g), members: []string{"bank", "shop"}}
		c.start(0, 1, 2, giver)
		play(c)
	})
}

func (*club) ServesAnyone() bool { return false }

func (c *club) Members() []string {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.members
}

func (c *club) list(members ...string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.members = members
}

func (c *club) node(peer mesh.Peer) *clubNode {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.nodes[peer]
}

func (c *club) put(peer mesh.Peer, n *clubNode) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.nodes[peer] = n
}

func (c *club) start(peers ...mesh.Peer) {
	for _, peer := range peers {
		n := &clubNode{club: c, self: peer, answers: map[uint8]func(context.Context, mesh.Peer, []byte) ([]byte, error){}}
		n.relay = New(Config{Book: c.book, Key: func() ed25519.PrivateKey { return keyOf(int(peer)) }, Mesh: n, Network: n})
		n.relay.SpeakFor(c)
		ctx, cancel := context.WithCancel(c.Context())
		n.stop = cancel
		c.put(peer, n)
		go func() { must.Do(n.relay.Run(ctx)) }()
	}
}

func (c *club) stop(peers ...mesh.Peer) {
	for _, peer := range peers {
		c.node(peer).stop()
		c.put(peer, nil)
	}
}

func (c *club) pass(member string) []byte {
	return pass.Issue(c.book.Genesis().Hash(), keyOf(giver), pass.Pass{Member: member, Expiry: time.Now().Add(pass.Life)})
}

// want checks what validators say of a pass, to its follower and to another that would feed it.
func (c *club) want(encoded []byte, want error, peers ...mesh.Peer) {
	c.Helper()
	for _, peer := range peers {
		r := c.node(peer).relay
		if _, err := r.admit(c.Context(), encoded); !errors.Is(err, want) {
			c.Errorf("validator %d says %v, want %v", peer, err, want)
		}
		inquiry := slices.Concat(make([]byte, len(format.Hash{})), encoded)
		answer, _ := r.answerInquiry(c.Context(), mesh.Peer(c.book.Slots()), inquiry)
		if err := r.verdictOf(must.Get(r.checkPass(encoded)), inquiry, answer).refusal(); !errors.Is(err, want) {
			c.Errorf("validator %d tells a follower %v, want %v", peer, err, want)
		}
	}
}

func (n *clubNode) Self() mesh.Peer                { return n.self }
func (n *clubNode) Up(peer mesh.Peer) bool         { return n.node(peer) != nil }
func (*clubNode) SetDoor(mesh.Door)                {}
func (*clubNode) Visitor(mesh.Peer) ([]byte, bool) { return nil, false }

func (n *clubNode) Serve(topic mesh.Topic, answer func(context.Context, mesh.Peer, []byte) ([]byte, error)) {
	n.answers[topic.ID] = answer
}

func (n *clubNode) Call(ctx context.Context, to mesh.Peer, topic mesh.Topic, request []byte) ([]byte, error) {
	if other := n.node(to); other != nil && other.answers[topic.ID] == nil {
		return nil, mesh.RemoteError("the topic is not served to this peer")
	} else if other != nil {
		return other.answers[topic.ID](ctx, n.self, request)
	}
	return nil, mesh.ErrDown
}

func TestAPassHoldsAfterABlackoutFromWhichItsGiverStaysAway(t *testing.T) {
	bug := knownbug.Expect(t, "validators that all restart at once seat no pass of a giver that stays down")
	inClub(t, func(c *club) {
		bank := c.pass("bank")
		time.Sleep(inquireEvery)
		c.stop(giver)
		c.want(bank, nil, 0, 1, 2)
		c.stop(0, 1, 2)
		c.start(0, 1, 2)
		time.Sleep(2 * inquireEvery)
		if _, err := c.node(0).relay.admit(c.Context(), bank); err != nil {
			bug.Errorf("%v", err)
		}
	})
}

// That release answers no inquiry and signs no roll. To be busy or away is another matter.
func TestAPassHoldsWhileItsGiverRunsAReleaseThatKnowsNoRemovals(t *testing.T) {
	inClub(t, func(c *club) {
		bank := c.pass("bank")
		c.stop(giver)
		c.want(bank, errUnheard, 0, 1, 2)
		c.put(giver, &clubNode{answers: map[uint8]func(context.Context, mesh.Peer, []byte) ([]byte, error){
			topicInquiry.ID: func(context.Context, mesh.Peer, []byte) ([]byte, error) {
				return nil, mesh.RemoteError("too many calls")
			},
		}})
		c.want(bank, errUnheard, 0, 1, 2)
		c.put(giver, new(clubNode))
		c.want(bank, nil, 0, 1, 2)
		c.list("shop")
		c.start(giver)
		time.Sleep(2 * inquireEvery)
		c.want(bank, errRemoved, 0, 1, 2)
	})
}

// Validator 0 has an older roll than the rest, and in the end none is left of those that heard the giver.
func TestARemovalHoldsWhileTheGiverOfThePassIsAway(t *testing.T) {
	inClub(t, func(c *club) {
		bank, shop := c.pass("bank"), c.pass("shop")
		time.Sleep(3 * rollEvery / 2)
		c.want(bank, nil, 0, 1)
		late := c.node(0).relay.rolls.get(format.AddressOf(keyOf(giver)))
		c.list("shop")
		time.Sleep(rollEvery)
		c.stop(giver)
		c.node(0).relay.rolls.keep(format.AddressOf(keyOf(giver)), late, true)
		time.Sleep(2 * inquireEvery)
		for peer := range mesh.Peer(giver) {
			c.want(bank, errRemoved, 0, 1, 2)
			c.want(shop, nil, 0, 1, 2)
			c.stop(peer)
			c.start(peer)
			time.Sleep(2 * rollEvery)
		}
		c.want(bank, errRemoved, 0, 1, 2)
		c.want(shop, nil, 0, 1, 2)
	})
}

func TestANodeThatNeverHeardOfARemovalFeedsNoRemovedMember(t *testing.T) {
	inClub(t, func(c *club) {
		bank, shop := c.pass("bank"), c.pass("shop")
		c.list("shop")
		c.stop(giver)
		time.Sleep(2 * rollEvery)
		c.want(bank, errUnheard, 0, 1, 2)
		c.start(giver)
		c.want(bank, errRemoved, 0, 1, 2)
		c.want(shop, nil, 0, 1, 2)
	})
}

func TestARollSaysNothingOfWhatCameAfterIt(t *testing.T) {
	inClub(t, func(c *club) {
		bank := c.pass("bank")
		time.Sleep(5 * rollEvery / 2)
		c.list("newcomer")
		newcomer := c.pass("newcomer")
		c.want(bank, errRemoved, 0)
		c.stop(giver)
		time.Sleep(2 * inquireEvery)
		c.want(newcomer, nil, 0, 1, 2)
		if _, err := c.node(0).relay.admit(c.Context(), bank); !errors.Is(err, errRemoved) {
			c.Errorf("an older roll has undone a removal: %v", err)
		}
	})
}

func TestOnlyValidatorsSpeakOfMembers(t *testing.T) {
	inClub(t, func(c *club) {
		r, encoded := c.node(0).relay, c.pass("bank")
		p, stranger := must.Get(r.checkPass(encoded)), format.AddressOf(keyOf(9))
		if r.verdictOf(p, encoded, append(ed25519.Sign(keyOf(9), r.answerTo(encoded, false)), stranger[:]...)).given {
			c.Error("a stranger's answer counts")
		}
		if parseRoll(r.network, p.Sponsor, signRoll(r.network, keyOf(1), c, time.Now())) != nil {
			c.Error("one validator's roll counts for another's")
		}
	})
}

// To the others, that is the same as a giver that has crashed and removed nobody.
func TestARemovalThatNoValidatorHearsOfEndsTheFeed(t *testing.T) {
	bug := knownbug.Expect(t, "a member that is removed while its validator reaches no other is fed until that is back")
	inClub(t, func(c *club) {
		bank := c.pass("bank")
		time.Sleep(5 * rollEvery / 2)
		c.stop(giver)
		c.list("shop")
		time.Sleep(2 * inquireEvery)
		if _, err := c.node(0).relay.admit(c.Context(), bank); err == nil {
			bug.Errorf("its follower is admitted")
		}
	})
}
