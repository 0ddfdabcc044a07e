package mesh_test

import (
	"context"
	"crypto/ed25519"
	"reflect"
	"testing"

	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/mesh"
	"tidewater.example/megablock/internal/mesh/meshtest"
)

func TestTheListOfFollowersChangesWhileTheMeshRuns(t *testing.T) {
	t.Parallel()
	c := meshtest.New(t, 1, 2)
	validator, keys := c.Mesh(0), c.Config(0).Followers
	topic := mesh.Topic{ID: 1, Class: mesh.Votes, MaxBytes: 1, Followers: true}
	validator.Serve(topic, func(_ context.Context, from mesh.Peer, _ []byte) ([]byte, error) { return []byte{byte(from)}, nil })
	knownAs := func(follower int) int {
		reply, err := c.Mesh(follower).Call(t.Context(), 0, topic, nil)
		if err != nil {
			return 0
		}
		return int(reply[0])
	}
	c.Start()
	connections := validator.Connections(2, mesh.Votes)

	must.Do(validator.SetFollowers(keys[1:]))
	meshtest.Await(t, "the first to be hung up on", func() bool { return !validator.Up(1) && !c.Mesh(1).Up(0) })
	if first, second := knownAs(1), knownAs(2); first != 0 || second != 2 {
		t.Errorf("they are served as peers %d and %d", first, second)
	}

	stranger, _, _ := ed25519.GenerateKey(nil)
	must.Do(validator.SetFollowers([]ed25519.PublicKey{stranger, keys[1], keys[0]}))
	meshtest.Await(t, "the first to be back under its number", func() bool { return knownAs(1) == 1 })
	if validator.Connections(2, mesh.Votes) != connections {
		t.Error("the one that stayed has lost its connection")
	}

	if validator.SetFollowers([]ed25519.PublicKey{keys[0], keys[0]}) == nil {
		t.Error("a key may be listed twice")
	}
	if got, want := validator.Followers(), []mesh.Follower{{Peer: 3, Key: stranger}, {Peer: 2, Key: keys[1]}, {Peer: 1, Key: keys[0]}}; !reflect.DeepEqual(got, want) {
		t.Errorf("it lists %v, want %v", got, want)
	}
}
