package mesh_test

import (
	"crypto/ed25519"
	"slices"
	"testing"

	"tidewater.example/megablock/internal/api/apitest"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/mesh"
	"tidewater.example/megablock/internal/mesh/meshtest"
)

func TestAKeyStandsForAValidatorOnlyWhileItIsListed(t *testing.T) {
	topic := mesh.Topic{ID: 0x7f, Class: mesh.Sync, MaxBytes: 8}
	c := meshtest.New(t, 2, 0)
	c.Mesh(0).Serve(topic, echo)
	c.Start()
	apitest.Await(t, "a link", func() bool { return c.Mesh(0).Up(1) && c.Mesh(1).Up(0) })

	private := ed25519.NewKeyFromSeed(slices.Repeat([]byte{0xab}, ed25519.SeedSize))
	public := private.Public().(ed25519.PublicKey)
	validators, address := slices.Clone(c.Config(0).Validators), c.Config(1).Validators[0].Address
	successor := must.Get(mesh.New(mesh.Config{Genesis: c.Config(0).Genesis, Key: private}))
	admits := func(m *mesh.Mesh) bool {
		reply, err := m.CallAt(t.Context(), address, topic, []byte("hello"))
		return err == nil && string(reply) == "hello"
	}
	if admits(successor) {
		t.Error("a key is admitted before it is announced")
	}
	validators[1].Next = public
	must.Do(c.Mesh(0).SetValidators(slices.Clone(validators)))
	if !admits(successor) || !admits(c.Mesh(1)) {
		t.Error("during the notice, a key is not admitted")
	}
	validators[1].Key, validators[1].Next = public, nil
	must.Do(c.Mesh(0).SetValidators(validators))
	apitest.Await(t, "the old key's connections to close", func() bool { return !c.Mesh(0).Up(1) && !c.Mesh(1).Up(0) })
	if !admits(successor) || admits(c.Mesh(1)) {
		t.Error("after it, the wrong key is admitted")
	}
}

func TestAValidatorStaysUpWhileItChangesItsKey(t *testing.T) {
	c := meshtest.New(t, 2, 0)
	c.Start()
	routes := func() []uint64 {
		return []uint64{c.Mesh(0).Connections(1, mesh.Votes), c.Mesh(0).Connections(1, mesh.Batches), c.Mesh(1).Connections(0, mesh.Votes), c.Mesh(1).Connections(0, mesh.Batches)}
	}
	isUp := func() bool { return c.Mesh(0).Up(1) && c.Mesh(1).Up(0) }
	apitest.Await(t, "a link", func() bool { return isUp() && slices.Min(routes()) > 0 })

	private := ed25519.NewKeyFromSeed(slices.Repeat([]byte{0xab}, ed25519.SeedSize))
	validators := slices.Clone(c.Config(0).Validators)
	validators[1].Next = private.Public().(ed25519.PublicKey)
	must.Do(c.Mesh(0).SetValidators(slices.Clone(validators)))
	must.Do(c.Mesh(1).SetKey(private))
	apitest.Await(t, "each connection to be replaced while the old key is still admitted", func() bool { return slices.Min(routes()) > 1 })

	validators[1].Key, validators[1].Next = validators[1].Next, nil
	must.Do(c.Mesh(0).SetValidators(validators))
	apitest.Await(t, "a link", isUp)
}
