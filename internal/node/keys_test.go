package node

import (
	"crypto/ed25519"
	"slices"
	"testing"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/keyfile"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/consensus/certificate/certificatetest"
	"tidewater.example/megablock/internal/consensus/signer"
	"tidewater.example/megablock/internal/history/historytest"
	"tidewater.example/megablock/internal/mesh"
	"tidewater.example/megablock/internal/node/config"
)

var firstKey, secondKey, unusedKey = certificatetest.Key(0), certificatetest.Key(98), certificatetest.Key(99)

// homeWithKeys returns the settings of a network whose first validator has gone from firstKey to secondKey.
func homeWithKeys(t *testing.T, files map[string]ed25519.PrivateKey) *settings {
	g := historytest.Genesis(1, 1, 10)
	g.Validators = certificatetest.Validators(1, 1)
	s := &settings{home: config.Home(t.TempDir()), genesis: g, book: genesis.NewBook(g)}
	s.signerDir = s.home.SignerDir(config.Default())
	next := s.book.Newest().Clone()
	next.Previous, next.Start = g.Hash(), genesis.Notice
	next.Roster[0].ConsensusKey, next.Roster[0].NodeKey = format.AddressOf(secondKey), format.AddressOf(secondKey)
	must.Do(s.book.Add(next))
	for file, key := range files {
		must.Do(keyfile.Save(s.home.Path(file), key))
	}
	return s
}

func TestAWaitingConsensusKeyReplacesTheOneInForceOnlyByTheCharter(t *testing.T) {
	for name, c := range map[string]struct{ node, waiting, want ed25519.PrivateKey }{
		"it was never announced":      {firstKey, unusedKey, firstKey},
		"its node key is missing":     {firstKey, secondKey, firstKey},
		"its node key has been moved": {secondKey, secondKey, secondKey},
	} {
		s := homeWithKeys(t, map[string]ed25519.PrivateKey{"keys/node.key": c.node, "keys/consensus.key": firstKey, "next/keys/consensus.key": c.waiting})
		inForce := func() ed25519.PrivateKey { return must.Get(keyfile.Load(s.home.ConsensusKeyFile())) }
		if err := s.loadKeys(); err != nil || !s.consensusKey.Equal(c.want) || !inForce().Equal(firstKey) {
			t.Errorf("%s: reading the home has changed it, or gives the wrong key: %v", name, err)
		}
		if must.Do(s.finishPromotion()); !inForce().Equal(c.want) {
			t.Errorf("%s: a start leaves the wrong key", name)
		}
	}
}

func TestAFollowerWhoseKeyACharterNamesStaysAFollower(t *testing.T) {
	s := homeWithKeys(t, map[string]ed25519.PrivateKey{"keys/node.key": secondKey})
	if err := s.loadKeys(); err != nil || s.isValidator() {
		t.Fatalf("it is no follower: %v", err)
	}
	for _, height := range []format.Height{1, genesis.Notice} {
		s.book.Reach(height)
		if slices.ContainsFunc(s.peers(height), func(v mesh.Validator) bool {
			return v.Key.Equal(secondKey.Public()) || v.Next.Equal(secondKey.Public())
		}) {
			t.Errorf("at height %d its mesh would take it for a validator", height)
		}
	}
	if must.Do(signer.Create(nil, s.signerDir)); s.loadKeys() == nil {
		t.Error("a validator that has lost its consensus key passes for a follower")
	}
}

// The two directories may be mounts of one volume.
func TestAStartRemovesNoWaitingKeyThatIsInPlaceAlready(t *testing.T) {
	s := homeWithKeys(t, map[string]ed25519.PrivateKey{
		"keys/node.key": secondKey, "keys/consensus.key": secondKey, "next/keys/node.key": secondKey, "next/keys/consensus.key": secondKey,
	})
	must.Do(s.loadKeys())
	if must.Do(s.finishPromotion()); s.nextKeys() == nil {
		t.Error("it has removed one")
	}
}
