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
	"tidewater.example/megablock/internal/base/must"
)

// keyedDesk has a chain whose time is about that of the machine, since the command takes deadlines from its clock.
func keyedDesk(t *testing.T) desk {
	d := deskOn(t, apitest.NewChainOf(t, genesis.NewestFormat, 1, 1, 1, 1))
	d.pass(time.Duration(time.Now().UnixNano()) - time.Hour)
	return d
}

func (d desk) pass(pause time.Duration) {
	d.chain.Commit(apitest.Plan{Pause: pause})
}

func fromNow(from time.Duration) string { return time.Now().Add(from).UTC().Format(time.RFC3339) }

func TestACommandThatIsRepeatedWithItsKeyPaysOnce(t *testing.T) {
	d := keyedDesk(t)
	const line = pay + "--idempotency-key invoice-7 notes write a b"
	first := idSent(d.want(0, "took effect", line))
	if output := d.want(0, first, line); strings.Contains(output, "sending") {
		t.Errorf("the repeat was sent:\n%s", output)
	}
	d.want(64, "other legs", pay+"--idempotency-key invoice-7 notes write a c")
	d.want(0, first, "payment --timeout 10m @alice invoice-7")
	d.want(0, `"invoice-7"`, "history --timeout 10m @alice")

	rejected := idSent(d.want(1, "rejected", pay+"--idempotency-key invoice-8 notes nonsense"))
	d.want(1, rejected, pay+"--idempotency-key invoice-8 notes write a b")
	d.want(3, rejected, "payment --timeout 10m @alice invoice-8")
	d.want(1, rejected, "payment --timeout 10m @alice invoice-8 --deadline "+fromNow(time.Hour))
	d.want(3, "open", "payment --timeout 10m @alice invoice-8 --deadline "+fromNow(7*24*time.Hour)) // Its key is forgotten by then.

	// The validators have pruned the payment, and remember its key.
	d.pass(24 * time.Hour)
	d.prune()
	if output := d.want(3, "ask an archive", line); strings.Contains(output, "sending") {
		t.Errorf("the repeat was sent:\n%s", output)
	}
}

func TestOnlyADeadlineThatHasPassedMakesAKeyUnpaid(t *testing.T) {
	d, deadline := keyedDesk(t), " --deadline "+fromNow(time.Hour)
	d.want(3, "send it with the same key", "payment --timeout 10m @alice k")
	d.want(3, "send it with the same key", "payment --timeout 10m @alice k"+deadline)
	d.pass(3 * time.Hour)
	d.want(3, "send it with the same key", "payment --timeout 10m @alice k")
	d.want(1, "pay anew", "payment --timeout 10m @alice k"+deadline)
	d.want(1, "pay anew", pay+"--idempotency-key k notes write a b"+deadline)
	d.want(3, "untimely", pay+"--idempotency-key k notes write a b") // Another run may have a later deadline.
}

func TestAFileWithAKeyPaysOnce(t *testing.T) {
	d, file := keyedDesk(t), filepath.Join(t.TempDir(), "payment.json")
	d.pass(time.Hour)
	d.want(1, "give --deadline", pay+"--idempotency-key k --prepare "+file+" notes write a b")
	d.want(0, `"k" of @alice`, pay+"--idempotency-key k --deadline "+fromNow(72*time.Hour)+" --prepare "+file+" notes write a b")
	d.want(0, "sealed by", "sign --key alice "+file)
	d.want(0, idSent(d.want(0, "applied", "send --timeout 10m "+file)), "send --timeout 10m "+file)
}

// wantDead sends a file as its holder can, who need not ask first, as the command does.
func (d desk) wantDead(file string) {
	d.t.Helper()
	c := must.Get(client.New(client.Config{Genesis: d.chain.Genesis}))
	defer c.Close()
	held := must.Get(client.ParseProposal(must.Get(os.ReadFile(file)))).Transaction()
	held.Key = apitest.Key
	d.chain.Produce(10 * time.Millisecond)
	if receipt := must.Get(c.Submit(d.t.Context(), held)); receipt.Outcome.Code != format.CodeDuplicate {
		d.t.Errorf("the file is %s", receipt.Outcome)
	}
}

// sealedFile returns a file with the key k.
func (d desk) sealedFile(flags string) (file string) {
	file = filepath.Join(d.t.TempDir(), "payment.json")
	d.pass(time.Hour)
	d.want(0, `"k" of @alice`, pay+"--idempotency-key k "+flags+" --prepare "+file+" notes write a b")
	d.want(0, "sealed by", "sign --key alice "+file)
	return file
}

func TestAFileDoesNotPayAfterTheCommandHasUsedItsKey(t *testing.T) {
	for name, flags := range map[string]string{"default": "", "earlier": "--deadline " + fromNow(time.Hour), "the file's": "--deadline " + fromNow(119*time.Hour)} {
		t.Run(name, func(t *testing.T) {
			d := keyedDesk(t)
			file := d.sealedFile("--deadline " + fromNow(119*time.Hour))
			d.want(0, "applied", pay+"--idempotency-key k "+flags+" notes write a other")
			d.want(1, "has been used", pay+"--idempotency-key k --deadline "+fromNow(119*time.Hour)+" --prepare "+file+"2 notes write a b")
			d.pass(118 * time.Hour)
			d.want(64, "nothing was sent", "send --timeout 10m "+file)
			d.wantDead(file)
		})
	}
}

func TestARevokedFileNeverPays(t *testing.T) {
	const month = 30 * 24 * time.Hour
	d := keyedDesk(t)
	file := d.sealedFile("--not-before " + fromNow(month) + " --deadline " + fromNow(month+48*time.Hour))
	first := idSent(d.want(0, "not paid", "revoke --timeout 10m "+file))
	if output := d.want(0, first, "revoke --timeout 10m "+file); strings.Contains(output, "sending") {
		t.Errorf("the repeat was sent:\n%s", output)
	}
	d.pass(month + 24*time.Hour)
	d.want(1, "revoked", "send --timeout 10m "+file)
	d.wantDead(file)
}

func TestAFileIsRevokedWithKeysThatAreOffline(t *testing.T) {
	d := keyedDesk(t)
	file := d.sealedFile("--deadline " + fromNow(72*time.Hour))
	undo := file + ".undo"
	d.want(0, "revoke", "revoke --timeout 10m --prepare "+undo+" "+file)
	d.want(64, "lacks 1", "revoke --timeout 10m "+file+" "+undo)
	d.want(0, "sealed by", "sign --key alice "+undo)
	d.want(64, "is a revocation", "send --timeout 10m "+undo)
	d.want(64, "name one file", "revoke --timeout 10m "+undo+" "+file)
	d.want(0, "not paid", "revoke --timeout 10m "+file+" "+undo)
	d.pass(71 * time.Hour)
	d.wantDead(file)
}

func TestAFileThatHasPaidIsNotCalledRevoked(t *testing.T) {
	d := keyedDesk(t)
	file := d.sealedFile("--deadline " + fromNow(72*time.Hour))
	d.want(1, idSent(d.want(0, "applied", "send --timeout 10m "+file)), "revoke --timeout 10m "+file)
	d.prune()
	d.want(3, "ask an archive", "revoke --timeout 10m "+file)
}

// prune has the validators drop every height so far.
func (d desk) prune() {
	for range 200 {
		d.pass(0)
	}
	d.chain.Prune()
}

// The chain's time stands in for the command's clock too: a copy that is sent now is untimely, where a later one would pay.
func TestACommandWithoutADeadlineSendsNoKeyThatMayBeForgotten(t *testing.T) {
	d := keyedDesk(t)
	const line = pay + "--idempotency-key invoice-7 notes write a b"
	d.want(0, "applied", line)
	d.pass(7 * 24 * time.Hour)
	d.prune()
	if output := d.want(64, "give a --deadline", line); strings.Contains(output, "sending") {
		t.Errorf("the repeat was sent:\n%s", output)
	}
}

func TestANewKeyWithItsDeadlineNeedsNoHistory(t *testing.T) {
	d := keyedDesk(t)
	d.prune()
	d.want(0, "applied", pay+"--idempotency-key k --deadline "+fromNow(time.Hour)+" notes write a b")
}

func TestAMistakeInAKeyOrADeadlineSendsNothing(t *testing.T) {
	d := keyedDesk(t)
	for text, flags := range map[string]string{
		"1 to 64 bytes":        "--idempotency-key " + strings.Repeat("k", 65),
		"white space":          "--idempotency-key \uFEFFk",
		"takes the place":      "--idempotency-key k --reference 1",
		"with its zone":        "--idempotency-key k --deadline tomorrow",
		"5 days ahead at most": "--idempotency-key k --deadline " + fromNow(6*24*time.Hour),
	} {
		d.want(64, text, pay+flags+" notes write a b")
	}
	if status, output := newDesk(t).run(io.Discard, pay+"--idempotency-key k notes write a b"); status != 64 || !strings.Contains(output, "week") && !strings.Contains(output, "format 4") {
		t.Errorf("under format 2 it gives %d: %s", status, output)
	}
}

func TestAHistoryShowsADeadlineThatNoDateCanHold(t *testing.T) {
	d := keyedDesk(t)
	sections := format.Sections{NotBefore: 9e15, NotAfter: 9e15, Once: format.Once{Key: "far"}}
	tx := must.Get(format.Draft{Genesis: d.chain.Genesis.Hash(), Expiry: d.chain.Height() + 5, Legs: []format.Leg{apitest.Write("a", "b")}, Sections: sections}.Sign(apitest.Key))
	d.chain.Offer(tx)
	d.chain.Commit(apitest.Plan{})
	d.want(0, `"deadline":"9999-12-31T23:59:59.999Z"`, "history --timeout 10m --json @alice")
	d.want(3, `"deadline":"9999-12-31T23:59:59.999Z"`, "receipt --timeout 10m --json "+tx.ID.String())
}
