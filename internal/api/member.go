package api

import (
	"cmp"
	"context"
	"crypto/sha256"
	"crypto/subtle"
	"crypto/tls"
	"errors"
	"net/http"
	"slices"
	"strings"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/api/door"
	"tidewater.example/megablock/internal/api/scope"
	"tidewater.example/megablock/proto/megablock/api/v1/apiv1connect"
)

// A Member may use the API, with any of its credentials. The node has only their
// SHA-256, so it has no secret to leak.
type Member struct {
	Tokens       []format.Hash
	Certificates []format.Hash // of their DER encoding
	// Scope is what it may read. Nil is everything.
	Scope *scope.Scope
}

// memberPrefix makes a host of a member's name. No address has a space.
const memberPrefix = "member "

// Strangers says what becomes of callers that are no members.
type Strangers uint8

// What can become of strangers. All but the first leave them the health checks.
const (
	Served           Strangers = iota
	Refused                    // by this node's own choice
	RefusedByNetwork           // since the validators that it follows serve only members
	Undecided                  // until it hears from the validators; meanwhile they get its status
)

// An Audience is whom the API serves. The zero value is anyone. If there are
// members, strangers are refused whatever else it says.
type Audience struct {
	Members   map[string]Member // by name
	Strangers Strangers
}

// A pass lets calls in, and ends those that are under way when it is revoked.
type pass struct {
	member *host // nil for strangers
	valid  context.Context
	revoke context.CancelFunc
}

func newPass(member *host) *pass {
	p := &pass{member: member}
	p.valid, p.revoke = context.WithCancel(context.Background())
	return p
}

// A credential is the hash of a token or of a certificate, and what it is good for.
type credential struct {
	hash  format.Hash
	scope *scope.Scope
	*pass
}

// members know who may use the API. Each has the shares of one host, from whatever
// addresses it calls. They are never changed, only replaced.
type members struct {
	strangers            Strangers
	anyone               *pass // nil unless strangers are served
	hosts                map[string]*host
	tokens, certificates []credential
	auditors             []string // the names of those who may read everything
}

// replaced returns the members of another audience. Whoever stays keeps its pass, and what it has used of its shares.
func (m *members) replaced(a Audience, node *quotas) *members {
	next := &members{strangers: a.Strangers, hosts: map[string]*host{}}
	if len(a.Members) > 0 {
		next.strangers = Refused
	}
	if next.strangers == Served {
		next.anyone = cmp.Or(m.anyone, newPass(nil))
	}
	for name, member := range a.Members {
		h := cmp.Or(m.hosts[name], &host{name: memberPrefix + name, member: true, quotas: node.below(nodeLimits)})
		next.hosts[name] = h
		next.tokens = append(next.tokens, renew(m.tokens, member.Tokens, h, member.Scope)...)
		next.certificates = append(next.certificates, renew(m.certificates, member.Certificates, h, member.Scope)...)
		if member.Scope == nil {
			next.auditors = append(next.auditors, name)
		}
	}
	return next
}

// renew keeps a credential's pass unless its scope has lost something, which a stream under way may be showing.
func renew(old []credential, hashes []format.Hash, member *host, may *scope.Scope) (credentials []credential) {
	for _, hash := range hashes {
		if i := slices.IndexFunc(old, func(c credential) bool { return c.member == member && c.hash == hash }); i >= 0 && may.Covers(old[i].scope) {
			credentials = append(credentials, credential{hash, may, old[i].pass})
		} else {
			credentials = append(credentials, credential{hash, may, newPass(member)})
		}
	}
	return credentials
}

func (m *members) passes() map[*pass]bool {
	passes := map[*pass]bool{}
	if m.anyone != nil {
		passes[m.anyone] = true
	}
	for _, c := range slices.Concat(m.tokens, m.certificates) {
		passes[c.pass] = true
	}
	return passes
}

// SetAudience changes whom the server serves, and ends the calls and streams that it would no
// longer let in. It must not be called concurrently.
func (s *Server) SetAudience(a Audience) {
	next := s.members.Load().replaced(a, s.connections.node)
	kept := next.passes()
	for p := range s.members.Swap(next).passes() {
		if !kept[p] {
			p.revoke()
		}
	}
}

// ServesAnyone reports whether strangers are served.
func (s *Server) ServesAnyone() bool { return s.members.Load().strangers == Served }

// Members returns the names of those who may have followers. A follower gets everything, so those are the auditors.
func (s *Server) Members() []string { return s.members.Load().auditors }

// owner returns the credential that was presented, or one without a pass. It takes as long whichever matches.
func owner(credentials []credential, presented []byte) (found credential) {
	hash := sha256.Sum256(presented)
	for _, c := range credentials {
		if subtle.ConstantTimeCompare(c.hash[:], hash[:]) == 1 {
			found = c
		}
	}
	return found
}

// identify returns the credential under which a request is served, or one without a pass.
func (m *members) identify(r *http.Request) credential {
	if m.anyone != nil {
		return credential{pass: m.anyone}
	}
	if certificate := door.Certificate(r.Context()); certificate != nil {
		return owner(m.certificates, certificate)
	}
	if token := tokenOf(r); token != "" {
		return owner(m.tokens, []byte(token))
	}
	return credential{}
}

// tokenOf returns a request's bearer token, or else its password, which a browser can send.
func tokenOf(r *http.Request) string {
	if scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " "); strings.EqualFold(scheme, "Bearer") {
		return token
	}
	_, password, _ := r.BasicAuth()
	return password
}

// askForCertificates returns config, changed to hear a client's certificate while any member
// has one. A connection keeps what it was shown, so it is shown nothing but a member's.
func (s *Server) askForCertificates(config *tls.Config) *tls.Config {
	if config == nil {
		return nil
	}
	config, asking := config.Clone(), config.Clone()
	asking.NextProtos = door.Protocols
	// With keys of its own it resumes no session that was never asked.
	asking.WrapSession, asking.UnwrapSession = asking.EncryptTicket, asking.DecryptTicket
	asking.ClientAuth = tls.RequestClientCert // probes and holders of tokens have none
	asking.VerifyConnection = func(state tls.ConnectionState) error {
		if chain := state.PeerCertificates; len(chain) > 1 || len(chain) == 1 && owner(s.members.Load().certificates, chain[0].Raw).pass == nil {
			return errors.New("want a member's certificate, without a chain")
		}
		return nil
	}
	config.GetConfigForClient = func(*tls.ClientHelloInfo) (instead *tls.Config, _ error) {
		if len(s.members.Load().certificates) > 0 {
			instead = asking
		}
		return instead, nil
	}
	return config
}

// noScope is that of a stranger, whose few calls need no pass.
var noScope = scope.New(nil, nil, nil)

// checkMember refuses a stranger, and has a member's call count against that member.
// It goes call by call, since a proxy sends those of many on one connection.
func (s *Server) checkMember(c *call) error {
	members := s.members.Load()
	p := members.identify(c.request)
	if p.pass == nil {
		c.scope = noScope
		door.Bill(c.ctx, c.holder.Host, false)
		refusal := members.strangers.refusal(c)
		if tokenOf(c.request) != "" && len(members.tokens) > 0 {
			_ = door.Spend(c.ctx, door.GuessCost) // It fails only if the caller has left.
		} else if refusal != nil && len(members.certificates) > 0 {
			c.Header().Set("Connection", "close") // It may date from before the node asked for certificates.
		}
		return refusal
	}
	c.scope = p.scope
	c.leave = context.AfterFunc(p.valid, func() { c.cancel(errNotAMember) })
	if member := p.member; member != nil {
		door.Bill(c.ctx, member.name, true)
		s.connections.assign(c.connection, member)
		c.holder.Host, c.quotas = member.name, member.quotas
	}
	return nil
}

// refusal returns why a call without a pass is refused, or nil if it needs none.
func (s Strangers) refusal(c *call) error {
	switch {
	case c.terms.public, s == Undecided && c.request.URL.Path == apiv1connect.NodeServiceGetStatusProcedure:
		return nil
	case s == Undecided:
		return errUndecided
	case s == RefusedByNetwork:
		return errClosedNetwork
	}
	c.Header().Set("WWW-Authenticate", `Basic realm="members"`) // a browser then asks for the token
	return errNotAMember
}
