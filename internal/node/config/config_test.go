package config

import (
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
)

func TestSaveThenLoad(t *testing.T) {
	key := format.Address{1, 2, 3}
	full := Default()
	full.HaltHeight = 900
	full.Log.Level = slog.LevelWarn
	full.Mesh.Followers = []format.Address{key}
	full.Mesh.Dial = map[string]string{"validator1": "10.0.0.1:1"}
	full.API.Members = map[string]Member{"bank": {Tokens: []format.Hash{{1}, {2}}}}
	full.History = History{Retention: Retention{Age: 72 * time.Hour}}
	full.History.Reads.Duration = 24 * time.Hour
	full.Applications = map[string]Application{
		"child":  {Command: []string{"serve", "$MEGABLOCK_LISTEN"}},
		"beside": {Address: "unix:/run/beside.sock"},
		"remote": {Address: "tls:example.com:1", Key: key},
	}
	odd := Default()
	odd.History.Retention = Retention{Bytes: 1_000_001}

	for _, want := range []Config{Default(), full, odd} {
		path := Home(t.TempDir()).ConfigFile()
		if err := want.Save(path); err != nil {
			t.Fatal(err)
		}
		got, err := Load(path)
		if err != nil {
			t.Fatal(err)
		}
		if diff := cmp.Diff(want, got, cmpopts.EquateEmpty()); diff != "" {
			t.Errorf("(-saved +loaded):\n%s", diff)
		}
	}
}

func TestParseRejects(t *testing.T) {
	for text, want := range map[string]string{
		"[api]\nlisen = ':1'":                               `line 2: unknown key "api.lisen"`,
		"[applications.a]\ncomand = ['x']":                  `unknown key "applications.a.comand"`,
		"halt_height = 'soon'":                              "line 1",
		"[mesh]\nlisten = '26656'":                          "mesh.listen must be HOST:PORT",
		"[mesh]\nfollowers = ['abc']":                       "64 hexadecimal digits",
		"[admin]\nlisten = '0.0.0.0:26660'":                 "loopback",
		"[admin]\nlisten = ':26660'":                        "loopback",
		"[api]\ntls_key = 'key.pem'":                        "set both",
		"[history]\nretention = '50'":                       "neither a size",
		"[applications.a]":                                  "either command or address",
		"[applications.a]\naddress = 'example.com:1'":       "unix:PATH or tls:HOST:PORT",
		"[applications.a]\naddress = 'tls:example.com:443'": "needs a key",
	} {
		if _, err := Parse([]byte(text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("Parse(%q) = %v, want an error with %q", text, err, want)
		}
	}
}

func TestMembersNeedCredentialsThatTheNetworkCannotRead(t *testing.T) {
	hashes := fmt.Sprintf(" = ['%s']\n", format.Hash{1})
	const secure = "[api]\nlisten = ':1'\ntls_certificate = 'a'\ntls_key = 'b'\n"
	for text, want := range map[string]string{
		"[api.members.a]\ntoken_hashes" + hashes:                                            "",
		secure + "[api.members.a]\ntoken_hashes" + hashes:                                   "",
		secure + "[api.members.a]\ncertificate_hashes" + hashes:                             "",
		"[api.members.a]\ncertificate_hashes" + hashes:                                      "a certificate needs",
		"[api]\nlisten = ':1'\n[api.members.a]\ntoken_hashes" + hashes:                      "a token needs",
		"[api.members.a]\ntoken_hashes" + hashes + "[api.members.b]\ntoken_hashes" + hashes: "already listed for a",
		"[api.members.a]\nauditor = true\naccounts = []":                                    "an auditor reads everything",
		"[api.members.a]\napplications = ['a b']":                                           "no application's name",
		"[api.members.a]\naccounts = ['alice']":                                             "hexadecimal",
		"[api.shared]\nbonds = ['bond']":                                                    "",
		"[api.members.a]\ntoken_hashes = ['secret']":                                        "hexadecimal",
	} {
		_, err := Parse([]byte(text))
		if told := fmt.Sprint(err); (err == nil) != (want == "") || !strings.Contains(told, want) || strings.Contains(told, "secret") {
			t.Errorf("Parse(%q) = %v, want %q", text, err, want)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte("[history]\nretention = '1GiB'\n[applications.a]\naddress = 'unix:a'"))
	f.Fuzz(func(_ *testing.T, text []byte) { _, _ = Parse(text) })
}

func TestSocketInADeepHome(t *testing.T) {
	home := Home(filepath.Join(t.TempDir(), strings.Repeat("deep", 40)))
	path, err := home.Socket("ledger")
	if err != nil {
		t.Fatal(err)
	}
	defer os.RemoveAll(filepath.Dir(path))
	listener, err := net.Listen("unix", path)
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	if err := os.WriteFile(home.ApplicationPIDFile("ledger"), nil, 0o600); err != nil {
		t.Error(err)
	}

	if err := os.Chmod(filepath.Dir(path), 0o777); err != nil {
		t.Fatal(err)
	}
	if _, err := home.Socket("ledger"); err == nil {
		t.Error("Socket accepted a directory that others can write")
	}
}

func TestAnEmptyFileDoesNotPassForTheDefaults(t *testing.T) {
	path := filepath.Join(t.TempDir(), "config.toml")
	for _, content := range []string{"", "\n", "\x00\x00"} {
		if err := os.WriteFile(path, []byte(content), 0o644); err != nil {
			t.Fatal(err)
		}
		if _, err := Load(path); err == nil || !strings.Contains(err.Error(), "is empty") {
			t.Errorf("Load() of %q = %v", content, err)
		}
	}
}

func TestAFileThatHasLostItsLastLinesDoesNotLowerTheRetention(t *testing.T) {
	path, whole := filepath.Join(t.TempDir(), "config.toml"), Default()
	whole.History.Retention = Retention{Bytes: 1 << 40}
	whole.Signer.Record = "elsewhere"
	if err := whole.Save(path); err != nil {
		t.Fatal(err)
	}
	var cut string
	for line := range strings.Lines(string(must.Get(os.ReadFile(path)))) {
		cut += line
		if err := os.WriteFile(path, []byte(cut), 0o644); err != nil {
			t.Fatal(err)
		}
		c, err := Load(path)
		if err == nil && c.History.Retention != whole.History.Retention {
			t.Errorf("it keeps %d GiB of %d", c.History.Retention.Bytes>>30, whole.History.Retention.Bytes>>30)
		}
		if err == nil && c.Signer.Record != whole.Signer.Record {
			t.Errorf("it looks for the signer's record in %q", c.Signer.Record)
		}
	}
	if _, err := Load(path); err != nil {
		t.Errorf("the whole file is refused: %v", err)
	}
}
