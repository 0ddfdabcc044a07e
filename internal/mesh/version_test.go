package mesh

import (
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"net"
	"strings"
	"testing"

	"tidewater.example/megablock/internal/base/must"
)

func TestTwoReleasesAgreeOnTheNewestVersionThatBothHave(t *testing.T) {
	release := func(oldest, newest Version) *identity {
		id := must.Get(newIdentity(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), [32]byte{1}, ""))
		id.protocols = protocolsOf([32]byte{1}, oldest, newest)
		return id
	}
	for _, c := range []struct {
		dialler, dialled *identity
		want             Version
	}{
		{release(2, 3), release(2, 3), 3}, {release(2, 3), release(2, 2), 2}, {release(2, 2), release(2, 3), 2}, {release(3, 4), release(2, 3), 3},
		{release(4, 5), release(2, 3), 0},
	} {
		near, far := net.Pipe()
		accepting := c.dialled.acceptConfig(func() error { return nil }, nil)
		accepting.VerifyConnection = nil // The keys are no matter here.
		dialling := c.dialler.baseConfig()
		dialling.NextProtos, dialling.InsecureSkipVerify = c.dialler.protocols.names(Batches), true
		go func() { _ = tls.Client(near, dialling).Handshake() }()
		server := tls.Server(far, accepting)
		err := server.Handshake()
		agreed, _ := c.dialled.protocols.find(server.ConnectionState().NegotiatedProtocol)
		if c.want != 0 && (err != nil || agreed.version != c.want || agreed.class != Batches) {
			t.Errorf("got %+v, %v; want version %d", agreed, err, c.want)
		}
		if c.want == 0 && (!IsRefusal(err) || !strings.Contains(err.Error(), `version "5", and this one 2 to 3`)) {
			t.Errorf("without a common version: %v", err)
		}
		must.Do(errors.Join(near.Close(), far.Close()))
	}
}
