package api

import (
	"crypto/sha256"
	"crypto/subtle"
	"crypto/tls"
	"errors"
	"net/http"
	"strings"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/api/door"
)

// A Member may use the API, with any of its credentials. The node has only their
// SHA-256, so it has no secret to leak.
type Member struct {
	Tokens       []format.Hash
	Certificates []format.Hash // of their DER encoding
}

// A credential is the hash of a token or of a certificate, and whose it is.
type credential struct {
	hash   format.Hash
	member *host
}

// members know who may use the API. Each has the shares of one host, from whatever
// addresses it calls. If there are none, anyone may.
type members struct {
	only                 bool
	tokens, certificates []credential
}

func newMembers(listed map[string]Member, node *quotas) members {
	m := members{only: len(listed) > 0}
	for name, member := range listed {
		h := &host{name: "member " + name, member: true, quotas: node.below(nodeLimits)} // no address has a space
		for _, hash := range member.Tokens {
			m.tokens = append(m.tokens, credential{hash, h})
		}
		for _, hash := range member.Certificates {
			m.certificates = append(m.certificates, credential{hash, h})
		}
	}
	return m
}

// owner returns whose credential was presented, or nil. It takes as long whichever matches.
func owner(credentials []credential, presented []byte) (member *host) {
	hash := sha256.Sum256(presented)
	for _, c := range credentials {
		if subtle.ConstantTimeCompare(c.hash[:], hash[:]) == 1 {
			member = c.member
		}
	}
	return member
}

// identify returns the member that made a request, or nil.
func (m members) identify(r *http.Request) *host {
	if certificate := door.Certificate(r.Context()); certificate != nil {
		return owner(m.certificates, certificate)
	}
	if token := tokenOf(r); token != "" {
		return owner(m.tokens, []byte(token))
	}
	return nil
}

// tokenOf returns a request's bearer token, or else its password, which a browser can send.
func tokenOf(r *http.Request) string {
	if scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " "); strings.EqualFold(scheme, "Bearer") {
		return token
	}
	_, password, _ := r.BasicAuth()
	return password
}

// askForCertificates returns config, changed to hear a client's certificate if any member
// has one. A connection keeps what it was shown, so it is shown nothing but a member's.
func (m members) askForCertificates(config *tls.Config) *tls.Config {
	if config == nil || len(m.certificates) == 0 {
		return config
	}
	config = config.Clone()
	config.ClientAuth = tls.RequestClientCert // probes and holders of tokens have none
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if chain := state.PeerCertificates; len(chain) > 1 || len(chain) == 1 && owner(m.certificates, chain[0].Raw) == nil {
			return errors.New("want a member's certificate, without a chain")
		}
		return nil
	}
	return config
}

// checkMember refuses a stranger, and has a member's call count against that member.
// It goes call by call, since a proxy sends those of many on one connection.
func (s *Server) checkMember(c *call) error {
	if !s.members.only {
		return nil
	}
	member := s.members.identify(c.request)
	if member == nil {
		door.Bill(c.ctx, c.holder.Host, false)
		if c.terms.public {
			return nil
		}
		c.Header().Set("WWW-Authenticate", `Basic realm="members"`) // a browser then asks for the token
		return errNotAMember
	}
	door.Bill(c.ctx, member.name, true)
	s.connections.assign(c.connection, member)
	c.holder.Host, c.quotas = member.name, member.quotas
	return nil
}
