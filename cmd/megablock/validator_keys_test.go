package main

import (
	"errors"
	"io/fs"
	"os"
	"testing"

	"tidewater.example/megablock/internal/base/keyfile"
	"tidewater.example/megablock/internal/base/knownbug"
	"tidewater.example/megablock/internal/node/config"
)

func TestInitLeavesNoPlainOperatorsKeyOnTheValidator(t *testing.T) {
	bug := knownbug.Expect(t, "init leaves the operator's key, unencrypted, on the validator")
	home := config.Home(t.TempDir())
	succeed(t, quietly(t, home, "init"))
	if _, err := keyfile.Load(home.OperatorKeyFile()); err == nil {
		bug.Errorf("keys/operator.key signs without a passphrase")
	}
}

func TestAValidatorWithARemoteSignerMakesItsNextKeysInItsHome(t *testing.T) {
	bug := knownbug.Expect(t, "amend keys refuses a home whose consensus key is only in a remote signer")
	home := config.Home(t.TempDir())
	succeed(t, quietly(t, home, "init", "--name", "west"))
	succeed(t, os.Remove(home.ConsensusKeyFile()))
	if err := quietly(t, home, "amend", "keys", "west"); errors.Is(err, fs.ErrNotExist) {
		bug.Errorf("%v", err)
	} else {
		succeed(t, err)
	}
}
