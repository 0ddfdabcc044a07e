package disk

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"tidewater.example/megablock/apps"
	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/node/config"
	"tidewater.example/megablock/internal/node/supervise"
	"tidewater.example/megablock/internal/node/testnet"
)

const accountCount = 20_000 // so that a state exceeds a MiB

func saveAccounts(home config.Home) genesis.Accounts {
	accounts := make([]format.Address, accountCount)
	for i := range accounts {
		binary.BigEndian.PutUint64(accounts[i][:], uint64(i))
	}
	accounts[0] = format.AddressOf(Alice)
	return must.Get(genesis.SaveAccounts(home.Path(testnet.AccountsFile), accounts))
}

func isUnused(a genesis.Application) bool { return a.Name != "ledger" && a.Name != "exchange" }

// A patient is a validator whose data lies on a disk that can lose power.
type patient struct {
	*Node
	backup    string
	losePower func(stop func())
}

func admit(v *Node) patient {
	root, losePower := mountFragile(v.T)
	Check(v.T, os.Mkdir(filepath.Join(root, "disk", "data"), 0o700))
	v.Configure(func(c *config.Config) { c.Data = filepath.Join(root, "disk", "data") })
	v.T.Cleanup(func() {
		if log, _ := os.ReadFile(v.Home.LogFile("ledger")); v.T.Failed() {
			v.T.Logf("background: %s's ledger ends:\n%s", v.Name, log[max(len(log)-1000, 0):])
		}
	})
	return patient{v, filepath.Join(root, "backup"), losePower}
}

func (p patient) data() config.Data { return p.Home.Data(must.Get(config.Load(p.Home.ConfigFile()))) }

// killApplications ends them at once. They would otherwise save their states when they find the node gone.
func (p patient) killApplications() {
	for _, app := range p.Genesis.Applications {
		if pid, _ := supervise.ReadPID(p.Home.ApplicationPIDFile(app.Name)); pid != 0 {
			process, _ := os.FindProcess(pid) // a handle, since the file may outlive the process
			if environment, _ := os.ReadFile(filepath.Join("/proc", strconv.Itoa(pid), "environ")); strings.Contains(string(environment), string(p.data())) {
				_ = process.Kill()
			}
		}
	}
}

func (p patient) crash() {
	if !p.Process.Ended() {
		Signal(syscall.SIGSTOP, p.Node)
		p.killApplications()
		Kill(p.Node)
	}
}

// blackOut first freezes the node, which must not live to see its disk fail. A thread that waits for the disk stops when that ends.
func (p patient) blackOut() {
	Signal(syscall.SIGSTOP, p.Node)
	threads := fmt.Sprintf("/proc/%d/task/*/stat", AwaitPID(p.T, p.Process.PIDFile))
	Await(p.T, "the node to freeze", func() bool {
		var states []byte
		for _, thread := range must.Get(filepath.Glob(threads)) {
			stat, _ := os.ReadFile(thread)
			states = append(states, stat...)
		}
		return bytes.Contains(states, []byte(") T ")) && !bytes.Contains(states, []byte(") R ")) && !bytes.Contains(states, []byte(") S "))
	})
	p.losePower(p.crash)
	Reboot(p.Node)
}

func (p patient) erase(dir string) {
	p.crash()
	Await(p.T, "its files to go", func() bool { return os.RemoveAll(dir) == nil })
}

// rollBack restores the backup, and syncs it. A power loss would otherwise take what no application has yet opened.
func (p patient) rollBack() {
	p.erase(string(p.data()))
	Check(p.T, exec.Command("sh", "-ec", `cp -a "$0" "$1"; sync -f "$1"`, p.backup, string(p.data())).Run())
}

// startUntil starts the node, and returns a moment after it has logged some words. Not every return logs them all.
func (p patient) startUntil(words string) (logged bool) {
	log := p.Home.Path("node.log")
	before := len(ReadFile(p.T, log))
	Start(p.Node)
	for deadline := time.Now().Add(10 * time.Second); time.Now().Before(deadline); time.Sleep(2 * time.Millisecond) {
		news := ReadFile(p.T, log)[before:]
		if logged = strings.Contains(news, words); logged || strings.Contains(news, "the backfill has ended") {
			break
		}
	}
	time.Sleep(OneOf(0, time.Duration(Dice.IntN(30)), time.Duration(Dice.IntN(600))) * time.Millisecond)
	return logged
}

// Each validator in turn comes back with an old or an empty disk, and fails again and again on its way. So in the end
// the first receipts exist only as copies that were fetched. To search for new failures, add -rounds 10 -extreme-seed 0.
//
//gate:race never
func TestNoReceiptIsLostByFaultsDuringAReturn(t *testing.T) {
	const missed = 600 // A replay is reckoned at 2 ms a height, so these are worth a leap.
	n := NewNetworkOf(t, slices.DeleteFunc(apps.Genesis(accountCount), isUnused), 1, 1, 1, 1)
	n.SetPace(200)
	var patients []patient
	for i, v := range n.Nodes {
		n.EditGenesis(func(g *genesis.Genesis) { g.Accounts = saveAccounts(v.Home) })
		v.Configure(func(c *config.Config) { c.StateMemory = uint32(i / 2) })
		patients = append(patients, admit(v))
	}
	t.Logf("seed %d", ChosenSeed())
	Start(n.Nodes...)
	AwaitReady(n.Nodes...)
	b := &Books{Network: n}
	stop := b.KeepPaying()
	for _, p := range patients {
		b.AwaitMore(20)
		StopCleanly(p.Node)
		Check(t, exec.Command("cp", "-a", string(p.data()), p.backup).Run())
		Start(p.Node)
		AwaitReady(p.Node)
	}
	n.Nodes[0].AwaitHeight(n.Highest() + missed)

	for turn := range len(patients) * *FaultRounds {
		p := patients[turn%len(patients)]
		w := newWitness(b, p.Node)
		stopAsking := w.keepAsking()
		moments := []string{"restoring the node's state", "restored the node's state", "has leapt", "fetching the history that this node skipped"}
		if (turn+turn/len(patients))%2 == 0 {
			p.rollBack()
		} else {
			p.erase(string(p.data()))
			moments[2] = OneOf("restoring an application", "restored an application")
		}
		awaitReaders := w.follow(n.Highest() - missed)
		for _, moment := range moments[Dice.IntN(3):] {
			fault := OneOf("crash", "crash", "power loss", "power loss", "power loss", "loss of the ledger's state", "loss of history")
			t.Logf("%s: %s after %q, which came: %t", p.Name, fault, moment, p.startUntil(moment))
			switch fault {
			case "crash":
				p.crash()
			case "power loss":
				p.blackOut()
			case "loss of the ledger's state":
				p.erase(p.data().Application("ledger"))
			default:
				p.erase(p.data().History())
			}
		}
		Start(p.Node)
		w.awaitWhole()
		awaitReaders()
		if stopAsking(); t.Failed() {
			return
		}
	}
	stop()
	for _, p := range patients {
		p.blackOut()
	}
	Start(n.Nodes...)
	b.Pay(n.Client)
	for _, v := range n.Nodes {
		newWitness(b, v).awaitWhole()
	}
	b.CheckNewest(n.Nodes...)
}
