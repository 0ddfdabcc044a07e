package abci

import (
	"slices"
	"testing"

	. "tidewater.example/megablock/e2e/harness"
)

func TestConformPassesAProgramWhoseRulesBeginLate(t *testing.T) {
	TakeSlot(t)
	command := slices.Insert(abciProgram{PersistEvery: 1}.command(t), 2, "--rules-from=100")
	Run(t, append([]string{"conform", "--name=kv", "--singles-only", "--call=count=1", "--key=count", "--"}, command...)...)
}

func TestConformPassesASinglesOnlyProgramOnTheKitWhoseRulesBeginLate(t *testing.T) {
	TakeSlot(t)
	Run(t, "conform", "--name=ledger", "--singles-only", "--call=transfer @bob USD 5", "--key=account @bob", "--", Megablock(), "app", "ledger", "--", "--rules-from=100")
}
