package supervise

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

var someVariables = map[string]string{"ABCI_DATA": "/h$ome/$1/state"}

func TestAVariableIsReplacedInEverySpelling(t *testing.T) {
	for word, want := range map[string]string{
		"$ABCI_DATA":                    "/h$ome/$1/state",
		"${ABCI_DATA}/db":               "/h$ome/$1/state/db",
		"--home=$(ABCI_DATA)":           "--home=/h$ome/$1/state",
		"${ABCI_DATA}_2:$ABCI_DATA":     "/h$ome/$1/state_2:/h$ome/$1/state",
		"${ABCI_ADDRESS}":               "${ABCI_ADDRESS}",
		`exec "$0" ${HOME} $$ ${X:-y}`:  `exec "$0" ${HOME} $$ ${X:-y}`,
		"$PROGRAM --home ${ABCI_DATA}/": "$PROGRAM --home /h$ome/$1/state/",
		"/opt/$weird/pa$$word":          "/opt/$weird/pa$$word",
		"HASH=$argon2id$v=19$m=65536":   "HASH=$argon2id$v=19$m=65536",
		"$5":                            "$5",
	} {
		p := Process{Command: []string{word}, Dir: t.TempDir()}
		if err := p.Define(someVariables, "ABCI_ADDRESS"); err != nil || p.Command[0] != want || !slices.Equal(p.Env, []string{"ABCI_DATA=/h$ome/$1/state"}) {
			t.Errorf("%s becomes %s with %s: %v", word, p.Command[0], p.Env, err)
		}
	}
}

func TestAVariableThatNothingReplacesIsRefused(t *testing.T) {
	for _, word := range []string{
		"$ABCI_DIR", "$ABCI_DATA_DIR", "${abci_data}/db", "${ABCI_DATA:-/srv}", "${ABCI_DATA", "unix://$ABCI_ADRESS", "$HOME/kv", "file:$HOME/db", "--home=${STATE}", "./$MEGABLOCK_DIR",
	} {
		p := Process{Command: []string{"program", word}, Dir: t.TempDir()}
		if err := p.Define(someVariables); err == nil || !strings.Contains(err.Error(), word) {
			t.Errorf("%s: %v", word, err)
		}
	}
}

func TestAStateUnderAVariablesNameIsNotLeftBehind(t *testing.T) {
	p := Process{Command: []string{"program", "${ABCI_DATA}/db"}, Dir: t.TempDir()}
	stored := filepath.Join(p.Dir, "${ABCI_DATA}")
	if err := os.Mkdir(stored, 0o700); err != nil {
		t.Fatal(err)
	}
	if err := p.Define(someVariables); err == nil || !strings.Contains(err.Error(), stored) {
		t.Errorf("it would start without %s: %v", stored, err)
	}
}
