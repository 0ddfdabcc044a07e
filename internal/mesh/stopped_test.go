package mesh_test

import (
	"net"
	"testing"

	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/mesh/meshtest"
)

func TestAPeerIsStoppedOnlyWhileItsPortIsClosed(t *testing.T) {
	t.Parallel()
	port := must.Get(new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0"))
	address := port.Addr().String()
	c := meshtest.New(t, 2, 0)
	c.Config(0).Validators[1].Address = address
	c.Stop(0)
	c.StartNode(0)
	dialled := must.Get(port.Accept())
	defer dialled.Close()
	if c.Mesh(0).IsStopped(1) {
		t.Error("a silent peer passes for stopped")
	}
	_ = port.Close()
	meshtest.Await(t, "the closed port", func() bool { return c.Mesh(0).IsStopped(1) })
	meshtest.Await(t, "a port that listens again", func() bool {
		if again, err := new(net.ListenConfig).Listen(t.Context(), "tcp", address); err == nil {
			t.Cleanup(func() { _ = again.Close() })
		}
		return !c.Mesh(0).IsStopped(1)
	})
}

func TestAPeerThatHasMovedAndDialsIsNotStopped(t *testing.T) {
	t.Parallel()
	former := must.Get(new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0"))
	c := meshtest.New(t, 2, 0)
	c.Config(0).Validators[1].Address = former.Addr().String()
	c.Stop(0)
	_ = former.Close()
	c.StartNode(0)
	meshtest.Await(t, "the closed port", func() bool { return c.Mesh(0).IsStopped(1) })
	c.StartNode(1)
	meshtest.Await(t, "its own dial", func() bool { return !c.Mesh(0).IsStopped(1) })
}
