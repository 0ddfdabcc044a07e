// Package config defines a node's home directory: where each file is, and what
// its one TOML file says. Unknown keys in that are rejected.
package config

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net/netip"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/usertext"
	"tidewater.example/megablock/internal/base/wholefile"
)

// The usual ports, which are CometBFT's.
const (
	MeshPort  = 26656
	APIPort   = 26657
	AdminPort = 26660
)

// The bounds on [Config.Capacity] catch a slip of the pen. At the second, the lanes
// can hold half a gigabyte.
const (
	minCapacity = 10_000
	maxCapacity = 1_000_000
)

// A Config holds what an operator may choose without the other validators'
// agreement. Everything else is in the genesis. Relative paths start at the home.
type Config struct {
	Data string `toml:"data" comment:"History and the applications' state. If it is lost, the node fetches it again."`
	// HaltHeight lets all validators change programs at one height. It is off by default, since the node exits
	// there. Set it for an upgrade that changes results, and clear it afterwards. See
	// journal/decisions/upgrades.md and journal/decisions/processes.md.
	HaltHeight format.Height `toml:"halt_height" comment:"Stop once this height is saved, for an upgrade. 0 means never."`
	// RulesFrom is to the built-in applications what App.RulesFrom is to others. It is off by default, since only
	// a chain that an earlier version of them has run needs it, and an earlier build refuses the key. No gain
	// was measured. See journal/bugs/kit/built-in-results-changed-silently.md.
	RulesFrom format.Height `toml:"rules_from,omitempty" comment:"After an upgrade that changed their results, the first height that this version of the built-in applications ran."`
	// StateMemory changes no result. See journal/decisions/pages.md.
	StateMemory uint32 `toml:"state_memory_mib,omitempty" comment:"How many MiB of its state each application on the kit keeps in memory. The rest stays on disk. 0 means 384."`
	// OnlyApplications is empty by default, since a follower then answers every read. Set it where a member needs only a few
	// applications: the others then take no process, memory or state. See journal/decisions/followers-of-chosen-applications.md.
	OnlyApplications []string `toml:"only_applications,omitempty" comment:"On a follower: run only these applications. It still serves the receipts of all. Empty runs all."`
	// Capacity is zero by default, since the lanes then grow with the chain's rate. Set it only to hold them
	// down, as for thin links. See journal/decisions/measured-speed.md.
	Capacity int `toml:"capacity" comment:"0 sizes the lanes and the cuts by the rate that the chain has had. A number fixes them, in transactions a second, and all validators should then set about the same."`
	// VectorSignatures changes no verdict. It is empty by default, since the fastest way takes as little as
	// a sixth of the library's time. Set it only if the verifier has raised its alarm, or to compare. See journal/decisions/vector-verifier.md.
	VectorSignatures string `toml:"vector_signatures,omitempty" comment:"Empty checks signatures in the fastest way that the processor has. 'avx2' leaves out AVX-512, and 'off' uses only the library."`

	Log     Log     `toml:"log"`
	Mesh    Mesh    `toml:"mesh" comment:"All traffic between nodes."`
	API     API     `toml:"api" comment:"The public service: gRPC and JSON."`
	Admin   Admin   `toml:"admin" comment:"Metrics and profiling."`
	History History `toml:"history"`
	Signer  Signer  `toml:"signer" comment:"How a validator signs its votes."`

	Applications map[string]Application `toml:"applications,omitempty" comment:"How to reach each application of the genesis. One that is not listed runs as 'megablock app NAME'."`
}

// Omits reports whether the node leaves an application to others.
func (c Config) Omits(name string) bool {
	return len(c.OnlyApplications) > 0 && !slices.Contains(c.OnlyApplications, name)
}

// Log configures the node's log, which goes to standard error.
type Log struct {
	Level  slog.Level `toml:"level" comment:"DEBUG, INFO, WARN or ERROR."`
	Format string     `toml:"format" comment:"text or json."`
}

// Mesh configures connections to other nodes.
type Mesh struct {
	Listen string `toml:"listen"`
	// Followers lets those nodes serve the API from this one, and an archive among them supply what the
	// validators have pruned. By default there are none, since each is admitted by its key. List those that
	// you run or agree to serve: they may pass submissions on, and one that is down holds up recover-signer.
	// See journal/decisions/backfill.md and journal/bugs/consensus/recovery-past-a-follower.md.
	Followers []format.Address  `toml:"followers" comment:"Public keys of the nodes without voting power that may connect."`
	Dial      map[string]string `toml:"dial,omitempty" comment:"Validators, by name, to dial at another address than the charter gives."`
	// Seeds are needed only if every validator that this node knows of has since left or moved.
	Seeds []string `toml:"seeds,omitempty" comment:"Mesh addresses at which to ask who the validators are now."`
}

// API configures the public service.
type API struct {
	Listen string `toml:"listen"`
	// TLSCertificate and TLSKey keep whoever is on the path from reading calls, and from forging replies that
	// have no proof. TLS is off until the operator supplies them; receipts, proven reads and lapses hold
	// without it. Turn it on for clients beyond a network that you trust. Members need it, except for tokens
	// on loopback. See journal/decisions/client-trust.md and journal/decisions/reads.md.
	TLSCertificate string `toml:"tls_certificate" comment:"PEM files. Set both to serve TLS."`
	TLSKey         string `toml:"tls_key"`

	// Members shuts strangers out, and shares the API by member and not by address. By default there are none,
	// and anyone is served: each member needs a credential from the operator. List them where strangers can
	// reach the API: on an open node, costly reads from 40 new addresses a second left 36% of the honest ones
	// served, in fake time. The gain itself was not measured. See journal/decisions/reads.md and
	// journal/bugs/api/new-addresses-get-past-the-budget.md.
	Members map[string]Member `toml:"members,omitempty" comment:"If any are listed, nobody else is served, except by /livez and /readyz."`
	// Shared names each application's tables and queries that every member may read, whatever its scope.
	// The built-in applications have defaults, which a list here replaces. Others share nothing unless listed.
	Shared map[string][]string `toml:"shared,omitempty" comment:"By application: the tables and queries that every member may read."`
	// ServeAnyone makes a follower the public door to validators that serve only members. It is off by default,
	// since strangers could then read everything and submit. Set it where that is the plan. See
	// journal/decisions/reloading.md.
	ServeAnyone bool `toml:"serve_anyone,omitempty" comment:"On a follower without members: serve anyone, even if the validators serve only members."`
	// Origins lets pages from elsewhere read the API's replies in a browser. By default there are none, or any page
	// that an employee opens could use a node that only a firewall protects. List your own web applications.
	// See journal/decisions/standard-doors.md.
	Origins []string `toml:"origins,omitempty" comment:"Pages from these origins may call the API, as in 'https://office.example'."`
}

// A Member may use the API with any of its credentials. Only their SHA-256 is written down.
type Member struct {
	Tokens       []format.Hash `toml:"token_hashes,omitempty"`
	Certificates []format.Hash `toml:"certificate_hashes,omitempty"`

	// Accounts and Applications are its scope: what it may read. An auditor reads everything, and may have followers.
	Accounts     []format.Address `toml:"accounts,omitempty"`
	Applications []string         `toml:"applications,omitempty"`
	Auditor      bool             `toml:"auditor,omitempty"`
}

// HasScope reports whether the file gives it a list of accounts or of applications, even an empty one.
func (m Member) HasScope() bool { return m.Accounts != nil || m.Applications != nil }

func (a API) checkMembers() error {
	var problems []error
	owners := map[format.Hash]string{}
	for _, name := range slices.Sorted(maps.Keys(a.Members)) {
		m := a.Members[name]
		refuse := func(problem string) { problems = append(problems, fmt.Errorf("api.members.%s: %s", name, problem)) }
		switch {
		case len(m.Tokens)+len(m.Certificates) == 0: // It is nobody. A refusal would leave its last credential in force.
		case a.TLSKey == "" && len(m.Certificates) > 0:
			refuse("a certificate needs api.tls_certificate and api.tls_key")
		case a.TLSKey == "" && !isLoopback(a.Listen):
			refuse("a token needs api.tls_certificate and api.tls_key, or an api.listen on loopback")
		}
		if m.Auditor && m.HasScope() {
			refuse("an auditor reads everything: remove auditor, or else accounts and applications")
		}
		if slices.Contains(m.Accounts, format.Address{}) {
			refuse("the zero address is nobody's account")
		}
		if i := slices.IndexFunc(m.Applications, func(name string) bool { return !format.ValidName(name) }); i >= 0 {
			refuse(fmt.Sprintf("%.40q is no application's name", m.Applications[i]))
		}
		for _, hash := range slices.Concat(m.Tokens, m.Certificates) {
			if other, taken := owners[hash]; taken {
				refuse("one of its hashes is already listed for " + other)
			}
			owners[hash] = name
		}
	}
	return errors.Join(problems...)
}

// Admin configures the operator's endpoints.
type Admin struct {
	Listen string `toml:"listen" comment:"A loopback address, or empty for none."`
}

// History configures how much of the past the node keeps.
type History struct {
	Retention Retention        `toml:"retention" comment:"A size such as '50GiB' or an age such as '72h'. It covers batches, receipts and certificates, and not the applications' state."`
	Reads     genesis.Duration `toml:"reads" comment:"How far back applications on the kit answer queries, within the retention. Their logs take about 4 MB for each second at 30,000 transactions a second."`
	// AwaitArchive keeps a validator from deleting the last copy of a receipt. 'megablock init' sets it unless
	// the operator chooses a retention. Without an archive the disk then grows by 25 GB an hour at 30,000
	// transactions a second. See journal/decisions/safe-defaults.md.
	AwaitArchive bool `toml:"await_archive,omitempty" comment:"Prune only what an archive in mesh.followers has confirmed, whatever the retention. Without this, older receipts may be gone for good."`
	// Archive keeps receipts and states beyond any retention. It is off by default for its cost: the disk
	// grows without bound, by 25 GB an hour of history at 30,000 transactions a second, and the kit's store
	// by about 150 bytes a write. Turn it on for a follower, before the validators
	// first prune. See journal/decisions/backfill.md, journal/runs/growth.md and journal/decisions/archive-cells.md.
	Archive   bool `toml:"archive" comment:"Keep everything, and answer queries at any height."`
	Snapshots bool `toml:"snapshots" comment:"Catch up from a snapshot when that is faster than replay. An archive does only when its peers have pruned its next height."`
	// WrittenOff ends the wait for peers that may have older history. There are none by default, since a node cannot
	// tell whether such a peer will return with the only copy. See journal/bugs/history/timer-gave-a-keeper-up.md.
	WrittenOff []string `toml:"written_off,omitempty" comment:"Validators by name, and followers by key, whose older history is not waited for. What only they have may be lost."`
}

// Signer configures the signer's record and any remote signer, which dials the node.
type Signer struct {
	Record string `toml:"record" comment:"The directory that records what the key has signed, outside the data. Every vote syncs it. Never delete, copy or restore it."`
	// Listen keeps the consensus key off this machine, with a guard against signing twice that no rollback of
	// this disk reaches. It is off by default, since it needs a signer that the operator runs, and it costs a
	// second sync for each vote. Set it if you have such a signer. See journal/decisions/abci.md
	// and journal/bugs/consensus/rolled-back-disk.md.
	Listen string `toml:"listen" comment:"For a remote signer, such as tmkms or Horcrux, in place of keys/consensus.key: tcp://HOST:PORT or unix://PATH. Empty means none."`
	// Key and Keys, if any is set, are the only identities accepted from a signer over TCP, and Hosts the only
	// addresses, for a signer whose identity changes. Without one of them a stranger at the port can prolong
	// a recovery, so Hosts must be set unless the port is on loopback. Only the operator knows them.
	// See journal/bugs/consensus/remote-signer-kept-out.md.
	Key   format.Address   `toml:"key,omitzero"`
	Keys  []format.Address `toml:"keys,omitempty"`
	Hosts []string         `toml:"hosts,omitempty"`
}

// Identities returns Key and Keys together.
func (s Signer) Identities() []format.Address {
	if s.Key == (format.Address{}) {
		return s.Keys
	}
	return append([]format.Address{s.Key}, s.Keys...)
}

// Networks parses Hosts.
func (s Signer) Networks() (networks []netip.Prefix, _ error) {
	for _, host := range s.Hosts {
		network, err := netip.ParsePrefix(host)
		if address, notOne := netip.ParseAddr(host); notOne == nil {
			network, err = address.Unmap().Prefix(address.Unmap().BitLen())
		}
		if err != nil {
			return nil, fmt.Errorf("signer.hosts: %q is neither an IP address nor a network such as 10.0.1.0/24", host)
		}
		networks = append(networks, network)
	}
	return networks, nil
}

func (s Signer) check() error {
	if _, err := s.Networks(); err != nil {
		return err
	}
	switch scheme, rest, _ := strings.Cut(s.Listen, "://"); {
	case scheme == "tcp":
		return checkAddress("signer.listen", rest)
	case s.Listen != "" && (scheme != "unix" || rest == ""):
		return errors.New("signer.listen must be tcp://HOST:PORT or unix://PATH")
	case len(s.Identities()) > 0:
		return errors.New("signer.key goes only with a tcp:// address, and so does signer.keys")
	case len(s.Hosts) > 0:
		return errors.New("signer.hosts goes only with a tcp:// address")
	}
	return nil
}

// An Application is either a command that the node runs and restarts, or the
// address of a process that the operator runs.
type Application struct {
	// Command may use the variables that it is started with, such as
	// $MEGABLOCK_LISTEN, in its arguments.
	Command []string `toml:"command,omitempty"`
	// Address is unix:PATH, or tls:HOST:PORT for another machine.
	//
	// Such an application outlives a restart of the node, and may have its own machine. By default the node
	// runs it, so that one command starts a validator. Set this if you want either. No gain was measured: with
	// the applications on other machines the p99 was 452 ms against 430 (docs/performance.md). See
	// journal/decisions/processes.md.
	Address string `toml:"address,omitempty"`
	// Key is the public key with which a tls: application proves who it is.
	Key format.Address `toml:"key,omitzero"`
}

// Default returns the configuration of a new home.
func Default() Config {
	return Config{
		Data:    "data",
		Log:     Log{Level: slog.LevelInfo, Format: "text"},
		Mesh:    Mesh{Listen: fmt.Sprintf(":%d", MeshPort)},
		API:     API{Listen: fmt.Sprintf("127.0.0.1:%d", APIPort)},
		Admin:   Admin{Listen: fmt.Sprintf("127.0.0.1:%d", AdminPort)},
		History: History{Reads: genesis.Duration{Duration: 10 * time.Minute}, Retention: Retention{Bytes: 50 << 30}, Snapshots: true},
		Signer:  Signer{Record: "signer"},
	}
}

// Load reads and checks a configuration file.
func Load(path string) (Config, error) {
	text, err := usertext.ReadFile(path)
	if err != nil {
		return Config{}, err
	}
	// The defaults serve anyone, so a file that has lost its content must not pass for them.
	if len(bytes.Trim(text, " \t\r\n\x00")) == 0 {
		return Config{}, fmt.Errorf("%s is empty: restore it, or copy one from a new home and edit that", path)
	}
	c, err := Parse(text)
	if err == nil {
		err = checkStated(text)
	}
	if err != nil {
		return Config{}, fmt.Errorf("%s: %w", path, err)
	}
	return c, nil
}

// checkStated demands the keys whose defaults could do lasting harm if the file has lost its end:
// one would prune history, and the other could revive an old record of signatures.
func checkStated(text []byte) error {
	var stated struct {
		History struct{ Retention *string }
		Signer  struct{ Record *string }
	}
	if err := toml.Unmarshal(text, &stated); err != nil {
		return err
	}
	const advice = "is not set, so the file may have lost its end: restore the file, or set that key"
	switch {
	case stated.History.Retention == nil:
		return errors.New("history.retention " + advice)
	case stated.Signer.Record == nil:
		return errors.New("signer.record " + advice)
	}
	return nil
}

// Parse decodes and checks a configuration. Absent keys keep their defaults.
func Parse(text []byte) (Config, error) {
	c := Default()
	err := toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().Decode(&c)
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		first := unknown.Errors[0]
		line, _ := first.Position()
		return Config{}, fmt.Errorf("line %d: unknown key %q: correct or remove it", line, strings.Join(first.Key(), "."))
	}
	if malformed, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, _ := malformed.Position()
		return Config{}, fmt.Errorf("line %d: %w", line, err)
	}
	if err != nil {
		return Config{}, err
	}
	var keys map[string]any
	if err := toml.Unmarshal(text, &keys); err != nil {
		return Config{}, err
	}
	return c, errors.Join(checkOnce("", keys), c.Check())
}

// checkOnce refuses keys that differ only in case, since the decoder takes them for one and keeps the last.
func checkOnce(prefix string, table map[string]any) error {
	ofNames := slices.Contains([]string{"applications.", "api.members.", "api.shared.", "mesh.dial."}, strings.ToLower(prefix))
	spelt := map[string]string{}
	for _, key := range slices.Sorted(maps.Keys(table)) {
		if other, taken := spelt[strings.ToLower(key)]; taken && !ofNames {
			return fmt.Errorf("%s is given twice, also as %s: remove one", prefix+key, other)
		}
		spelt[strings.ToLower(key)] = key
		inner, _ := table[key].(map[string]any)
		if err := checkOnce(prefix+key+".", inner); err != nil {
			return err
		}
	}
	return nil
}

// Save checks the configuration and writes it, with a comment on each key.
func (c Config) Save(path string) error {
	if err := c.Check(); err != nil {
		return err
	}
	text, err := toml.Marshal(c)
	if err != nil {
		return err
	}
	return wholefile.Write(path, text, 0o644)
}

// Check reports all that is wrong with the settings.
func (c Config) Check() error {
	problems := []error{
		checkAddress("mesh.listen", c.Mesh.Listen),
		checkAddress("api.listen", c.API.Listen),
		c.API.checkMembers(),
		c.Signer.check(),
		checkPath("data", c.Data),
		checkPath("signer.record", c.Signer.Record),
		checkPath("signer.listen", strings.TrimPrefix(c.Signer.Listen, "unix://")),
		checkPath("api.tls_certificate", c.API.TLSCertificate),
		checkPath("api.tls_key", c.API.TLSKey),
	}
	require := func(ok bool, problem string) {
		if !ok {
			problems = append(problems, errors.New(problem))
		}
	}
	require(c.Data != "", "data must name a directory")
	require(c.Capacity == 0 || c.Capacity >= minCapacity && c.Capacity <= maxCapacity,
		fmt.Sprintf("capacity must be 0, or from %d to %d", minCapacity, maxCapacity))
	require(slices.Contains([]string{"", "avx2", "off"}, c.VectorSignatures), "vector_signatures must be empty, 'avx2' or 'off'")
	require(!c.API.ServeAnyone || len(c.API.Members) == 0, "api.serve_anyone contradicts api.members: remove one of them")
	require(c.History.Reads.Duration > 0, "history.reads must be a time such as 10m")
	require(len(c.OnlyApplications) == 0 || !c.History.Archive, "an archive runs every application: remove only_applications, or history.archive")
	require(c.Signer.Record != "", "signer.record must name a directory")
	require(c.Log.Format == "text" || c.Log.Format == "json", "log.format must be text or json")
	require((c.API.TLSCertificate == "") == (c.API.TLSKey == ""), "set both api.tls_certificate and api.tls_key, or neither")
	require(c.Admin.Listen == "" || isLoopback(c.Admin.Listen),
		"admin.listen must be a loopback address such as 127.0.0.1:26660: reach it from elsewhere through a proxy or a tunnel")
	for _, origin := range c.API.Origins {
		require(origin == "*" || isOrigin(origin), fmt.Sprintf("api.origins has %q, which no browser "+
			"sends: write a scheme, a host and any port but the scheme's own, with no path or last slash, as in 'https://office.example'", origin))
	}
	for _, name := range slices.Sorted(maps.Keys(c.Mesh.Dial)) {
		problems = append(problems, checkAddress("mesh.dial."+name, c.Mesh.Dial[name]))
	}
	for _, name := range slices.Sorted(maps.Keys(c.Applications)) {
		if err := c.Applications[name].check(); err != nil {
			problems = append(problems, fmt.Errorf("applications.%s: %w", name, err))
		}
	}
	return errors.Join(problems...)
}

func (a Application) check() error {
	scheme, rest, _ := strings.Cut(a.Address, ":")
	switch {
	case (len(a.Command) == 0) == (a.Address == ""):
		return errors.New("set either command or address")
	case (scheme == "tls") != (a.Key != format.Address{}):
		return errors.New("a tls: address needs a key, and nothing else takes one")
	case scheme == "tls":
		return checkAddress("address", rest)
	case a.Address != "" && (scheme != "unix" || rest == ""):
		return errors.New("address must be unix:PATH or tls:HOST:PORT")
	case len(a.Command) > 0 && strings.HasPrefix(a.Command[0], "~"):
		return checkPath("command", a.Command[0])
	}
	return checkPath("address", rest)
}

func checkPath(key, path string) error {
	if err := usertext.CheckPath(path); err != nil {
		return fmt.Errorf("%s: %w", key, err)
	}
	return nil
}

func checkAddress(key, address string) error {
	if err := usertext.CheckHostPort(address); err != nil {
		return fmt.Errorf("%s %w", key, err)
	}
	return nil
}

var originPattern = regexp.MustCompile(`^(https?)://(\[[0-9a-f:]+\]|[0-9a-z*._-]+)(?::([1-9][0-9]*|\*))?$`)

// isOrigin reports whether a browser could send text as its origin, with something in place of at most one *.
func isOrigin(text string) bool {
	parts := originPattern.FindStringSubmatch(strings.ToLower(text))
	return parts != nil && strings.Count(text, "*") < 2 && parts[3] != map[string]string{"http": "80", "https": "443"}[parts[1]]
}

func isLoopback(address string) bool {
	parsed, err := netip.ParseAddrPort(address)
	return err == nil && parsed.Addr().IsLoopback()
}
