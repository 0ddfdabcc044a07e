package signer

import (
	"crypto/ed25519"
	"os"
	"path/filepath"
	"testing"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
)

// Either file is damaged in both halves, but not in its headers.
func TestDamageToBothHalvesIsNoticedWithoutTheOdometer(t *testing.T) {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	bytesOf := func(s Statement) []byte { return s.Append(nil) }
	for votes := format.Height(1); votes <= 2; votes++ {
		for _, name := range []string{"record.0", "record.1"} {
			dir := filepath.Join(t.TempDir(), "signer")
			must.Do(Create(nil, dir))
			s := must.Get(Open(nil, dir, key, bytesOf))
			for height := range votes {
				must.Get(s.Sign(Statement{Position: Position{Height: height + 1, Step: Prevote}, Time: 5}, false))
			}
			must.Do(s.Close())
			content := must.Get(os.ReadFile(filepath.Join(dir, name)))
			content[40] ^= 1
			content[len(content)/2+40] ^= 1
			must.Do(os.WriteFile(filepath.Join(dir, name), content, 0o600))
			must.Do(os.RemoveAll(must.Get(filepath.Glob(filepath.Join(dir, "odometer-*")))[0]))
			s = must.Get(Open(nil, dir, key, bytesOf))
			if r := s.Record(); !r.Lost && r.Last().Height != votes {
				t.Errorf("after %d votes and damage to %s, an older record is believed", votes, name)
			}
			must.Do(s.Close())
		}
	}
}
