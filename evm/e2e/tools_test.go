package e2e

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/evm/internal/evmtest"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/keyfile"
	"tidewater.example/megablock/internal/base/knownbug"
)

var hardhatsFirst = common.HexToAddress("0xf39Fd6e51aad88F6F4ce6aB8827279cffFb92266")

// TestEthereumsToolsAndBundlesAcrossInstances runs tools.mjs. The council installs one of the instances, and no node is told of a command.
func TestEthereumsToolsAndBundlesAcrossInstances(t *testing.T) {
	artifacts, admin := evmtest.Artifacts(t), hardhatsFirst
	if _, err := os.Stat("../../clients/typescript/dist"); err != nil {
		t.Skip("run npm ci and npm run build in clients/typescript")
	}
	n := start(t, 2, append(BuiltIn("ledger", "exchange", "lending", "oracle"), instance("bankA", admin))...)
	install := func(config string) string { return fmt.Sprint("install bankB 1 bundles ", strconv.Quote(config)) }
	RunFailing(t, "it needs an admin", "amend", "--home", string(n.Nodes[0].Home), "--motion", "1", install(`{"program":"evm"}`))
	n.Amend(install(fmt.Sprintf(`{"program":"evm","admin":%q}`, admin)))
	n.AwaitCharter(func(c *genesis.Charter) bool { return c.Part("bankB") >= 0 })

	home := n.ClientHome()
	Check(t, keyfile.Save(filepath.Join(home, "keys/accounts/alice.key"), Alice))
	node := exec.CommandContext(Patient(t), "node", "tools.mjs")
	node.Env = append(node.Environ(), "MEGABLOCK="+Megablock(), "MEGABLOCK_HOME="+home, "ARTIFACTS="+artifacts,
		"A="+startGateway(n, "bankA").url, "A2="+startGateway(n, "bankA").url, "B="+startGateway(n, "bankB").url)
	if output, err := node.CombinedOutput(); err != nil {
		t.Errorf("%v\n%s", err, output)
	}
}

func TestEthersCatchesADropThatComesWhileItWaits(t *testing.T) {
	evmtest.Artifacts(t)
	n := start(t, 1, instance("bankA", hardhatsFirst))
	bug, node := knownbug.Expect(t, "a drop ends an ethers program"), exec.CommandContext(Patient(t), "node", "dropped.mjs")
	node.Env = append(node.Environ(), "A="+startGateway(n, "bankA").url)
	if output, err := node.CombinedOutput(); err != nil && bytes.Contains(output, []byte("has dropped the transaction")) {
		bug.Errorf("%v", err)
	} else if err != nil {
		t.Errorf("%v\n%s", err, output)
	}
}

func TestAnInstanceKeepsTheApplicationProtocol(t *testing.T) {
	TakeSlot(t)
	config, w := filepath.Join(t.TempDir(), "config.json"), evmtest.NewWallet("a", chains["bankA"])
	Check(t, os.WriteFile(config, instance("bankA", w.Address).Config, 0o600))
	create := format.Bytes(w.Sign(nil, 200_000, common.FromHex("602a600055"))) // stores 42
	conform := []string{"conform", "--name", "bankA", "--config", config, "--key", "head"}
	Run(t, append(conform, "--call", "send "+create.String(), "--call", "call 0x 0x6007600055", "--call", "tick", "--", program())...)
	Run(t, append(conform, "--purse", "100 USD", "--call", "deposit @alice USD 60", "--call", "withdraw USD 10", "--", program())...)
}
