package mesh_test

import (
	"context"
	"crypto/ed25519"
	"slices"
	"sync/atomic"
	"testing"

	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/slowtest"
	"tidewater.example/megablock/internal/mesh"
	"tidewater.example/megablock/internal/mesh/meshtest"
)

// awaitSharing waits until validators 0 and 1 share a connection, and each has answered a call of the other's.
func awaitSharing(t *testing.T, cluster *meshtest.Cluster) {
	t.Helper()
	meshtest.Await(t, "a shared connection", func() bool { return cluster.Mesh(1).Shares(0) })
	for from := range 2 {
		if _, err := callUntilAnswered(t, cluster.Mesh(from), mesh.Peer(1-from), votes, nil); err != nil {
			t.Error(err)
		}
	}
	if cluster.Mesh(0).Shares(1) {
		t.Error("each sends on the other's connection")
	}
}

func TestTwoOfManyValidatorsShareAConnectionThroughACutAndARestart(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	cluster := meshtest.NewPairAmong(t, mesh.ManyValidators)
	cluster.Mesh(0).Serve(votes, echo)
	cluster.Mesh(1).Serve(votes, echo)
	cluster.Start()
	awaitSharing(t, cluster)

	cluster.Cut(1, 0)
	meshtest.Await(t, "both ends to notice", func() bool { return !cluster.Mesh(0).Up(1) && !cluster.Mesh(1).Up(0) })
	cluster.Heal()
	awaitSharing(t, cluster)

	before := cluster.Mesh(1).Connections(0, mesh.Batches)
	cluster.Stop(0)
	meshtest.Await(t, "the loss to be counted", func() bool { return cluster.Mesh(1).Connections(0, mesh.Batches) > before })
	cluster.Mesh(0).Serve(votes, echo)
	cluster.Start()
	awaitSharing(t, cluster)
}

func TestASecondProcessWithAKeyIsSentNothingOnItsConnection(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	cluster := meshtest.NewPairAmong(t, mesh.ManyValidators)
	var twinHeard atomic.Bool
	cluster.Mesh(1).Handle(votes, func(from mesh.Peer, _ []byte) { twinHeard.Store(true) })
	cluster.Mesh(0).Serve(votes, func(context.Context, mesh.Peer, []byte) ([]byte, error) { return []byte("first"), nil })
	cluster.Start()
	twin := run(t, cluster.Config(0))
	twin.Serve(votes, echo)
	meshtest.Await(t, "the second process", func() bool {
		twin.Send(1, votes, nil)
		return twinHeard.Load() && cluster.Mesh(1).Shares(0)
	})
	if reply, err := callUntilAnswered(t, cluster.Mesh(1), 0, votes, nil); string(reply) != "first" {
		t.Errorf("the call was answered with %q, %v", reply, err)
	}
	if twin.Up(1) {
		t.Error("the second process has been heard from")
	}
}

func TestASharedConnectionComesBackAfterEitherEndHasChangedItsKey(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	cluster := meshtest.NewPairAmong(t, mesh.ManyValidators)
	cluster.Mesh(0).Serve(votes, echo)
	cluster.Mesh(1).Serve(votes, echo)
	cluster.Start()
	for changing := range 2 {
		awaitSharing(t, cluster)
		other, private := cluster.Mesh(1-changing), ed25519.NewKeyFromSeed(slices.Repeat([]byte{0xa0 + byte(changing)}, ed25519.SeedSize))
		before, validators := cluster.Mesh(1).Connections(0, mesh.Votes), slices.Clone(cluster.Config(1-changing).Validators)
		validators[changing].Next = private.Public().(ed25519.PublicKey)
		must.Do(other.SetValidators(slices.Clone(validators)))
		must.Do(cluster.Mesh(changing).SetKey(private))
		meshtest.Await(t, "new connections", func() bool { return cluster.Mesh(1).Connections(0, mesh.Votes) > before+1 })
		validators[changing].Key, validators[changing].Next = validators[changing].Next, nil
		must.Do(other.SetValidators(validators))
	}
	awaitSharing(t, cluster)
}
