package main

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"cosmossdk.io/log"
	pruningtypes "cosmossdk.io/store/pruning/types"
	abciserver "github.com/cometbft/cometbft/abci/server"
	"github.com/cosmos/cosmos-sdk/server"
)

// The test's own program serves the chain as "pruning = 'everything'" in an app.toml would.
func init() {
	if os.Getenv("PRUNE_EVERYTHING") == "" {
		return
	}
	e, err := newEncoding()
	if err != nil {
		panic(err)
	}
	app, err := e.openChain(os.Getenv("ABCI_DATA"), log.NewNopLogger())
	if err != nil {
		panic(err)
	}
	app.CommitMultiStore().SetPruning(pruningtypes.NewPruningOptions(pruningtypes.PruningEverything))
	if err := abciserver.NewSocketServer(os.Getenv("ABCI_ADDRESS"), server.NewCometABCIWrapper(app)).Start(); err != nil {
		panic(err)
	}
	select {}
}

// startChain starts a network of one validator, with the chain run by a command.
func startChain(t *testing.T, command string) {
	bin := t.TempDir()
	t.Setenv("PATH", bin+":"+os.Getenv("PATH"))
	config := filepath.Join(bin, "config.json")
	succeed(t, fmt.Sprintf("go build -o %[1]s/bankchain . && go build -C ../.. -o %[1]s/megablock ./cmd/megablock && bankchain config > %s", bin, config))
	t.Setenv("MEGABLOCK_HOME", startNetwork(t, fmt.Sprintf("megablock dev --validators 1 --abci 'cosmos=%s' --config cosmos=%s", command, config)))
}

type jsonReply struct {
	Height int
	Found  bool
	Value  string
}

// ask reports false if the command fails, as for a height that is refused.
func ask(t *testing.T, script string) (reply jsonReply, ok bool) {
	output, err := shell(t, script+" --json").Output()
	return reply, err == nil && json.Unmarshal(output, &reply) == nil
}

func pay(t *testing.T, sequence int) (height int) {
	reply, ok := ask(t, fmt.Sprintf("bankchain send alice bob 1stake %d | megablock tx --from alice cosmos -", sequence))
	if !ok {
		t.Fatal("a payment did not apply")
	}
	return reply.Height
}

func TestAHeightThatTheChainHasPrunedIsNotReadAsEmpty(t *testing.T) {
	self, err := os.Executable()
	check(t, err)
	startChain(t, "env PRUNE_EVERYTHING=yes "+self)
	height := pay(t, 0)
	read := fmt.Sprint("bankchain balance-key bob | megablock query --unproven cosmos - --timeout 5s --height ", height)
	want, _ := ask(t, read)
	for sequence := 1; sequence <= 25; sequence++ {
		pay(t, sequence)
		if got, ok := ask(t, read); ok && got != want {
			t.Fatalf("bob's balance at height %d was %+v, and %d blocks later it is %+v", height, want, sequence, got)
		}
	}
}

func TestANamedQueryShowsNoLaterHeight(t *testing.T) {
	startChain(t, "bankchain start $ABCI_ADDRESS $ABCI_DATA")
	height := pay(t, 0)
	read := fmt.Sprintf("megablock query --unproven --call cosmos 0x%x --timeout 5s --height %d", append([]byte("/store/bank/subspace?"), balanceKey("bob")...), height)
	want, _ := ask(t, read)
	pay(t, 1)
	if got, ok := ask(t, read); ok && got != want {
		t.Errorf("bob's balances at height %d were\n%+v, and after a later payment they are\n%+v", height, want, got)
	}
}

func TestARejectionThatSpendsASequenceIsNotSaidToChangeNothing(t *testing.T) {
	startChain(t, "bankchain start $ABCI_ADDRESS $ABCI_DATA")
	root := func() string {
		output, err := shell(t, "megablock roots | grep ^cosmos").Output()
		check(t, err)
		return string(output)
	}
	before := root()
	output, _ := shell(t, fmt.Sprintf("bankchain send alice bob %dstake 0 | megablock tx --from alice cosmos -", 2*funds)).CombinedOutput()
	if _, said, _ := strings.Cut(string(output), "megablock: "); root() != before && strings.Contains(said, "changed nothing") {
		t.Errorf("the chain's root has changed, and the command says: %s", said)
	}
}
