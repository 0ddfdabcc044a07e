package node

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/usertext"
	"tidewater.example/megablock/internal/base/wait"
	"tidewater.example/megablock/internal/mesh"
	"tidewater.example/megablock/internal/node/config"
)

const reloadEvery = time.Second

// reload keeps the followers, the members and the API's certificate as their files say. A configuration counts
// once it has read the same twice, since an editor may be half way through it. What is wrong changes nothing.
func (n *node) reload(ctx context.Context, d *doorman) error {
	failing := promauto.With(n.metrics).NewGauge(prometheus.GaugeOpts{
		Name: "megablock_reload_failing", Help: "Whether the node cannot take its followers, members or certificate from their files.",
	})
	last, complaint := n.config, ""
	for wait.Sleep(ctx, reloadEvery) {
		c, err := config.Load(n.home.ConfigFile())
		steady := reflect.DeepEqual(c, last)
		if last = c; !steady {
			continue
		}
		if err == nil {
			err = errors.Join(n.reloadFollowers(c.Mesh.Followers), n.reloadAPI(c.API, d))
		}
		if err == nil {
			complaint = ""
			failing.Set(0)
		} else if err.Error() != complaint {
			complaint = err.Error()
			failing.Set(1)
			n.log.Warn("a change of the configuration cannot take effect", "error", err)
		}
	}
	return nil
}

func followerKeys(listed []format.Address) (keys []ed25519.PublicKey) {
	for _, key := range listed {
		keys = append(keys, key[:])
	}
	return keys
}

func (n *node) reloadFollowers(listed []format.Address) error {
	same := func(f mesh.Follower, key format.Address) bool { return format.Address(f.Key) == key }
	if !n.isValidator() || slices.EqualFunc(n.mesh.Followers(), listed, same) {
		return nil
	}
	if err := n.mesh.SetFollowers(followerKeys(listed)); err != nil {
		return fmt.Errorf("mesh.followers: %w", err)
	}
	n.log.Info("the list of followers has changed", "followers", len(listed))
	return nil
}

func (n *node) reloadAPI(c config.API, d *doorman) error {
	if (c.TLSKey == "") != (n.apiTLS == nil) {
		return errors.New("turning the API's TLS on or off takes a restart")
	}
	// Whether a token is safe depends on where the node listens now.
	running := n.config
	c.Listen = running.API.Listen
	running.API = c
	if err := running.Check(); err != nil {
		return err
	}
	d.server.SetOrigins(c.Origins)
	unmarked := markMembers(n.home, c)
	if d.amend(func(t *terms) { t.config, t.unlisted = c, unmarked != nil }) {
		n.log.Info("whom the API serves has changed", "members", len(c.Members), "anyone", d.server.ServesAnyone())
	}
	if n.apiTLS == nil {
		return unmarked
	}
	return errors.Join(unmarked, n.loadCertificate(c))
}

// openTLS has the API serve the certificate that was last loaded.
func (n *node) openTLS() error {
	if n.config.API.TLSKey == "" {
		return nil
	}
	n.apiTLS = &tls.Config{
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return n.certificate.Load(), nil },
		MinVersion:     tls.VersionTLS12,
	}
	return n.loadCertificate(n.config.API)
}

func readKeyPair(certificateFile, keyFile string) (tls.Certificate, error) {
	certificate, err := usertext.ReadFile(certificateFile)
	if err != nil {
		return tls.Certificate{}, err
	}
	key, err := usertext.ReadFile(keyFile)
	if err != nil {
		return tls.Certificate{}, err
	}
	return tls.X509KeyPair(certificate, key)
}

func (n *node) loadCertificate(c config.API) error {
	pair, err := readKeyPair(n.home.Path(c.TLSCertificate), n.home.Path(c.TLSKey))
	if err != nil {
		return fmt.Errorf("%w: check api.tls_certificate and api.tls_key in config.toml", err)
	}
	if old := n.certificate.Swap(&pair); old != nil && !reflect.DeepEqual(old.Certificate, pair.Certificate) {
		n.log.Info("the API has a new certificate")
	}
	return nil
}
