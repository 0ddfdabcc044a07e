package mesh_test

import (
	"context"
	"crypto/ed25519"
	"slices"
	"testing"

	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/mesh"
	"tidewater.example/megablock/internal/mesh/meshtest"
)

var topicWhoAmI = mesh.Topic{ID: 1, Class: mesh.Votes, MaxBytes: 1, Followers: true}

func tellWho(_ context.Context, from mesh.Peer, _ []byte) ([]byte, error) {
	return []byte{byte(from)}, nil
}

func awaitKnownAs(t *testing.T, caller *mesh.Mesh, peer byte) {
	meshtest.Await(t, "the first validator to know the caller", func() bool {
		reply, err := caller.Call(t.Context(), 0, topicWhoAmI, nil)
		return err == nil && reply[0] == peer
	})
}

func TestAFollowerKeepsAKeyThatAValidatorHasOnlyNamed(t *testing.T) {
	t.Parallel()
	c := meshtest.New(t, 2, 1)
	config := c.Config(0)
	config.Metrics, config.Validators = nil, slices.Clone(config.Validators)
	config.Validators[1].Key = config.Followers[0]
	if _, err := mesh.New(config); err != nil {
		t.Errorf("the validator cannot start: %v", err)
	}
	must.Do(c.Mesh(0).SetValidators(config.Validators))
	if err := c.Mesh(0).SetFollowers(config.Followers); err != nil {
		t.Fatalf("the validator cannot reload its followers: %v", err)
	}
	must.Do(c.Mesh(0).SetValidators(c.Config(0).Validators))
	c.Mesh(0).Serve(topicWhoAmI, tellWho)
	c.Start()
	must.Do(c.Mesh(0).SetValidators(config.Validators))
	awaitKnownAs(t, c.Mesh(2), 2)
}

func TestAValidatorThatIsStillListedAsAFollowerIsAValidator(t *testing.T) {
	t.Parallel()
	c := meshtest.New(t, 2, 0)
	if err := c.Mesh(0).SetFollowers([]ed25519.PublicKey{c.Config(0).Validators[1].Key}); err != nil {
		t.Fatal(err)
	}
	c.Mesh(0).Serve(topicWhoAmI, tellWho)
	c.Start()
	awaitKnownAs(t, c.Mesh(1), 1)
	for range 2 {
		if followers := c.Mesh(0).Followers(); followers != nil {
			t.Errorf("it still counts among the followers: %v", followers)
		}
		must.Do(c.Mesh(0).SetFollowers([]ed25519.PublicKey{c.Config(0).Validators[1].Key}))
	}
}

func TestAFollowersCallAtASeedDoesNotEndItsOwnConnection(t *testing.T) {
	t.Parallel()
	c := meshtest.New(t, 1, 1)
	c.Mesh(0).Serve(topicWhoAmI, tellWho)
	c.Start()
	meshtest.Await(t, "a call that leaves the connection alone", func() bool {
		awaitKnownAs(t, c.Mesh(1), 1)
		before := c.Mesh(0).Connections(1, mesh.Votes)
		_, err := c.Mesh(1).CallAt(t.Context(), c.Config(1).Validators[0].Address, topicWhoAmI, nil)
		return err != nil && c.Mesh(0).Connections(1, mesh.Votes) == before
	})
}
