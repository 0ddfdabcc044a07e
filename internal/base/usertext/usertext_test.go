package usertext_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/usertext"
)

func TestAByteOrderMarkChangesNoText(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	for _, saved := range []string{"aé", "\xef\xbb\xbfaé", "\xff\xfea\x00\xe9\x00", "\xfe\xff\x00a\x00\xe9"} {
		if err := os.WriteFile(path, []byte(saved), 0o600); err != nil {
			t.Fatal(err)
		}
		if text, err := usertext.ReadFile(path); string(text) != "aé" {
			t.Errorf("%q reads as %q, %v", saved, text, err)
		}
	}
}

func TestAmbiguousJSONIsRefusedWithItsPlace(t *testing.T) {
	for text, want := range map[string]string{
		"{\"power\": 1,\n\"power\": 2}": "line 2, at /power: duplicate",
		"{\"power\": 1,\n\"Power\": 2}": "line 2, at /Power: duplicate",
		"{\n\n\"powr\": 1}":             `line 3: unknown field "powr"`,
		`{"power": 2e+16}`:              "at /power: 2e+16 is not a",
		`{"power": "1"}`:                "at /power: a JSON string is not a",
		"{}\n{}":                        "line 2",
	} {
		var into struct {
			Power uint64 `json:"power"`
		}
		if err := usertext.DecodeJSON([]byte(text), &into); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s gives %v, want %q", text, err, want)
		}
	}
}

func TestShellNotationIsNoPath(t *testing.T) {
	for path, sound := range map[string]bool{
		"~": false, "~/data": false, "~bob/data": false, "$HOME/data": false, "/srv/$USER": false, "/srv/n${N}": false,
		"$(pwd)/data": false, "%APPDATA%/data": false, " /data": false,
		"": true, "data": true, "./~/data": true, "/srv/data~": true, "/srv/a$b": true, "/srv/my data": true,
	} {
		if err := usertext.CheckPath(path); (err == nil) != sound {
			t.Errorf("%q gives %v", path, err)
		}
	}
}

func TestRealPathFollowsLinksAboveWhatIsMissing(t *testing.T) {
	target, link := must.Get(filepath.EvalSymlinks(t.TempDir())), filepath.Join(t.TempDir(), "link")
	if err := os.Symlink(target, link); err != nil {
		t.Fatal(err)
	}
	if got, want := usertext.RealPath(link+"/not/yet/"), filepath.Join(target, "not/yet"); got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

func TestURLsAreComparedByMeaning(t *testing.T) {
	for pair, same := range map[[2]string]bool{
		{"http://127.0.0.1:1", "http://localhost:1/"}:           true,
		{"HTTPS://North.Example", "https://north.example.:443"}: true,
		{"http://a:1", "http://a:2"}:                            false,
		{"http://a:1", "https://a:1"}:                           false,
		{"http://a/north", "http://a/south"}:                    false,
		{"http://127.0.0.1:1", "http://127.0.0.2:1"}:            false,
		{"", ""}: false,
	} {
		if usertext.SameURL(pair[0], pair[1]) != same {
			t.Errorf("%q: want %v", pair, same)
		}
	}
}
