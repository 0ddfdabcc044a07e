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
	d.want(3, "open", "payment --timeout 10m @alice invoice-8 --deadline "+fromNow(72*time.Hour)) // Its key is forgotten by then.

	// The validators have pruned the payment, and remember its key.
	for range 200 {
		d.pass(0)
	}
	d.pass(24 * time.Hour)
	d.chain.Prune()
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

func TestAFileThatIsRevokedAsItSaysNeverPays(t *testing.T) {
	d, file, deadline := keyedDesk(t), filepath.Join(t.TempDir(), "payment.json"), "--deadline "+fromNow(72*time.Hour)
	d.pass(time.Hour)
	d.want(0, "for anything else, with "+deadline, pay+"--idempotency-key k "+deadline+" --prepare "+file+" notes write a b")
	d.want(0, "sealed by", "sign --key alice "+file)
	d.want(0, "applied", pay+"--idempotency-key k "+deadline+" notes write a revoked")
	d.pass(48 * time.Hour)
	d.want(64, "nothing was sent", "send --timeout 10m "+file)

	// Its holder need not ask first, as the command does.
	c := must.Get(client.New(client.Config{Genesis: d.chain.Genesis}))
	defer c.Close()
	held := must.Get(client.ParseProposal(must.Get(os.ReadFile(file)))).Transaction()
	held.Key = apitest.Key
	d.chain.Produce(10 * time.Millisecond)
	if receipt := must.Get(c.Submit(t.Context(), held)); receipt.Outcome.Code != format.CodeDuplicate {
		t.Errorf("the file is %s", receipt.Outcome)
	}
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
