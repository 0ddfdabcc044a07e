package privval

import (
	"context"
	"crypto/ed25519"
	"errors"
	"log/slog"
	"net"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	cmtcrypto "github.com/cometbft/cometbft/crypto"
	cmted25519 "github.com/cometbft/cometbft/crypto/ed25519"
	cmtlog "github.com/cometbft/cometbft/libs/log"
	cmtprivval "github.com/cometbft/cometbft/privval"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmttypes "github.com/cometbft/cometbft/types"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/consensus/engine/wire"
	"tidewater.example/megablock/internal/consensus/signer"
)

const patience = time.Minute

var consensusKey, identity, standby, stranger = cmted25519.GenPrivKey(), cmted25519.GenPrivKey(), cmted25519.GenPrivKey(), cmted25519.GenPrivKey()

func addressOf(key cmted25519.PrivKey) format.Address { return format.Address(key.PubKey().Bytes()) }

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newKey() *Key {
	return New(Config{
		Genesis:      &genesis.Genesis{Validators: []genesis.Validator{{Power: 1, ConsensusKey: addressOf(consensusKey)}}},
		ConsensusKey: addressOf(consensusKey), Identity: ed25519.NewKeyFromSeed(make([]byte, 32)), Peers: []format.Address{addressOf(standby), addressOf(identity)},
		Logger: slog.New(slog.DiscardHandler),
	})
}

func listen(t *testing.T) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	t.Cleanup(func() { listener.Close() })
	return listener
}

// dial runs CometBFT's signer, which has a record of its own.
func dial(t *testing.T, listener net.Listener, chainID string, identity, key cmted25519.PrivKey) {
	dir := t.TempDir()
	endpoint := cmtprivval.NewSignerDialerEndpoint(cmtlog.NewNopLogger(), cmtprivval.DialTCPFn(listener.Addr().String(), patience, identity))
	server := cmtprivval.NewSignerServer(endpoint, chainID, cmtprivval.NewFilePV(key, filepath.Join(dir, "key"), filepath.Join(dir, "state")))
	check(t, server.Start())
	t.Cleanup(func() { check(t, server.Stop()) })
}

func TestBothRecordsGuardTheKey(t *testing.T) {
	k, listener := newKey(), listen(t)
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { _ = k.Run(ctx, listener) })
	defer running.Wait()
	defer cancel()
	dial(t, listener, k.chainID, identity, consensusKey)
	for deadline := time.Now().Add(patience); !k.Connected(); <-time.After(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the signer did not connect")
		}
	}

	open := func() *signer.Signer {
		path := filepath.Join(t.TempDir(), "signer")
		check(t, signer.Create(nil, path))
		s, err := signer.Open(nil, path, k, nil)
		check(t, err)
		t.Cleanup(func() { s.Close() })
		return s
	}
	a, b := signer.Block{Parts: 1, Hash: format.Hash{'a'}}, signer.Block{Parts: 1, Hash: format.Hash{'b'}}
	at := func(round int, step signer.Step, block signer.Block, time int64) signer.Statement {
		return signer.Statement{Position: signer.Position{Height: 1, Round: round, Step: step}, Block: block, ValidRound: -1, Time: time}
	}
	sign := func(s *signer.Signer, ask, want signer.Statement) {
		t.Helper()
		got, err := s.Sign(ask, false)
		check(t, err)
		if copy(want.Signature[:], ed25519.Sign(ed25519.PrivateKey(consensusKey), wire.SignBytes(k.chainID, want))); got != want {
			t.Errorf("signed %+v, want %+v", got, want)
		}
	}

	s := open()
	for _, step := range []signer.Step{signer.Propose, signer.Prevote, signer.Precommit} {
		sign(s, at(0, step, a, 1), at(0, step, a, 1))
	}
	// The remote signer knows nothing of locks, and would have signed for b.
	sign(s, at(1, signer.Prevote, b, 2), at(1, signer.Prevote, a, 2))
	if _, err := s.Sign(at(1, signer.Propose, b, 2), false); !errors.Is(err, signer.ErrPast) {
		t.Errorf("an earlier position: %v", err)
	}
	// As if the node had crashed before it saved that prevote.
	sign(open(), at(1, signer.Prevote, a, 3), at(1, signer.Prevote, a, 2))
	if _, err := open().Sign(at(1, signer.Prevote, b, 3), false); err == nil {
		t.Error("the key equivocated")
	}
	sign(s, at(2, signer.Prevote, a, 4), at(2, signer.Prevote, a, 4)) // on the same connection
}

// A refusal for the height must not move the opening, which would then climb for ever.
func TestARecoveryOpensJustBeyondTheRoundsThatTheSignerHasUsed(t *testing.T) {
	k, listener := newKey(), listen(t)
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { _ = k.Run(ctx, listener) })
	defer running.Wait()
	defer cancel()
	dial(t, listener, k.chainID, identity, consensusKey)
	for deadline := time.Now().Add(patience); !k.Connected(); <-time.After(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the signer did not connect")
		}
	}

	for _, c := range []struct {
		height, resumed format.Height
		round, want     int
		block           signer.Block
	}{
		{height: 1, resumed: 1, round: 6, want: 7},
		{height: 2, resumed: 2, round: 7, want: 9},
		{height: 3, resumed: 3, round: 7, want: 9, block: signer.Block{Parts: 1, Hash: format.Hash{'a'}}},
		{height: 5, resumed: 4, round: 7, want: 3},
	} {
		_, err := k.SignStatement(signer.Statement{Position: signer.Position{Height: c.height, Round: c.round, Step: signer.Precommit}, Block: c.block, Time: 1})
		check(t, err)
		s, err := signer.Open(vfs.NewMem(), "signer", k, nil)
		check(t, err)
		defer s.Close()
		check(t, s.Resume(c.resumed, [2]int{3, 1}))
		var opening signer.Statement
		for range 6 {
			opening, _ = s.Record().Opening(c.resumed)
			_, err = s.Sign(opening, false)
		}
		if opening.Round != c.want || (err == nil) != (c.height == c.resumed) {
			t.Errorf("%+v: it opens in round %d: %v", c, opening.Round, err)
		}
	}
}

// An impostor knows only the public half of the consensus key, and says that every round is used.
type impostor struct{ cmttypes.MockPV }

func (impostor) GetPubKey() (cmtcrypto.PubKey, error) { return consensusKey.PubKey(), nil }

func (impostor) SignVote(string, *cmtproto.Vote) error { return errors.New("round regression") }

func TestAStrangerAtAnOpenSignersPortBarsNoRound(t *testing.T) {
	k, listener := newKey(), listen(t)
	k.config.Peers = nil
	k.patience.Store(int64(patience))
	endpoint := cmtprivval.NewSignerDialerEndpoint(cmtlog.NewNopLogger(), cmtprivval.DialTCPFn(listener.Addr().String(), patience, stranger),
		cmtprivval.SignerDialerEndpointTimeoutReadWrite(patience))
	server := cmtprivval.NewSignerServer(endpoint, k.chainID, impostor{})
	check(t, server.Start())
	defer func() { check(t, server.Stop()) }()
	conn, err := listener.Accept()
	check(t, err)
	defer conn.Close()
	l, err := k.greet(conn)
	check(t, err)
	k.join(l)

	s, err := signer.Open(vfs.NewMem(), "signer", k, nil)
	check(t, err)
	defer s.Close()
	check(t, s.Resume(1, [2]int{3, 1}))
	opening, _ := s.Record().Opening(1)
	if _, err := s.Sign(opening, false); !errors.Is(err, errRefused) {
		t.Fatalf("the opening is not refused: %v", err)
	}
	if barred := s.Record().BarredRounds[0]; barred != opening.Round {
		t.Errorf("one refusal has raised the bar from %d rounds to %d", opening.Round, barred)
	}

	k.drop(l)
	dial(t, listener, k.chainID, identity, consensusKey)
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { _ = k.Run(ctx, listener) })
	defer running.Wait()
	defer cancel()
	said, err := s.Sign(opening, false)
	for deadline := time.Now().Add(patience); err != nil && time.Now().Before(deadline); <-time.After(10 * time.Millisecond) {
		said, err = s.Sign(opening, false)
	}
	if said.Position != opening.Position {
		t.Errorf("the true signer has then signed a %v: %v", said.Position, err)
	}
}

func TestStrangersAreTurnedAway(t *testing.T) {
	k := newKey()
	for name, connect := range map[string]func(net.Listener){
		"another identity": func(l net.Listener) { dial(t, l, k.chainID, stranger, consensusKey) },
		"another key":      func(l net.Listener) { dial(t, l, k.chainID, identity, stranger) },
		"another chain":    func(l net.Listener) { dial(t, l, "other", identity, consensusKey) },
	} {
		listener := listen(t)
		connect(listener)
		conn, err := listener.Accept()
		check(t, err)
		if _, err := k.greet(conn); err == nil {
			t.Errorf("a signer with %s is accepted", name)
		}
		conn.Close()
	}
	if _, err := k.signed(signer.Statement{Position: signer.Position{Height: 1, Step: signer.Prevote}}, nil); err == nil {
		t.Error("a reply without a signature is accepted")
	}
}
