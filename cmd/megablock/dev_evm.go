package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"time"

	"tidewater.example/megablock/client/evm"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/keyfile"
	"tidewater.example/megablock/internal/base/wait"
	"tidewater.example/megablock/internal/node/config"
	"tidewater.example/megablock/internal/node/supervise"
	"tidewater.example/megablock/internal/node/testnet"
)

// Hardhat and Foundry publish this phrase for tests. devEthereumAccounts are its first accounts, and the first is the instances' admin.
const devMnemonic = "test test test test test test test test test test test junk"

var devEthereumAccounts = []string{
	"0xf39Fd6e51aad88F6F4ce6aB8827279cffFb92266", "0x70997970C51812dc3A010C7d01b50e0d17dc79C8", "0x3C44CdDdB6a900fa2b585dd299e03d12FA4293BC",
}

// maxDevInstances has a letter for each name.
const maxDevInstances = 26

// An instanceView is an EVM instance of dev, with its gateway.
type instanceView struct {
	Name    string `json:"name"`
	URL     string `json:"url"`
	ChainID uint64 `json:"chain_id"`
}

// devEVM is what dev runs of Solidity. It has no instances if there is no program for them.
type devEVM struct {
	program   string
	instances []instanceView
}

// prepareEVM finds the program, and a port for each gateway.
func (c *cli) prepareEVM(ctx context.Context, count int) (d devEVM, err error) {
	if count < 0 || count > maxDevInstances {
		return d, fmt.Errorf("--evm must be 0 to %d", maxDevInstances)
	}
	if count == 0 {
		return d, nil
	}
	if d.program, err = c.findEVMProgram(ctx); err != nil {
		c.warn("there will be no EVM instances: %v", err)
		return devEVM{}, ctx.Err()
	}
	addresses, err := testnet.FreeAddresses(count)
	for i, address := range addresses {
		d.instances = append(d.instances, instanceView{Name: fmt.Sprintf("bank%c", 'A'+i), URL: "http://" + address})
	}
	return d, err
}

// findEVMProgram returns the one beside this program, as a package has it. Otherwise it builds one in the checkout that this was built from.
func (c *cli) findEVMProgram(ctx context.Context) (string, error) {
	self, err := os.Executable()
	if _, missing := os.Stat(evmProgramBeside(self)); err != nil || missing == nil {
		return evmProgramBeside(self), err
	}
	_, source, _, _ := runtime.Caller(0)
	checkout := filepath.Join(filepath.Dir(source), "../..")
	if _, err := os.Stat(filepath.Join(checkout, "evm/go.mod")); err != nil || !filepath.IsAbs(checkout) {
		return "", fmt.Errorf("%s is not beside %s", evmProgram, self)
	}
	program := filepath.Join(checkout, "bin", evmProgram)
	slow := time.AfterFunc(3*time.Second, func() {
		c.note("Building %s, which takes a few minutes the first time. --evm 0 does without it.", program)
	})
	defer slow.Stop()
	build := exec.CommandContext(ctx, "go", "build", "-buildvcs=false", "-o", program, "./cmd/"+evmProgram)
	build.Dir, build.Env = filepath.Join(checkout, "evm"), append(os.Environ(), "CGO_ENABLED=0")
	if output, err := build.CombinedOutput(); err != nil {
		return "", fmt.Errorf("build %s: %w\n%s", evmProgram, err, output)
	}
	return program, nil
}

// sections returns the instances' parts of the genesis, and adds their commands.
func (d devEVM) sections(commands map[string]config.Application) (sections []genesis.Application, err error) {
	balances := map[string]uint64{}
	for _, account := range devEthereumAccounts {
		balances[account] = 10_000
	}
	settings, err := json.Marshal(map[string]any{"program": evm.Program, "admin": devEthereumAccounts[0], "balances": balances})
	for _, instance := range d.instances {
		if _, taken := commands[instance.Name]; taken {
			return nil, fmt.Errorf("%s is the name of an EVM instance: choose another, or give --evm 0", instance.Name)
		}
		sections = append(sections, genesis.Application{Name: instance.Name, Config: settings})
		commands[instance.Name] = config.Application{Command: []string{d.program}}
	}
	return sections, err
}

func gatewayDir(home config.Home, instance string) string {
	return home.Path(filepath.Join("gateways", instance))
}

// writeKeys makes the keys that the gateways would, so that dev knows them for its own.
func (d devEVM) writeKeys(home config.Home) (err error) {
	for _, instance := range d.instances {
		err = errors.Join(err, keyfile.Save(filepath.Join(gatewayDir(home, instance.Name), "payer.key"), testnet.Key("", "gateway")))
	}
	return err
}

func (d devEVM) gateway(home config.Home, instance instanceView) supervise.Process {
	return supervise.Process{
		Name: "the gateway of " + instance.Name,
		Command: []string{
			d.program, "gateway", "--home", string(home), "--instance", instance.Name,
			"--listen", strings.TrimPrefix(instance.URL, "http://"), "--origins", "http://localhost:*,http://127.0.0.1:*",
		},
		Log: filepath.Join(gatewayDir(home, instance.Name), "gateway.log"),
	}
}

// awaitGateways learns the chain IDs, and writes evm.json for scripts.
func (d devEVM) awaitGateways(ctx context.Context, home config.Home) error {
	ctx, cancel := context.WithTimeoutCause(ctx, devStartTimeout, errors.New("a gateway did not start: run dev with --dir to keep the logs"))
	defer cancel()
	byName := map[string]instanceView{}
	for i := range d.instances {
		for d.instances[i].askChainID(ctx) != nil {
			if !wait.Sleep(ctx, 50*time.Millisecond) {
				return context.Cause(ctx)
			}
		}
		byName[d.instances[i].Name] = d.instances[i]
	}
	text, err := json.MarshalIndent(byName, "", "  ")
	return errors.Join(err, os.WriteFile(home.Path("evm.json"), text, 0o644))
}

func (v *instanceView) askChainID(ctx context.Context) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, v.URL, strings.NewReader(`{"jsonrpc":"2.0","id":1,"method":"net_version"}`))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	var answer struct {
		Result uint64 `json:"result,string"`
	}
	err = json.NewDecoder(response.Body).Decode(&answer)
	v.ChainID = answer.Result
	return err
}

func writeInstances(w io.Writer, instances []instanceView) {
	if len(instances) == 0 {
		return
	}
	fmt.Fprintln(w, "\nEVM\tJSON-RPC\tchain ID")
	for _, instance := range instances {
		fmt.Fprintf(w, "%s\t%s\t%d\n", instance.Name, instance.URL, instance.ChainID)
	}
	fmt.Fprintf(w, "\nTheir funded keys are the first %d of the phrase: %s\n", len(devEthereumAccounts), devMnemonic)
}
