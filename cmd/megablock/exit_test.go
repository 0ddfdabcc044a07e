package main

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/api/apitest"
	"tidewater.example/megablock/internal/base/keyfile"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/node/config"
)

// A desk is a home with the key "alice", on a chain that has a charter and commits whenever something is offered.
type desk struct {
	t     *testing.T
	home  config.Home
	chain *apitest.Chain
	nodes []*apitest.Node
}

func newDesk(t *testing.T) desk { return newDeskOf(t, 1, 1, 1, 1) }

func newDeskOf(t *testing.T, powers ...int64) desk { return deskOn(t, apitest.NewChain(t, powers...)) }

// newestDesk has the newest format, where the others have format 2.
func newestDesk(t *testing.T) desk {
	return deskOn(t, apitest.NewChainOf(t, genesis.NewestFormat, 1, 1, 1, 1))
}

func deskOn(t *testing.T, chain *apitest.Chain) desk {
	d := desk{t: t, home: config.Home(t.TempDir()), chain: chain}
	succeed(t, keyfile.Save(d.home.AccountKeyFile("alice"), apitest.Key))
	var slots []int
	d.chain.Indexed = true
	for i := range d.chain.Genesis.Validators {
		d.nodes, slots = append(d.nodes, d.chain.Serve(i, nil)), append(slots, i)
		d.chain.Genesis.Validators[i].API = d.nodes[i].URL
	}
	succeed(t, d.chain.Genesis.Save(d.home.GenesisFile()))
	d.chain.Adopt(slots...)
	for range 2 * genesis.FirstNotice {
		d.chain.Commit(apitest.Plan{})
	}
	return d
}

// run returns the exit status of a command and all that it prints. The word ” is an empty argument.
func (d desk) run(stdout io.Writer, line string) (status int, output string) {
	var screen strings.Builder
	args := strings.Fields(line)
	for i := range args {
		args[i] = strings.TrimSuffix(args[i], "''")
	}
	ended := make(chan error)
	go func() {
		ended <- (&cli{stdout: io.MultiWriter(stdout, &screen), stderr: &screen}).execute(d.t, d.home, args...)
	}()
	for {
		select {
		case err := <-ended:
			if err != nil {
				status = exitStatus(err)
			}
			return status, screen.String()
		case <-time.After(time.Millisecond):
			if d.chain.Offered() > 0 {
				d.chain.Commit(apitest.Plan{})
			}
		}
	}
}

func (d desk) want(status int, text, line string) (output string) {
	d.t.Helper()
	got, output := d.run(io.Discard, line)
	if got != status || !strings.Contains(output, text) {
		d.t.Errorf("%s: want status %d and %q, got %d:\n%s", line, status, text, got, output)
	}
	return output
}

func idSent(output string) string { return strings.Fields(output)[1] }

const pay = "tx --timeout 10m --from alice "

func TestARepeatedPaymentHasTheStatusOfTheFirst(t *testing.T) {
	d := newDesk(t)
	first := idSent(d.want(0, "applied", pay+"--reference 1 notes write a b"))
	second := idSent(d.want(0, first, pay+"--reference 1 notes write a b"))
	d.want(64, first, "receipt --timeout 10m "+second) // A payee who credits by ID must not credit this one too.
	d.want(64, "other legs", pay+"--reference 1 notes write a c")
	d.want(64, "another memo", pay+"--reference 1 --memo more notes write a b")

	rejected := idSent(d.want(1, "rejected", pay+"--reference 2 notes nonsense"))
	d.want(1, rejected, pay+"--reference 2 notes nonsense")
	d.want(1, rejected, "reference --timeout 10m @alice 2")
	d.want(1, rejected, "receipt --timeout 10m "+rejected)
	d.want(1, "rejected", pay+"notes nonsense")
}

func TestNoMishapSaysNeverOfAPaymentThatHasApplied(t *testing.T) {
	d := newestDesk(t)
	file := filepath.Join(t.TempDir(), "payment.json")
	d.want(0, "", pay+"--reference 1 --prepare "+file+" notes write a b")
	d.want(0, "", "sign --key alice "+file)
	id := idSent(d.want(0, "applied", "send --timeout 10m "+file))
	lines := []string{"receipt " + id, "reference @alice 1", "send " + file, "tx --from alice notes write a b --reference 1", "account open --from alice @alice --reference=1"}
	for _, line := range lines[:2] {
		if status, output := d.run(fullDisk{}, line); status != 3 {
			t.Errorf("%s to a full disk: status %d: %s", line, status, output)
		}
	}
	for _, node := range d.nodes {
		node.Stop()
	}
	for _, line := range lines {
		d.want(3, "do not pay anew", line+" --timeout 20ms")
		d.want(64, "missing unit", "--timeout=30 "+line)
		d.want(64, "no such file", line+" --ca missing.pem")
	}
	d.want(64, "no such file", "send missing.json")
	d.want(64, "accepts 1 arg", "receipt")
	d.want(1, "deadline", "tx --from alice --timeout 20ms notes write a b")
	d.want(1, "missing unit", "roots --timeout 30")
}

func TestAFileThatIsSentEarlyStaysInDoubt(t *testing.T) {
	d := newestDesk(t)
	file := filepath.Join(t.TempDir(), "payment.json")
	d.want(0, "", pay+"--reference 1 --not-before 2100-01-01T00:00:00Z --prepare "+file+" notes write a b")
	d.want(0, "", "sign --key alice "+file)
	id := idSent(d.want(3, "anyone can send it", "send --timeout 10m "+file))
	d.want(3, "untimely", "receipt --timeout 10m "+id)
}

// Whoever reads the history can put its bytes into another transaction.
func TestAnABCIApplicationsRejectionIsNoNever(t *testing.T) {
	r := &client.Receipt{Receipt: format.Receipt{Outcome: format.Reject(0, "abci_32", "the application returned code 32")}}
	if _, err := new(session).conclude(t.Context(), r, receiptView{outcomeView: viewOutcome(r.Outcome)}); err == nil || exitStatus(err) != 3 {
		t.Errorf("status %d: %v", exitStatus(err), err)
	}
}

func TestOrderingsRejectionOfABCIBytesIsNoNever(t *testing.T) {
	s := &session{genesis: &genesis.Genesis{Applications: []genesis.Application{{Name: "kv", SinglesOnly: true}, {Name: "notes"}}}}
	r := &client.Receipt{Receipt: format.Receipt{Part: format.NodePart, Outcome: format.Reject(0, format.CodeSuspended, "")}}
	for application, want := range map[string]int{"kv": 3, "notes": 1} {
		tx := must.Get(format.Draft{Expiry: 1, Legs: []format.Leg{{App: application}}}.Sign(apitest.Key))
		if _, err := s.conclude(t.Context(), r, receiptView{outcomeView: viewOutcome(r.Outcome), tx: tx}); err == nil || exitStatus(err) != want {
			t.Errorf("%s: status %d: %v", application, exitStatus(err), err)
		}
	}
}

func TestALapseOfABCIBytesIsNoNever(t *testing.T) {
	s := &session{genesis: &genesis.Genesis{Applications: []genesis.Application{{Name: "kv", SinglesOnly: true}, {Name: "notes"}}}}
	for application, want := range map[string]int{"kv": 3, "notes": 1} {
		tx := must.Get(format.Draft{Expiry: 1, Legs: []format.Leg{{App: application}}}.Sign(apitest.Key))
		if err := s.unsettled(tx, &client.SubmitError{ID: tx.ID, Outlook: client.NeverSettles, Err: client.ErrLapsed}); err == nil || exitStatus(err) != want {
			t.Errorf("%s: status %d: %v", application, exitStatus(err), err)
		}
	}
}

func TestAKeyOrARevocationIsNoNeverForABCIBytes(t *testing.T) {
	s := &session{genesis: &genesis.Genesis{Applications: []genesis.Application{{Name: "kv", SinglesOnly: true}, {Name: "notes"}}}}
	unpaid := &client.PaymentFate{State: client.NotPaid}
	revoked := receiptView{outcomeView: viewOutcome(format.Reject(0, format.CodeUntimely, ""))}
	for application, want := range map[string]int{"kv": 3, "notes": 1} {
		tx := must.Get(format.Draft{Expiry: 1, Legs: []format.Leg{{App: application}}}.Sign(apitest.Key))
		_, late := s.judgePayment(t.Context(), unpaid, tx)
		if byAnother := s.lastWordOnCopy(tx, revoked); exitStatus(late) != want || exitStatus(byAnother) != want {
			t.Errorf("%s: after its deadline: %v; after another has used its key: %v", application, late, byAnother)
		}
		if _, err := judgeRevocation(unpaid, s.hasOwnBytes(tx.Legs)); (err != nil && exitStatus(err) == 3) != (want == 3) {
			t.Errorf("%s: its revocation ends with %v", application, err)
		}
	}
}

func TestAMistakeBeforeTheCommandsNameSaysNothingOfThePayment(t *testing.T) {
	for _, line := range []string{"--home send pay.json", "--home receipt 00", "--unproven reference @alice 7", "sned pay.json", "recipt 00", "tx --ref 1", "tx -reference 1"} {
		if err := (&cli{stdout: io.Discard, stderr: io.Discard}).run(t.Context(), strings.Fields(line)); err == nil || exitStatus(err) != 64 {
			t.Errorf("%s: status %d: %v", line, exitStatus(err), err)
		}
	}
}

// What waits and never runs gives its reference back, and the height of its receipt does not have its bytes.
func TestTheReceiptOfASigningThatWaitedInVainDoesNotDecideItsReference(t *testing.T) {
	d := newDeskOf(t, 1)
	statuses := map[*format.Tx]int{}
	for reference, status := range []int{1, 3} {
		draft := format.Draft{Genesis: d.chain.Genesis.Hash(), Expiry: d.chain.Height() + 2, Legs: []format.Leg{{App: apitest.Sink}, {App: apitest.Sink}}}
		draft.Reference = uint64(reference)
		tx := must.Get(draft.Sign(apitest.Key))
		d.chain.Offer(tx)
		statuses[tx] = status
	}
	for range 2 * apitest.Window {
		d.chain.Commit(apitest.Plan{Stall: true})
	}
	d.chain.Commit(apitest.Plan{})
	for tx, status := range statuses {
		d.want(status, "expired", "receipt --timeout 10m "+tx.ID.String())
	}
}

func TestARepeatedAmendmentIsNotJudgedByTheCharterThatItHasChanged(t *testing.T) {
	d := newDeskOf(t, 1)
	const vote = "amend --timeout 10m --force --from alice --motion 1 set row_price 5 "
	first := idSent(d.want(0, "announced", vote+"--reference 1"))
	d.want(0, first, vote+"--reference 1")
	d.want(64, "has passed already", vote)
}

func TestAFileWhoseDeadlineCannotBeKeptIsNeitherPreparedNorSent(t *testing.T) {
	d, file := newDesk(t), filepath.Join(t.TempDir(), "payment.json")
	d.want(1, "cannot be kept", pay+"--reference 1 --prepare "+file+" notes write a b")

	earlier := client.Transaction{Sections: format.Sections{Reference: 1, NotAfter: time.Now().Add(time.Hour).UnixMilli()}}
	earlier.Act(format.OneKey(format.AddressOf(apitest.Key)).Party(), apitest.Write("a", "b"))
	p := must.Get(client.Propose(d.chain.Genesis.Hash(), earlier))
	succeed(t, p.Sign(apitest.Key))
	succeed(t, os.WriteFile(file, p.Encode(), 0o600))
	d.want(64, "cannot be kept", "send --timeout 10m "+file) // An earlier release may have sent it.
	d.want(1, "cannot be kept", "send --timeout 10m --dry-run "+file)
}
