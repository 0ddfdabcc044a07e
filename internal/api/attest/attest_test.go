package attest

import (
	"context"
	"crypto/ed25519"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	ics23 "github.com/cosmos/ics23/go"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/app/proof"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/wait"
	"tidewater.example/megablock/internal/consensus/certificate/certificatetest"
	"tidewater.example/megablock/internal/mesh"
)

const (
	validators = 100
	follower   = validators
	trip       = 80 * time.Millisecond // between four regions
)

type answer = func(context.Context, mesh.Peer, []byte) ([]byte, error)

// A world is a hundred validators and a follower. Those for which it has a fault answer with that.
type world struct {
	book     *genesis.Book
	notaries []*Notary
	served   []map[mesh.Topic]answer
	faults   map[mesh.Peer]answer
	calls    atomic.Int64
}

type seat struct {
	mesh.Network
	*world
	self mesh.Peer
}

func (s seat) Self() mesh.Peer                  { return s.self }
func (s seat) Up(mesh.Peer) bool                { return true }
func (s seat) Serve(topic mesh.Topic, a answer) { s.served[s.self][topic] = a }

func (s seat) Call(ctx context.Context, to mesh.Peer, topic mesh.Topic, request []byte) ([]byte, error) {
	s.calls.Add(1)
	delay := trip
	if to%4 == s.self%4 {
		delay = time.Millisecond
	}
	if !wait.Sleep(ctx, delay) {
		return nil, ctx.Err()
	}
	if fault := s.faults[to]; fault != nil {
		return fault(ctx, s.self, request)
	}
	return s.served[to][topic](ctx, s.self, request)
}

func newWorld(faulty int, fault answer) *world {
	g := &genesis.Genesis{Validators: certificatetest.Validators(slices.Repeat([]int64{1}, validators)...)}
	for i := range g.Validators {
		g.Validators[i].NodeKey = format.AddressOf(certificatetest.Key(i))
	}
	w := &world{book: genesis.NewBook(g), faults: map[mesh.Peer]answer{}}
	for i := range validators + 1 {
		key := func() ed25519.PrivateKey { return certificatetest.Key(i) }
		if i == follower {
			key = nil
		}
		w.served = append(w.served, map[mesh.Topic]answer{})
		w.notaries = append(w.notaries, New(w.book, seat{world: w, self: mesh.Peer(i)}, key))
	}
	for i := range faulty {
		w.faults[mesh.Peer(i+1)] = fault
	}
	return w
}

// question is about a state with one record.
func question() Question {
	key, value := []byte("key"), []byte("value")
	leaf := &ics23.ExistenceProof{Key: key, Value: value, Leaf: proof.Spec().LeafSpec}
	q := OfState(format.Hash(must.Get(leaf.Calculate())))
	must.Do(q.Add(key, value, must.Get((&ics23.CommitmentProof{Proof: &ics23.CommitmentProof_Exist{Exist: leaf}}).Marshal())))
	return q
}

func silent(ctx context.Context, _ mesh.Peer, _ []byte) ([]byte, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestAThirdAttestsWhateverAnotherDoes(t *testing.T) {
	junk := func(_ context.Context, _ mesh.Peer, request []byte) ([]byte, error) {
		return format.Attestation{}.Sign(certificatetest.Key(1)), nil
	}
	for name, fault := range map[string]answer{"none": nil, "silent": silent, "junk": junk} {
		synctest.Test(t, func(t *testing.T) {
			w, q := newWorld(33, fault), question()
			q.Genesis = w.book.Genesis().Hash()
			for try := range 6 {
				began, before := time.Now(), w.calls.Load()
				signatures, _, err := w.notaries[0].Gather(t.Context(), q)
				if signers := len(w.book.Now().Attestors(q.Attestation, signatures)); err != nil || signers < 34 {
					t.Fatalf("%s: %d signers, %v", name, signers, err)
				}
				// Once it knows its peers, it asks no more than it needs.
				if took, calls := time.Since(began), w.calls.Load()-before; took > 5*trip || try == 5 && (took > trip || calls > 33) {
					t.Errorf("%s: try %d takes %v and %d calls", name, try, took, calls)
				}
				synctest.Wait()
			}
		})
	}
}

func TestAFollowerHasAValidatorGatherForIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, q := newWorld(3, silent), question()
		w.faults[0] = silent
		q.Genesis = w.book.Genesis().Hash()
		signatures, _, err := w.notaries[follower].Gather(t.Context(), q)
		if signers := len(w.book.Now().Attestors(q.Attestation, signatures)); err != nil || signers < 34 {
			t.Errorf("%d signers, %v", signers, err)
		}
	})
}

func TestTooFewAreAnErrorInTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		if _, _, err := newWorld(67, silent).notaries[0].Gather(t.Context(), question()); !errors.Is(err, ErrTooFew) || time.Since(began) > Timeout {
			t.Errorf("got %v after %v", err, time.Since(began))
		}
	})
}

func TestNobodySignsWhatIsNotProven(t *testing.T) {
	w := newWorld(0, nil)
	for name, change := range map[string]func(*Question){
		"another value": func(q *Question) { q.Facts[0].Value[0]++ },
		"absence":       func(q *Question) { q.Facts[0].Value = format.Hash{} },
		"another key":   func(q *Question) { q.Facts[0].Key[0]++ },
		"another root":  func(q *Question) { q.Root[0]++ },
		"a row":         func(q *Question) { q.OfRow = true },
		"no row":        func(q *Question) { *q = OfRow(q.Root, format.Address{1}, format.RowProof{}) },
		"one of two":    func(q *Question) { q.Facts, q.proofs = append(q.Facts, format.Fact{}), append(q.proofs, q.proofs[0]) },
	} {
		q := question()
		change(&q)
		for topic, answer := range w.served[1] {
			if reply, err := answer(t.Context(), 0, q.encode()); err == nil || reply != nil {
				t.Errorf("%s is signed on topic %x", name, topic.ID)
			}
		}
	}
}
