package config_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidewater.example/megablock/internal/node/config"
)

func TestAnAmbiguousSettingIsRefusedByName(t *testing.T) {
	for text, want := range map[string]string{
		"HALT_HEIGHT = 10\nhalt_height = 0":                     "halt_height is given twice",
		"[history]\narchive = true\nArchive = false":            "history.archive is given twice",
		"[history]\narchive = true\n[History]\narchive = false": "history is given twice",
		"history.retention = '0,5 TiB'":                         "decimals or for thousands",
		"history.retention = '1.500GB'":                         "decimals or for thousands",
		"history.retention = '8.760h'":                          "decimals or for thousands",
		"data = '~/data'":                                       "data: ~ is not expanded",
		"signer.record = '$HOME/signer'":                        "signer.record: $HOME is not expanded",
		"signer.listen = 'unix://~/signer.sock'":                "signer.listen: ~ is not expanded",
		"applications.a.address = 'unix:~/a.sock'":              "applications.a: address: ~ is not expanded",
		"api.origins = ['https://office.example/']":             "no browser sends",
		"api.origins = ['https://office.example:443']":          "no browser sends",
		"api.origins = ['office.example']":                      "no browser sends",
		"mesh.listen = 'http://host'":                           "mesh.listen must be HOST:PORT",
	} {
		if _, err := config.Parse([]byte(text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s gives %v, want %q", text, err, want)
		}
	}
}

func TestAConfigurationThatWindowsSavedReadsTheSame(t *testing.T) {
	path := filepath.Join(t.TempDir(), "config.toml")
	text := "\ufeffhalt_height = 7\r\nhistory.retention = '1.5 TiB'\r\nsigner.record = 's'\r\nmesh.dial = {a = 'a:1', A = 'b:1'}\r\n"
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	if c, err := config.Load(path); err != nil || c.HaltHeight != 7 || c.History.Retention.Bytes != 3<<39 || len(c.Mesh.Dial) != 2 {
		t.Errorf("got %+v, %v", c, err)
	}
}
