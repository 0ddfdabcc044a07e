package manual

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/internal/node/config"
	"tidewater.example/megablock/internal/node/testnet"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

// A handbook hands out the shell blocks of operations.md, and fails its test if
// one is never asked for.
type handbook struct {
	t           *testing.T
	all, unused []snippet
}

func openHandbook(t *testing.T) *handbook {
	h := &handbook{t: t, all: snippets(t, "../../docs/run/operations.md")}
	for _, s := range h.all {
		if s.language == "toml" {
			_, err := config.Parse([]byte(s.text))
			Check(t, err)
		} else {
			h.unused = append(h.unused, s)
		}
	}
	t.Cleanup(func() {
		if len(h.unused) > 0 && !t.Failed() {
			t.Errorf("no test runs these parts of operations.md: %q", h.unused)
		}
	})
	return h
}

func (h *handbook) block(with string) string {
	h.t.Helper()
	i := slices.IndexFunc(h.all, func(s snippet) bool { return strings.Contains(s.text, with) })
	if i < 0 {
		h.t.Fatalf("operations.md has no block with %q", with)
	}
	h.unused = slices.DeleteFunc(h.unused, func(s snippet) bool { return s == h.all[i] })
	return h.all[i].text
}

// A machine stands in for one of the handbook's: a home, and a systemd that only
// runs the unit's command.
type machine struct {
	t         *testing.T
	dir, home string
	service   *Process
}

func (m *machine) run(block string) (output string) {
	m.t.Helper()
	block, stops := strings.CutPrefix(block, "sudo systemctl stop megablock\n")
	if stops {
		m.service.Stop()
	}
	scripts := regexp.MustCompile(`sudo systemctl (start|restart|enable --now) megablock\n`).Split(block, -1)
	for i, script := range scripts {
		if i > 0 {
			m.start()
		}
		output += shell(m.t, m.dir, fmt.Sprintf("export MEGABLOCK_HOME=%q\n%s", m.home, script))
	}
	return output
}

func (m *machine) start() {
	if m.service != nil {
		m.service.Stop()
	}
	command := regexp.MustCompile(`(?m)^ExecStart=\S+ (.*)$`).FindStringSubmatch(ReadFile(m.t, "../../deploy/megablock.service"))[1]
	m.service = Spawn(m.t, filepath.Join(m.home, "node.log"), nil, strings.Fields(strings.ReplaceAll(command, "/var/lib/megablock", m.home))...)
}

// together runs a block on several machines, and leaves its waiting to the end.
func together(machines []*machine, block string) {
	before, wait, _ := strings.Cut(block, "megablock status")
	for _, m := range machines {
		m.run(before)
	}
	for _, m := range machines {
		WantText(m.t, m.run("megablock status"+wait), "tidewater", "live")
	}
}

func TestTheOperatorsHandbook(t *testing.T) {
	Need(t, "bash", "jq", "tar")
	TakeSlot(t)
	h, dir := openHandbook(t), t.TempDir()
	t.Cleanup(func() { InspectLogs(t, dir) })
	newMachine := func(name string) *machine { return &machine{t: t, dir: dir, home: filepath.Join(dir, name)} }
	install := h.block("useradd")
	t.Run("install", func(t *testing.T) { installUnderARoot(t, install) })

	specs, err := testnet.LocalNodes(1, 1, 1, 1)
	Check(t, err)
	var machines []*machine
	for i, name := range []string{"north", "south", "east", "west"} {
		m := newMachine(name)
		m.run(strings.NewReplacer("north.example:26656", specs[i].Mesh, "north.example:26657", specs[i].API, "north", name,
			"\n", " --admin "+specs[i].Admin+"\n").Replace(h.block("init --name")))
		Check(t, os.Rename(filepath.Join(m.home, "validator.json"), m.home+".json"))
		m.run(fmt.Sprintf(`printf '[applications.tips]\ncommand = [%q]\n' >>"$MEGABLOCK_HOME/config.toml"`, Self(t)))
		machines = append(machines, m)
	}
	treasury := newMachine("treasury")
	assemble := strings.Replace(h.block("megablock genesis"), "--network", fmt.Sprint("--application tips --block-interval ", BlockInterval, " --network"), 1)
	WantText(t, treasury.run(assemble), "Wrote genesis")
	together(machines, h.block("cp genesis/"))
	pay := fmt.Sprintf("megablock tx --timeout %v --from treasurer ledger burn USD 1, tips add 1", Patience)
	treasury.run(`cp genesis/* "$MEGABLOCK_HOME"; ` + pay)

	WantText(t, newMachine("follower").run(h.block("--follow")), "mesh.followers")
	WantText(t, treasury.run(h.block("megablock testnet")), "d.example")

	t.Log("a machine is lost, and replaced from its backup")
	lost := machines[0]
	keys, volume := filepath.Join(lost.home, "keys"), filepath.Join(t.TempDir(), "keys")
	Check(t, errors.Join(os.Rename(keys, volume), os.Symlink(volume, keys)))          // as if they lay on another volume
	Check(t, os.WriteFile(filepath.Join(lost.home, "MOUNT"), []byte("/data"), 0o600)) // which keeps an archive from starting without its disk
	lost.run(h.block("tar -c"))
	lost.service.Stop()
	Check(t, errors.Join(os.RemoveAll(lost.home), os.RemoveAll(volume), os.Mkdir(lost.home, 0o700)))
	lost.run(h.block("tar -x"))
	WantText(t, ReadFile(t, filepath.Join(lost.home, "MOUNT")), "/data")

	t.Log("two of the four lose their signers' records")
	for _, m := range machines[:2] {
		m.service.Stop()
		Check(t, os.RemoveAll(filepath.Join(m.home, "signer")))
	}
	recovery := strings.Replace(h.block("recover-signer"), "megablock recover-signer", `basename "$MEGABLOCK_HOME" | megablock recover-signer`, 1)
	together(machines[:2], recovery)

	t.Log("the network upgrades, and one validator reaches the halt height only after the rest have gone on")
	late, rest := machines[0], machines[1:]
	late.service.Stop()
	rest[0].service.Stop() // without a quorum the height cannot pass meanwhile, and only the status tells it
	status, err := Ask(RawClient(specs[2].API).GetStatus, &apiv1.GetStatusRequest{})
	Check(t, err)
	height := status.NetworkHeight
	rest[1].service.Stop()
	rest[2].service.Stop()
	halt := strings.Replace(h.block("= 500000"), "500000", fmt.Sprint(height+10), 1)
	for _, group := range [][]*machine{rest, {late}} {
		for _, m := range group {
			m.run(halt)
			m.service.Doomed.Store(true)
		}
		for _, m := range group {
			WantText(t, m.service.AwaitExit(t), "exit status 0")
		}
		together(group, h.block("halt_height = 0"))
	}
	treasury.run(pay)
}

// installUnderARoot installs the service in a directory that stands for /.
func installUnderARoot(t *testing.T, block string) {
	Need(t, "useradd", "systemctl", "systemd-analyze")
	if os.Geteuid() != 0 {
		t.Skip("only root can add a user")
	}
	root := t.TempDir()
	shell(t, root, "mkdir -p etc/systemd/system usr/local/bin var/lib && touch etc/passwd etc/group")
	shell(t, "../..", strings.NewReplacer(
		"sudo useradd", "useradd --prefix "+root, "sudo systemctl", "systemctl --root "+root, "sudo ", "",
		" /usr/", " "+root+"/usr/", " /etc/", " "+root+"/etc/",
	).Replace(block))
	// systemd-analyze exits with 0 after it has warned of an unknown key.
	if warnings := shell(t, root, `test -d var/lib/megablock
		sed "s|^ExecStart=|&$PWD/usr/local/bin/|" etc/systemd/system/megablock.service >megablock.service
		systemd-analyze verify ./megablock.service`); strings.Contains(warnings, "megablock") {
		t.Error(warnings)
	}
	shell(t, root, "systemd-analyze security --offline=true --threshold=29 ./megablock.service") // an exposure under 3
}
