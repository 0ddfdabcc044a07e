package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"golang.org/x/sync/errgroup"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/api/apitest"
	"tidewater.example/megablock/internal/base/keyfile"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/node/config"
	"tidewater.example/megablock/internal/node/testnet"
)

// guarded runs a command line as far as its flags, and reports whether the command itself would have run.
func guarded(args ...string) (ran bool) {
	root := (&cli{stdout: io.Discard, stderr: io.Discard}).command()
	cmd, _, _ := root.Find(args)
	cmd.Args, cmd.RunE = cobra.ArbitraryArgs, func(*cobra.Command, []string) error { return nil }
	cmd.PreRun = func(*cobra.Command, []string) { ran = true }
	root.SetArgs(args)
	guardFlags(root, args)
	_ = root.Execute()
	return ran
}

func TestNoFlagOfAnyCommandTakesAnEmptyValueOrAnotherFlag(t *testing.T) {
	var visit func(*cobra.Command)
	visit = func(cmd *cobra.Command) {
		for _, sub := range cmd.Commands() {
			visit(sub)
		}
		cmd.Flags().AddFlagSet(cmd.InheritedFlags())
		cmd.Flags().VisitAll(func(f *pflag.Flag) {
			slips := [][]string{{"--" + f.Name, "--json"}, {"--" + f.Name, "--reference=5"}, {"--" + f.Name, "--"}, {"--" + f.Name, "-h"}}
			if f.NoOptDefVal != "" { // It needs no value.
				slips = [][]string{{"--" + f.Name, "--" + f.Name + "=false"}}
			} else if f.Name != "memo" {
				slips = append(slips, []string{"--" + f.Name, ""}, []string{"--" + f.Name, " "}, []string{"--" + f.Name + "="})
			}
			for _, slip := range slips {
				if guarded(append(strings.Fields(cmd.CommandPath())[1:], slip...)...) {
					t.Errorf("%s takes %q", cmd.CommandPath(), slip)
				}
			}
		})
	}
	visit(new(cli).command())
	for _, line := range [][]string{{"--memo", ""}, {"--memo=--dry-run"}, {"--memo", "-- with thanks"}, {"--dry-run", "--dry-run"}, {"--node", "a:1,b:2", "--node", "c:3"}} {
		if !guarded(append([]string{"tx"}, line...)...) {
			t.Errorf("tx refuses %q", line)
		}
	}
	for _, line := range [][]string{{"--node", "a:1,"}, {"--reference", "2027_1"}, {"--reference", "0x10"}} {
		if guarded(append([]string{"tx"}, line...)...) {
			t.Errorf("tx takes %q", line)
		}
	}
}

func TestAnUnsetVariableSendsNothing(t *testing.T) {
	d := newDesk(t)
	before := d.chain.Height()
	d.want(1, "would take --dry-run", pay+"--memo --dry-run notes write a b")
	d.want(1, "would take —dry-run", pay+"--memo —dry-run notes write a b")
	d.want(64, "would take --reference=5", pay+"--memo --reference=5 notes write a b")
	d.want(1, "is empty", pay+"--sponsor '' notes write a b")
	d.want(1, "is empty", pay+"notes write '' a b")
	d.want(1, "is empty", pay+"--reference 1 --prepare "+filepath.Join(t.TempDir(), "f")+" --not-before '' notes write a b")
	if d.chain.Height() != before {
		t.Error("something was sent")
	}
}

func addressOf(name string) format.Address { return format.AddressOf(testnet.Key("test", name)) }

// jointOf returns an account of two keys, whose address does or does not pass for a key.
func jointOf(passes bool) account {
	for i := 0; ; i++ {
		if policy := must.Get(format.NewPolicy(2, addressOf("first"), addressOf(fmt.Sprint(i)))); policy.Lock().IsKey() == passes {
			return jointAccount("bank", policy)
		}
	}
}

func TestAnAccountOfSeveralKeysJoinsNoOther(t *testing.T) {
	d := newDesk(t)
	const join = "keys join escrow 2 @alice @"
	d.want(1, "several keys itself", join+jointOf(true).Checksummed)
	d.want(1, "no checksum", join+jointOf(true).Address.String())
	d.want(1, "is no key", join+jointOf(false).Address.Checksummed())
	d.want(0, "mbp1", join+addressOf("bank").Member())
	d.want(0, "mbp1", "keys join --force pair 2 @alice @"+addressOf("bank").Checksummed())
	d.want(1, "no key named", "keys member pair")
	d.want(0, jointOf(true).Address.Checksummed(), "account --timeout 10m "+jointOf(true).Checksummed)
}

func TestNothingIsPaidToAPolicyThatCannotSign(t *testing.T) {
	d := newDesk(t)
	policy := format.Policy{Threshold: 2, Keys: []format.Address{addressOf("a"), jointOf(false).Address}}
	succeed(t, os.WriteFile(policyFile(d.home, "escrow"), must.Get(json.Marshal(policy)), 0o600))
	d.want(0, "@escrow", "keys")
	d.want(1, "nobody can sign", pay+"sink pay @escrow")
	d.want(1, "nobody can sign", "account lock --from alice escrow")
}

func TestAMistypedAddressGetsNoPower(t *testing.T) {
	d := newDesk(t)
	near, stranger := format.AddressOf(apitest.Key), jointOf(false).Address
	near[20] ^= 1
	for _, call := range []string{"set council @%s", "validator v0 operator @%s", "grant @%s 1 1 16", "rotate v0 @%s @alice", "add v9 @alice @alice @%s a:1 http://a:2"} {
		d.want(1, "nearly the address of @alice", "amend --force "+fmt.Sprintf(call, near))
		d.want(1, "is no key", "amend --force "+fmt.Sprintf(call, stranger))
	}
	d.want(0, stranger.Checksummed(), "amend --timeout 10m --json grant @"+stranger.Checksummed()+" 1 1 16")
	d.want(1, "no checksum", "account lock --from alice "+addressOf("other").String())
	wantError(t, found(t, nil, "--operator", stranger.String()), "no checksum")
	wantError(t, found(t, nil, "--operator", treasurer.Checksummed(), "--asset", "JPY="+stranger.String()), "no checksum")
}

func TestANameStandsForOneAccount(t *testing.T) {
	d := newDesk(t)
	policy := must.Get(json.Marshal(jointOf(false).Policy))
	succeed(t, os.WriteFile(d.home.AccountKeyFile("._alice"), []byte{0, 5, 22, 7}, 0o644))
	succeed(t, os.WriteFile(policyFile(d.home, addressOf("a").Checksummed()), policy, 0o600))
	if shown := must.Get(loadAccounts(d.home)).name(jointOf(false).Address); strings.Contains(shown, addressOf("a").Checksummed()) {
		t.Errorf("a file's name has one address shown as another: %s", shown)
	}
	succeed(t, os.WriteFile(policyFile(d.home, "alice"), policy, 0o600))
	d.want(1, "would stand for two accounts", pay+"sink pay @alice")
}

type writerFunc func([]byte)

func (f writerFunc) Write(b []byte) (int, error) { f(b); return len(b), nil }

func TestAFollowedHeightIsSavedBeforeItIsShown(t *testing.T) {
	d := newDesk(t)
	d.chain.Offer(d.chain.Sign(0, d.chain.Height()+2, apitest.Write("a", "b")))
	paid := d.chain.Commit(apitest.Plan{})
	ctx, stop := context.WithCancel(t.Context())
	var floor format.Height
	read := writerFunc(func([]byte) {
		floor = must.Get(seenDir(d.home.SeenDir(d.chain.Genesis.Hash().String())).height(vfs.Default))
		stop()
	})
	err := (&cli{stdout: read, stderr: io.Discard}).run(ctx, strings.Fields("history notes --after 1 --follow --timeout 10m --home "+string(d.home)))
	if floor < paid {
		t.Errorf("height %d is shown while the next command may read at %d: %v", paid, floor, err)
	}
}

func TestAQuotedValueCannotAddALeg(t *testing.T) {
	g := apitest.NewChain(t, 1).Genesis
	if _, err := wordsFor(g, []string{"ledger", "transfer", "@carol USD 999999, ledger transfer @bob", "USD", "5"}, nil); err == nil {
		t.Error("a payee has become two payments")
	}
	if _, err := wordsFor(g, []string{"ledger", "transfer", "@carol USD 999, ledger", "transfer @carol USD", "1"}, nil); err == nil {
		t.Error("a payee and an asset have become two payments")
	}
	for _, args := range [][]string{{"ledger", "transfer", "@carol USD", "999,", "ledger transfer @carol USD 1"}, {"ledger", "transfer", "@carol USD", "999,ledger", "transfer @carol USD 1"}} {
		if _, err := wordsFor(g, args, nil); err == nil {
			t.Errorf("%q have become two payments", args[2:])
		}
	}
	for _, args := range [][]string{{"a b 1, c d 2"}, {"a b 1,", "c d 2, e f"}, {"a", "b", "1,c", "d"}, {"a", "b", `"one, two three"`}, {"a", "b", `"one`, `two, three four"`}} {
		if _, err := wordsFor(g, args, nil); err != nil {
			t.Error(err)
		}
	}
}

func TestAnOperatorWhoAsksToSendNothingCastsNoVote(t *testing.T) {
	d := newDeskOf(t, 1)
	succeed(t, keyfile.Save(d.home.OperatorKeyFile(), apitest.Key))
	const vote = "amend --timeout 10m --motion 1 grant @alice 1 1 16 "
	before := d.chain.Height()
	d.want(0, "each run", vote+"--dry-run")
	for _, flags := range []string{"--sign-only", "--reference 1 --prepare " + filepath.Join(t.TempDir(), "f"), "--not-before 2100-01-01T00:00:00Z", "--deadline 2100-01-01T00:00:00Z"} {
		d.want(1, "needs --from", vote+flags)
	}
	d.want(64, "needs --from", vote+"--idempotency-key grant-1")
	if d.chain.Height() != before {
		t.Error("a vote was sent")
	}
}

func TestSignersWhoSealOneFileAtOnceLoseNoSeal(t *testing.T) {
	d := newestDesk(t)
	names, file := strings.Fields("a b c d e f g h"), filepath.Join(t.TempDir(), "payment.json")
	for _, name := range names {
		d.want(0, "", "keys new "+name)
	}
	d.want(0, "", "keys join all 8 "+strings.Join(names, " "))
	d.want(0, "", "tx --timeout 10m --from all --reference 1 --prepare "+file+" notes write a b")
	var (
		commands []*cobra.Command // Cobra builds only one at a time.
		signing  errgroup.Group
	)
	for i, name := range names {
		commands = append(commands, (&cli{stdout: io.Discard, stderr: io.Discard}).command())
		commands[i].SetArgs([]string{"sign", file, "--key", name, "--home", string(d.home)})
	}
	for _, cmd := range commands {
		signing.Go(cmd.Execute)
	}
	succeed(t, signing.Wait())
	d.want(0, "applied", "send --timeout 10m "+file)
}

func TestALargeReferenceIsExactInJSON(t *testing.T) {
	d := newDeskOf(t, 1)
	d.want(0, "applied", pay+"--reference 1799496000123456789 notes write a b")
	d.want(0, `"gap":"1799496000123456789"`, "account @alice --json --timeout 10m")
}

func TestAFileCannotLastBeyondTheYear9999(t *testing.T) {
	d, file := newestDesk(t), filepath.Join(t.TempDir(), "deal.json")
	prepare := pay + "--json --reference 1 --prepare " + file + " --not-before 9999-12-31T00:00:00Z notes write a b --valid-for "
	d.want(1, "after the year 9999", prepare+"24h")
	d.want(0, `"not_after":"9999-12-31T23:00:00Z"`, prepare+"23h")
}

func TestNoSealIsWrittenIntoAPipe(t *testing.T) {
	d, file := newestDesk(t), filepath.Join(t.TempDir(), "deal.json")
	d.want(0, "lacks", pay+"--reference 1 --prepare "+file+" notes write a b")
	piped := func() string {
		reader, writer, err := os.Pipe()
		succeed(t, err)
		t.Cleanup(func() { reader.Close() })
		must.Get(writer.Write(must.Get(os.ReadFile(file))))
		succeed(t, writer.Close())
		return fmt.Sprint("/dev/fd/", reader.Fd())
	}
	d.want(0, "lacks", "sign "+piped())
	d.want(1, "cannot keep a seal", "sign --key alice "+piped())
	d.want(0, "sealed by", "sign --key alice "+file)
}

func TestARetentionCannotBeMinutesByMistake(t *testing.T) {
	wantError(t, quietly(t, config.Home(t.TempDir()), "init", "--retention", "6m"), "minutes or months")
	succeed(t, quietly(t, config.Home(t.TempDir()), "init", "--retention", "6m0s"))
}

func TestOneOfOneNamesAnAccountOfSeveralKeys(t *testing.T) {
	d := newDeskOf(t, 1)
	d.want(0, "", "keys join partner 1 @"+jointOf(false).Checksummed)
	d.want(0, "applied", pay+"sink pay @partner")
	d.want(1, "is no key", "keys join escrow 2 @alice @partner")
	d.want(0, "", "keys join pair 2 @alice @"+addressOf("b").Member())
	d.want(0, "mbp1", "account --timeout 10m @pair")
}

func TestAnOperatorsAddressCannotBeMistypedHexadecimal(t *testing.T) {
	file, joint := filepath.Join(t.TempDir(), "operator.address"), jointOf(false)
	for text, sound := range map[string]bool{joint.Address.String(): false, joint.Checksummed: true, keyLikeSlip("a").String(): false} {
		succeed(t, os.WriteFile(file, []byte(text+"\r\n"), 0o600))
		if _, err := keyfile.LoadAddress(file); (err == nil) != sound {
			t.Errorf("%s: %v", text, err)
		}
	}
}

func TestNoSlipInAStrangersAddressBecomesTheCouncil(t *testing.T) {
	d, slip := newDeskOf(t, 1), keyLikeSlip("board")
	for _, call := range []string{"set council @", "validator " + d.chain.Genesis.Validators[0].Name + " operator @"} {
		d.want(1, "no checksum", "amend --timeout 10m "+call+slip.String())
		d.want(0, addressOf("board").Checksummed(), "amend --timeout 10m --json "+call+addressOf("board").Checksummed())
	}
}

func TestAnAccountOfSeveralKeysJoinsNoOtherUnderAKeysPrefix(t *testing.T) {
	d, bank := newDeskOf(t, 1), jointOf(true).Address.Checksummed()
	d.want(1, "keys member", "keys join escrow 2 @alice @"+bank)
	d.want(0, "", "keys join partner 1 @"+bank)
	d.want(1, "keys member", "keys join pair 2 @alice @partner")
}

// keyLikeSlip returns a mistyped address that passes for a key.
func keyLikeSlip(name string) format.Address {
	slip := addressOf(name)
	for slip[0]++; !slip.IsKey(); {
		slip[0]++
	}
	return slip
}

func TestNoHexadecimalSlipGetsAnOfficeOrAGrant(t *testing.T) {
	d, slip := newDeskOf(t, 1), keyLikeSlip("board").String()
	for _, call := range []string{"set council @%s", `set "council" @%s`, "grant @%s 1 1 16", "add v9 @alice @alice @%s a:1 http://a:2"} {
		d.want(1, "no checksum", "amend --timeout 10m --force "+fmt.Sprintf(call, slip))
	}
	d.want(0, "applied", pay+"--reference 1 notes write a b")
	succeed(t, os.Remove(d.home.AccountKeyFile("alice")))
	d.want(0, "new credit", "amend --timeout 10m grant @"+format.AddressOf(apitest.Key).String()+" 1 1 16") // A slip would have no row.
	for _, flags := range [][]string{{"--operator", slip}, {"--fund", slip}, {"--operator", treasurer.Checksummed(), "--asset", "JPY=" + slip}} {
		wantError(t, found(t, nil, flags...), "no checksum")
	}
}

func TestAValueThatAsksForHelpIsNoPayment(t *testing.T) {
	d := newDeskOf(t, 1)
	for _, line := range []string{pay + "notes write a -h", pay + "--reference 1 notes write --help b", "send pay.json -h", "reference @alice -h", "account give --from alice @bob -h"} {
		d.want(64, "Usage", line)
	}
	for _, line := range []string{"tx -h", "send --help", "account give -h", "help tx", "query notes -h"} {
		d.want(0, "Usage", line)
	}
}

func TestTheEscapesOfADatabasesURLAreNoVariables(t *testing.T) {
	for place, taken := range map[string]bool{"postgres://books:p%C3%A4ss@db.example/b%C3%BCcher": true, "%HOME%/index.db": false} {
		if guarded("index", "--database", place) != taken {
			t.Errorf("%s: want taken to be %v", place, taken)
		}
	}
}

func TestFollowingShowsEachEntryOfItsAccountsOnce(t *testing.T) {
	one, other := format.Address{1}, format.Address{2}
	for accounts, want := range map[string]int{"@" + one.Checksummed(): 2, "@" + one.Checksummed() + " @" + other.Checksummed(): 4} {
		d := newDesk(t)
		trade := func() {
			for _, payee := range []format.Address{{3}, one, other} {
				d.chain.Offer(d.chain.Sign(0, d.chain.Height()+2, format.Leg{App: apitest.Sink, Call: format.EncodeCall("pay", payee.Value())}))
			}
			d.chain.Commit(apitest.Plan{})
		}
		trade()
		ctx, stop := context.WithCancel(t.Context())
		shown := map[string]bool{}
		read := writerFunc(func(entry []byte) {
			if shown[string(entry)] || strings.Contains(string(entry), format.Address{3}.Checksummed()) {
				t.Errorf("it shows %s", entry)
			}
			switch shown[string(entry)] = true; len(shown) {
			case 1:
				trade()
			case want:
				stop()
			}
		})
		err := (&cli{stdout: read, stderr: io.Discard}).run(ctx, strings.Fields("history "+accounts+" --json --after 1 --follow --timeout 10m --home "+string(d.home)))
		if stop(); len(shown) != want {
			t.Errorf("it shows %d entries of %d: %v", len(shown), want, err)
		}
	}
}
