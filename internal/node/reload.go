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
			for name := range c.Applications {
				if _, added := n.book.Network().Part(name); !added {
					n.noteSection(name, c)
				}
			}
			err = n.apply(c, d)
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
	if !n.isValidator() || slices.EqualFunc(n.mesh.Listed(), listed, same) {
		return nil
	}
	if err := n.mesh.SetFollowers(followerKeys(listed)); err != nil {
		return fmt.Errorf("mesh.followers: %w", err)
	}
	n.log.Info("the list of followers has changed", "followers", len(listed))
	return nil
}

// apply takes all of a configuration, or none of it. The exception is one that has lost its last member:
// that may be meant, so the member is revoked, and it may be a truncated file, so no stranger gets in.
func (n *node) apply(c config.Config, d *doorman) error {
	certificate, err := n.checkAPI(c.API)
	if err == nil {
		if err = markMembers(n.home, c.API); err != nil && len(c.API.Members) == 0 {
			d.amend(func(t *terms) { t.config.Members, t.unlisted = nil, true })
			n.note(func(f *inForce) { f.config.API.Members, f.unlisted = nil, true })
		}
	}
	if err == nil {
		err = n.reloadFollowers(c.Mesh.Followers) // the last that can fail
	}
	if err != nil {
		return err
	}
	n.note(func(f *inForce) {
		listen := f.config.API.Listen
		f.config.API, f.config.Mesh.Followers, f.unlisted, f.certificate = c.API, c.Mesh.Followers, false, certificate
		f.config.API.Listen = listen
	})
	d.server.SetOrigins(c.API.Origins)
	if d.amend(func(t *terms) { t.config, t.unlisted, t.names = c.API, false, n.recallNames() }) {
		n.log.Info("whom the API serves has changed", "members", len(c.API.Members), "anyone", d.server.ServesAnyone())
	}
	if old := n.certificate.Swap(certificate); old != nil && !reflect.DeepEqual(old.Certificate, certificate.Certificate) {
		n.log.Info("the API has a new certificate")
	}
	return nil
}

// checkAPI fails unless the running API can take these settings. It returns their certificate, if it has TLS.
func (n *node) checkAPI(c config.API) (*tls.Certificate, error) {
	if (c.TLSKey == "") != (n.apiTLS == nil) {
		return nil, errors.New("turning the API's TLS on or off takes a restart")
	}
	// Whether a token is safe depends on where the node listens now.
	running := n.config
	c.Listen = running.API.Listen
	running.API = c
	if err := running.Check(); err != nil || n.apiTLS == nil {
		return nil, err
	}
	return n.loadCertificate(c)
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
	var err error
	certificate := n.inForce.Load().certificate
	if certificate == nil {
		certificate, err = n.loadCertificate(n.config.API)
		n.note(func(f *inForce) { f.certificate = certificate })
	}
	n.certificate.Store(certificate)
	return err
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

func (n *node) loadCertificate(c config.API) (*tls.Certificate, error) {
	pair, err := readKeyPair(n.home.Path(c.TLSCertificate), n.home.Path(c.TLSKey))
	if err != nil {
		return nil, fmt.Errorf("%w: check api.tls_certificate and api.tls_key in config.toml", err)
	}
	return &pair, nil
}
