package main

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tidewater.example/megablock/internal/base/must"
)

func TestAFileOfTokensAsPeopleSaveIt(t *testing.T) {
	const token = "0123456789abcdef"
	for text, problem := range map[string]string{
		token: "",
		"\ufeff# the desk's\r\n  " + token + " \r\n\r\n": "",
		"":                "has no token",
		token + "\nshort": "line 2",
		"desk " + token:   "line 1",
	} {
		file := filepath.Join(t.TempDir(), "tokens")
		must.Do(os.WriteFile(file, []byte(text), 0o600))
		got, err := loadTokens(file)
		if problem == "" && !slices.Equal(got, []string{token}) || problem != "" && (err == nil || !strings.Contains(err.Error(), problem)) {
			t.Errorf("%q gives %q and %v", text, got, err)
		}
	}
}

func TestAGatewayIsNotOpenedToOtherMachinesByMistake(t *testing.T) {
	err := runGateway(t.Context(), []string{"--home", t.TempDir(), "--instance", "bank", "--listen", ":0"})
	if err == nil || !strings.Contains(err.Error(), "give --tokens or --public") {
		t.Errorf("it ends with %v", err)
	}
}
