package node

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"reflect"
	"slices"
	"strings"
	"sync"

	"tidewater.example/megablock/internal/api"
	"tidewater.example/megablock/internal/api/openness"
	"tidewater.example/megablock/internal/api/scope"
	"tidewater.example/megablock/internal/base/wholefile"
	"tidewater.example/megablock/internal/node/config"
	"tidewater.example/megablock/internal/relay"
)

const membersMark = "This node serves only members. While this file is here, it will not start without any.\n"

// networkMarks are what a follower notes of its validators' answers.
var networkMarks = map[openness.Verdict]string{
	openness.Open:    "A validator serves anyone.\n",
	openness.Closed:  "The validators serve only members.\n",
	openness.Doubted: "A validator serves only members, and too few others have answered.\n",
}

func (n *node) markMembers() error {
	if n.inForce.Load().unlisted {
		return nil
	}
	return markMembers(n.home, n.config.API)
}

// markMembers sees that a node which has served only members serves anyone only if its operator
// says so. A config.toml that has lost its last lines lists none, and cannot be told from an edited one.
func markMembers(home config.Home, c config.API) error {
	listed, mark := len(c.Members) > 0, home.MembersMark()
	text, err := os.ReadFile(mark)
	switch {
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return err
	case err == nil && !listed:
		return fmt.Errorf("this node has served only members, and config.toml now lists none. "+
			"Restore them, or remove %s to serve anyone", mark)
	case !listed:
		return nil
	}
	if next := markOf(text, c); next != string(text) {
		return wholefile.Write(mark, []byte(next), 0o644)
	}
	return nil
}

// replacedLine begins the line of the mark that names an application whose shared tables the operator has chosen.
const replacedLine = "api.shared has listed "

// markOf returns the mark that follows an earlier one. It forgets no application, since a file that has lost a list looks like one that never had it.
func markOf(earlier []byte, c config.API) string {
	replaced := slices.Concat(replacedIn(earlier), scope.Shared(c.Shared).Replaced())
	slices.Sort(replaced)
	var mark strings.Builder
	mark.WriteString(membersMark)
	for _, name := range slices.Compact(replaced) {
		mark.WriteString(replacedLine + name + "\n")
	}
	return mark.String()
}

func replacedIn(mark []byte) (applications []string) {
	for line := range strings.Lines(string(mark)) {
		if name, ok := strings.CutPrefix(line, replacedLine); ok {
			applications = append(applications, strings.TrimSpace(name))
		}
	}
	return applications
}

// recallNames returns what the names in [api.shared] are held against.
func (n *node) recallNames() (names scope.Names) {
	mark, _ := os.ReadFile(n.home.MembersMark()) // markMembers has just read it.
	names.Replaced = replacedIn(mark)
	for _, app := range n.book.Network().Applications {
		names.Applications = append(names.Applications, app.Name)
	}
	return names
}

// scopeWarnings names what config.toml seems to have lost or misspelt, and so gives to nobody.
func (n *node) scopeWarnings() (warnings []string) {
	c, names := n.inForce.Load().config.API, n.recallNames()
	if len(c.Members) == 0 {
		return nil
	}
	for _, name := range scope.Shared(c.Shared).Unknown(names) {
		warnings = append(warnings, fmt.Sprintf("[api.shared] in config.toml has %.40q, which is no application of the network, so members get no default tables: correct or remove it", name))
	}
	for _, name := range scope.Shared(c.Shared).Lost(names) {
		warnings = append(warnings, fmt.Sprintf("[api.shared] in config.toml no longer lists %s, so members get none of its tables: list them, or for the defaults remove its line from MEMBERS", name))
	}
	for _, member := range slices.Sorted(maps.Keys(c.Members)) {
		for _, name := range c.Members[member].Applications {
			if !slices.Contains(names.Applications, name) {
				warnings = append(warnings, fmt.Sprintf("api.members.%s in config.toml has %s, but the network has no such application: correct it, unless the council is to add it", member, name))
			}
		}
	}
	return warnings
}

// terms are all that decides whom the API serves.
type terms struct {
	config config.API
	// unlisted means that the node has had members, and has lost them without its operator's word.
	unlisted bool
	// network is what a follower has heard of the validators. It is [openness.Open] on a validator.
	network openness.Verdict
	names   scope.Names
}

func (t terms) audience() api.Audience {
	a := api.Audience{Members: map[string]api.Member{}, Strangers: api.Undecided}
	shared := scope.Shared(t.config.Shared).OverBuiltIn(t.names)
	for name, m := range t.config.Members {
		member := api.Member{Tokens: m.Tokens, Certificates: m.Certificates}
		if !m.Auditor {
			member.Scope = scope.New(m.Accounts, m.Applications, shared)
		}
		a.Members[name] = member
	}
	switch {
	case t.unlisted || len(a.Members) > 0:
		a.Strangers = api.Refused
	case t.config.ServeAnyone || t.network == openness.Open:
		a.Strangers = api.Served
	case t.network == openness.Closed:
		a.Strangers = api.RefusedByNetwork
	}
	return a
}

// A doorman keeps the API's audience in line with the terms. It is safe for concurrent use.
type doorman struct {
	mu     sync.Mutex
	terms  terms
	server *api.Server
}

// amend changes the terms, and reports whether that has changed the audience.
func (d *doorman) amend(change func(*terms)) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	before := d.terms.audience()
	change(&d.terms)
	after := d.terms.audience()
	if reflect.DeepEqual(before, after) {
		return false
	}
	d.server.SetAudience(after)
	return true
}

// guard sets the API's audience before it runs, and adds the services that keep it current.
func (n *node) guard(server *api.Server) {
	d := &doorman{terms: terms{config: n.config.API, unlisted: n.inForce.Load().unlisted, network: openness.Open}, server: server}
	d.terms.names = n.recallNames()
	if n.isValidator() {
		openness.Answer(n.network, server.ServesAnyone)
		n.relay.SpeakFor(server)
	} else {
		recalled := n.recallNetwork()
		d.terms.network = recalled
		surveys := []openness.Survey{openness.Direct(n.network), relay.Survey(n.network, n.genesis.Hash())}
		if n.pass != nil {
			surveys = append(surveys[1:], openness.Hearsay(n.network))
			openness.Answer(n.network, func() bool { // for the followers that it feeds
				d.mu.Lock()
				defer d.mu.Unlock()
				return d.terms.network == openness.Open || d.terms.network == openness.Unheard
			})
		}
		n.add("openness", func(ctx context.Context) error {
			chain := openness.Chain{Validators: n.book.Now, Newest: n.consensus.Newest}
			return openness.Follow(ctx, chain, recalled, func(v openness.Verdict) error { return n.noteNetwork(d, v) }, surveys...)
		})
	}
	server.SetAudience(d.terms.audience())
	server.SetOrigins(n.config.API.Origins)
	n.add("reload", func(ctx context.Context) error { return n.reload(ctx, d) })
}

// recallNetwork returns what a follower goes by until the validators answer. A mark that is missing or
// damaged says nothing, whatever history the node has: a restored home looks the same as an old one.
func (n *node) recallNetwork() openness.Verdict {
	mark, _ := os.ReadFile(n.home.NetworkMark())
	for verdict, text := range networkMarks {
		if string(mark) == text {
			return verdict
		}
	}
	return openness.Unheard
}

func (n *node) noteNetwork(d *doorman, verdict openness.Verdict) error {
	switch changed := d.amend(func(t *terms) { t.network = verdict }); {
	case changed && verdict == openness.Closed:
		n.log.Warn("the validators serve only members, so this follower serves nobody: list its own in api.members, or set api.serve_anyone")
	case changed && verdict == openness.Doubted:
		n.log.Warn("a validator serves only members, so this follower serves nobody until it hears more of the others")
	}
	recalled := n.recallNetwork()
	if recalled == verdict {
		return nil
	}
	err := wholefile.Write(n.home.NetworkMark(), []byte(networkMarks[verdict]), 0o644)
	if isUnwritable(err) && recalled != openness.Open { // Only a mark that says so could make the next start serve strangers.
		n.log.Info("the home cannot be written, so after a restart this follower must hear again whether it may serve strangers", "error", err)
		return nil
	}
	return err
}
