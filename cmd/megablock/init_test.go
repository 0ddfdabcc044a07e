package main

import (
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/api/apitest"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/node/config"
)

func quietly(t *testing.T, home config.Home, args ...string) error {
	return (&cli{stdout: io.Discard, stderr: io.Discard}).execute(t, home, args...)
}

func succeed(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func plant(t *testing.T, path string) {
	succeed(t, os.MkdirAll(filepath.Dir(path), 0o700))
	succeed(t, os.WriteFile(path, []byte("the only copy"), 0o600))
}

// filesIn returns the content of each file under dir, by its path.
func filesIn(t *testing.T, dir config.Home) map[string]string {
	files := map[string]string{}
	succeed(t, filepath.WalkDir(string(dir), func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			files[path] = string(must.Get(os.ReadFile(path)))
		}
		return err
	}))
	return files
}

// Each command is run on a directory that has just one of the files which it would write.
func TestNoCommandReplacesAFile(t *testing.T) {
	source := config.Home(t.TempDir())
	succeed(t, quietly(t, source, "init"))
	assemble := []string{"genesis", source.Path(entryFile), "--network", "n", "--fund", format.Address{1}.Checksummed()}
	for name, args := range map[string][]string{
		"init":                {"init"},
		"init --follow":       {"init", "--follow", source.GenesisFile()},
		"keys new":            {"keys", "new", "treasurer"},
		"testnet":             {"testnet", "--validators", "1", "--out", "."},
		"genesis":             append(assemble[:len(assemble):len(assemble)], "--out", "."),
		"genesis by a detour": append(assemble[:len(assemble):len(assemble)], "--out", "missing/.."),
	} {
		t.Run(name, func(t *testing.T) {
			t.Chdir(t.TempDir())
			succeed(t, quietly(t, ".", args...))
			for path := range filesIn(t, ".") {
				t.Chdir(t.TempDir())
				plant(t, path)
				before := filesIn(t, ".")
				if err := quietly(t, ".", args...); err == nil || filesIn(t, ".")[path] != before[path] {
					t.Errorf("it has replaced %s, or succeeded: %v", path, err)
				}
			}
		})
	}
}

func TestAClientsHomeCanFollowItsOwnNetworkAndNoOther(t *testing.T) {
	home, other := config.Home(t.TempDir()), config.Home(t.TempDir())
	succeed(t, quietly(t, home, "testnet", "--validators", "1", "--out", string(home)))
	succeed(t, quietly(t, other, "init"))
	before := filesIn(t, home)
	if quietly(t, home, "init", "--follow", other.GenesisFile()) == nil {
		t.Error("it follows another network")
	}
	succeed(t, quietly(t, home, "init", "--follow", home.GenesisFile()))
	after := filesIn(t, home)
	for path, content := range before {
		if after[path] != content {
			t.Errorf("%s has changed", path)
		}
	}
}

func TestDevRemovesItsDirectoryOnlyIfItMadeEveryKeyAndGenesis(t *testing.T) {
	for path, kept := range map[string]bool{
		"validator0/node.log":                  false,
		"validator0/data/apps/kv/genesis.json": false,
		"keys/accounts/treasurer.key":          true,
		"keys/accounts/alice.key":              true,
		"north/keys/consensus.key":             true,
		"genesis/genesis.json":                 true,
	} {
		home := config.Home(t.TempDir())
		succeed(t, quietly(t, home, "testnet", "--validators", "1", "--out", string(home)))
		made := must.Get(valuablesIn(string(home)))
		plant(t, home.Path(path))
		var stderr strings.Builder
		(&cli{stderr: &stderr}).removeDevDir(string(home), made)
		if _, err := os.Stat(home.Path(path)); (err == nil) != kept || strings.Contains(stderr.String(), path) != kept {
			t.Errorf("%s: %v, and it says %q", path, err, &stderr)
		}
	}
}

func TestAGenesisFundsNoAccountTwice(t *testing.T) {
	source, address := config.Home(t.TempDir()), format.Address{1}.String()
	succeed(t, quietly(t, source, "init"))
	err := quietly(t, source, "genesis", source.Path(entryFile), "--network", "n", "--out", source.Path("out"), "--fund", address+","+address)
	if err == nil || !strings.Contains(err.Error(), "twice") {
		t.Errorf("it ends with %v", err)
	}
}

func TestInitCanBeRepeatedAfterAMistake(t *testing.T) {
	home := config.Home(t.TempDir())
	if quietly(t, home, "init", "--mesh", "north.example") == nil {
		t.Fatal("it has taken an address without a port")
	}
	stranger := home.Path("signer/stranger")
	plant(t, stranger)
	if quietly(t, home, "init") == nil {
		t.Fatal("it has taken a directory in use for the signer's record")
	}
	succeed(t, os.Remove(stranger))
	succeed(t, os.Mkdir(home.Path("signer/lost+found"), 0o700)) // as on a new disk
	succeed(t, quietly(t, home, "init"))
}

func TestInitTakesAnOperatorsAddressThatIsAlreadyThere(t *testing.T) {
	t.Parallel()
	source, cold := config.Home(t.TempDir()), format.AddressOf(apitest.Key)
	succeed(t, quietly(t, source, "init"))
	for _, args := range [][]string{{"init"}, {"init", "--join", source.GenesisFile()}} {
		home := config.Home(t.TempDir())
		refuses := func(flags ...string) {
			if err := quietly(t, home, slices.Concat(args, flags)...); err == nil || len(filesIn(t, home)) != 1 {
				t.Fatalf("%q gives %v, and leaves %d files", args, err, len(filesIn(t, home)))
			}
		}
		for _, path := range []string{home.OperatorKeyFile(), home.OperatorAddressFile()} {
			plant(t, path)
			refuses()
			succeed(t, os.Remove(path))
		}
		succeed(t, os.WriteFile(home.OperatorAddressFile(), []byte(cold.Checksummed()), 0o600))
		refuses("--operator", format.Address{1}.Checksummed())
		succeed(t, quietly(t, home, args...))
		if files := filesIn(t, home); files[home.OperatorAddressFile()] != cold.Checksummed() || files[home.OperatorKeyFile()] != "" {
			t.Errorf("%q has made another operator", args)
		}
	}
}
