package abci

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	abcitypes "github.com/cometbft/cometbft/abci/types"

	"tidewater.example/megablock/client"
	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
)

// fragileABCI crashes on one transaction.
type fragileABCI struct {
	abcitypes.Application
	poison string
}

func (f fragileABCI) FinalizeBlock(ctx context.Context, request *abcitypes.RequestFinalizeBlock) (*abcitypes.ResponseFinalizeBlock, error) {
	if slices.ContainsFunc(request.Txs, func(tx []byte) bool { return string(tx) == f.poison }) {
		os.Exit(1)
	}
	return f.Application.FinalizeBlock(ctx, request)
}

// A transaction crashes the program on every node. A release with the same rules gets past it, and a vote then changes the results.
func TestAnABCIApplicationIsMendedAndUpgradedWithoutAHalt(t *testing.T) {
	n := NewKVNetwork(t, `{"committed_reads": true}`, abciProgram{PersistEvery: 1, CrashesOn: "count=2"}.command(t))
	n.SetBlockInterval(genesis.MinBlockInterval)
	Start(n.Nodes...)
	AwaitReady(n.Nodes...)
	begin := func(call string) *Submission {
		return Begin(n.Client, client.Submission{Sign: func() (*format.Tx, error) {
			return n.Client.Sign(SignedBy(Alice, format.Leg{App: "kv", Call: []byte(call)}))
		}})
	}
	replace := func(command []string, sign string) {
		for _, v := range n.Nodes {
			Await(t, v.Name+" to log: "+sign, func() bool { return strings.Contains(v.Logs(), sign) })
			StopCleanly(v)
			ServeKV(command, v)
			Start(v)
			Await(t, v.Name+" to vote", func() bool { return v.Status().GetVoting() })
		}
	}
	ApplyKV(n, "count=1")
	poison := begin("count=2")
	replace(abciProgram{PersistEvery: 1}.command(t), "restarting an application")
	WantKVCount(n, "2", poison.Await(t).Height, n.Nodes...)

	n.Amend("application kv rules 1")
	start := n.Highest() + genesis.Notice
	var load []*Submission
	for n.Client.Height() < start {
		load = append(load, begin(fmt.Sprint("other=", len(load))))
		time.Sleep(genesis.MinBlockInterval / 2)
	}
	later := begin("count=3")
	replace(slices.Insert(abciProgram{PersistEvery: 1, Faulty: true}.command(t), 2, "--rules=1"), "the charter asks for rules 1")
	for _, submission := range load {
		submission.Await(t)
	}
	for _, v := range n.Nodes {
		WantKVCount(n, "30", later.Await(t).Height, v)
		_, advised, _ := strings.Cut(v.Logs(), "the charter asks for rules 1")
		if advised, _, _ = strings.Cut(advised, "INF stopping"); strings.Contains(advised, "application is running") {
			t.Errorf("%s asked for a new program while it needed the old one", v.Name)
		}
		for line := range strings.Lines(v.Logs()) {
			if strings.Contains(line, "ALARM") && !strings.Contains(line, "sees nothing commit") {
				t.Errorf("%s: %s", v.Name, line)
			}
		}
	}
}
