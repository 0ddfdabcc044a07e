package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"syscall"

	"github.com/spf13/cobra"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/app/conform"
	"tidewater.example/megablock/internal/app/protocol"
	"tidewater.example/megablock/internal/base/usertext"
	"tidewater.example/megablock/internal/node"
	"tidewater.example/megablock/internal/node/config"
	"tidewater.example/megablock/internal/node/supervise"
	"tidewater.example/megablock/internal/node/testnet"
)

// conformVariable tells a copy that it is being checked, so that an adapter hides none of its application's faults.
//
// Only conform should set it: see [abci.Config.Strict].
const conformVariable = "MEGABLOCK_CONFORM"

type conformFlags struct {
	name, key, configFile string
	calls, coins          []string
	singlesOnly           bool
}

func (c *cli) conformCommand() *cobra.Command {
	var f conformFlags
	cmd := &cobra.Command{
		Use:   "conform --name NAME --call CALL... [--purse COINS]... [--key KEY] -- COMMAND [ARGUMENT...]",
		Short: "Check that a program keeps the application protocol",
		Long: `It runs copies of COMMAND as a node would, on a genesis like that of dev, gives them the sample calls from @alice
along different paths, kills them, and compares what must be equal. Calls and the key are written as for
'megablock tx', without the application's name. docs/reference/application-protocol.md lists the checks.`,
		Example: `  megablock conform --name ledger --call 'transfer @bob USD 5' --key 'account @bob' -- megablock app ledger`,
		Args:    cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, command []string) error {
			dir, err := os.MkdirTemp("", "megablock-conform-")
			if err != nil {
				return err
			}
			subject, err := f.subject(cmd.Context(), config.Home(dir), command)
			if err != nil {
				return errors.Join(err, os.RemoveAll(dir))
			}
			failed := 0
			conform.Run(cmd.Context(), subject, func(finding conform.Finding) {
				if err = errors.Join(err, c.show(findingView{finding})); finding.Verdict == conform.Failed {
					failed++
				}
			})
			if hash := schemaOf(cmd.Context(), subject); failed == 0 && hash != (format.Hash{}) {
				err = errors.Join(err, c.show(findingView{conform.Finding{Check: "schema", Verdict: conform.Passed, Detail: "0x" + hash.String()}}))
			}
			if failed > 0 {
				return fmt.Errorf("failed checks: %d. The copies' data and output are in %s", failed, dir)
			}
			return errors.Join(err, os.RemoveAll(dir))
		},
	}
	flags := cmd.Flags()
	flags.SetInterspersed(false)
	flags.StringVar(&f.name, "name", "", "the application's name")
	flags.StringArrayVar(&f.calls, "call", nil, "a sample single; together they must change the state")
	flags.StringArrayVar(&f.coins, "purse", nil, "`coins` such as '100 USD': each call is then a bundle's leg, and finds them in the purse")
	flags.StringVar(&f.key, "key", "", "a key whose value the calls change")
	flags.StringVar(&f.configFile, "config", "", "a `file` of JSON, for its config in the genesis")
	// Off by default, as [genesis.Application.SinglesOnly] is, which says when to turn it on.
	flags.BoolVar(&f.singlesOnly, "singles-only", false, "mark it singles_only in the genesis, as an ABCI application must be")
	_ = errors.Join(cmd.MarkFlagRequired("name"), cmd.MarkFlagRequired("call"))
	return cmd
}

type findingView struct{ conform.Finding }

func (v findingView) writeText(w io.Writer) {
	fmt.Fprintln(w, strings.TrimSpace(fmt.Sprintf("%-8s %-12s %s", v.Verdict, v.Check, v.Detail)))
}

// subject writes a genesis into home, and reads the samples.
func (f conformFlags) subject(ctx context.Context, home config.Home, command []string) (subject conform.Subject, err error) {
	app := genesis.Application{Name: f.name, SinglesOnly: f.singlesOnly}
	if f.configFile != "" {
		if app.Config, err = usertext.ReadFile(f.configFile); err != nil {
			return subject, err
		}
	}
	spec := testnet.Spec{Name: "dev", Nodes: []testnet.NodeSpec{nodeOn("127.0.0.1", 0, 1)}, Applications: []genesis.Application{app}}
	network, keys, err := layOut(spec, fundedNames...)
	if err != nil {
		return subject, err
	}
	if err := errors.Join(network.WriteGenesis(home), keys.save(home)); err != nil {
		return subject, err
	}
	known, err := loadAccounts(home)
	if err != nil {
		return subject, err
	}
	if command[0], err = findProgram(command[0]); err != nil {
		return subject, err
	}
	subject.Start = func(ctx context.Context, name string) (protocol.Application, func(), error) {
		return startCopy(ctx, home, config.Home(filepath.Join(string(home), name)), f.name, command)
	}
	spelling := withCalls(network.Genesis, f.name, func() bool { return schemaOf(ctx, subject) != format.Hash{} })
	read := func(text string) []byte {
		words, wordsErr := wordsFor(spelling, []string{f.name, text}, os.Stdin)
		leg, legErr := known.readLeg(words)
		err = errors.Join(err, wordsErr, legErr)
		return leg.Call
	}
	for _, call := range f.calls {
		subject.Calls = append(subject.Calls, read(call))
	}
	if f.key != "" {
		subject.Key = read(f.key)
	}
	if err != nil {
		return subject, err
	}
	if subject.Purse, err = readPurse(f.coins); err != nil {
		return subject, err
	}
	subject.Time, subject.Sender = network.Genesis.Time.UnixMilli(), format.AddressOf(keys[fundedNames[0]])
	return subject, nil
}

// schemaOf returns the hash of a program's schema, or zero if it has none. If it does not start, the checks will say why.
func schemaOf(ctx context.Context, subject conform.Subject) format.Hash {
	ctx, cancel := context.WithTimeout(ctx, conform.CheckTimeout)
	defer cancel()
	app, kill, err := subject.Start(ctx, "schema")
	if err != nil {
		return format.Hash{}
	}
	defer kill()
	info, _ := app.Info(ctx) // It is zero after an error.
	return info.Schema
}

// readPurse reads coins such as "100 USD".
func readPurse(coins []string) (purse format.Purse, _ error) {
	for _, coin := range coins {
		digits, asset, _ := strings.Cut(coin, " ")
		amount, err := strconv.ParseUint(digits, 10, 64)
		if err != nil || amount == 0 || purse.Amount(asset) != 0 || !purse.WithAmount(asset, amount).Valid() {
			return purse, fmt.Errorf("--purse %q: give an amount and an asset, such as '100 USD', and up to %d different assets", coin, format.MaxCoins)
		}
		purse = purse.WithAmount(asset, amount)
	}
	return purse, nil
}

// startCopy runs an application in a home of its own, with the genesis of another.
func startCopy(ctx context.Context, shared, home config.Home, name string, command []string) (protocol.Application, func(), error) {
	if err := os.MkdirAll(string(home), 0o700); err != nil {
		return nil, nil, err
	}
	endpoint, process, err := node.Command(home, config.Default(), shared.GenesisFile(), name, command)
	if err != nil {
		return nil, nil, err
	}
	process.Env = append(process.Env, conformVariable+"=true")
	client, err := protocol.Dial(endpoint)
	if err != nil {
		return nil, nil, err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	var running sync.WaitGroup
	running.Go(func() {
		if err := process.Run(ctx); err != nil {
			cancel(fmt.Errorf("%w: see %s", err, process.Log))
		}
	})
	kill := sync.OnceFunc(func() {
		if pid, err := supervise.ReadPID(process.PIDFile); err == nil {
			_ = syscall.Kill(pid, syscall.SIGKILL)
		}
		cancel(nil)
		running.Wait()
		client.Close()
		os.RemoveAll(filepath.Dir(strings.TrimPrefix(endpoint.Address, "unix:"))) // its own, and perhaps outside the home
	})
	if err := node.AwaitApplication(ctx, client); err != nil {
		kill()
		return nil, nil, err
	}
	return client, kill, nil
}
