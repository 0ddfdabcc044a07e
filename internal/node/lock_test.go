package node

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/node/config"
)

func validatorAt(home, data, signerDir string) *settings {
	return &settings{home: config.Home(home), data: config.Data(data), signerDir: signerDir, validator: genesis.Validator{Power: 1}}
}

func TestAStartWaitsForADyingNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := validatorAt(t.TempDir(), t.TempDir(), t.TempDir())
		die := must.Get(s.lock(t.Context()))
		time.AfterFunc(time.Second, func() { die() })
		unlock, err := s.lock(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		unlock()
	})
}

func TestTwoNodesShareNoDirectory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		home, data, signerDir := t.TempDir(), t.TempDir(), t.TempDir()
		unlock := must.Get(validatorAt(home, data, signerDir).lock(t.Context()))
		defer unlock()
		for shared, second := range map[string]*settings{
			home:      validatorAt(home, t.TempDir(), t.TempDir()),
			data:      validatorAt(t.TempDir(), data, t.TempDir()),
			signerDir: validatorAt(t.TempDir(), t.TempDir(), signerDir),
		} {
			if _, err := second.lock(t.Context()); err == nil || !strings.Contains(err.Error(), "another node is using "+shared) {
				t.Errorf("a second node in %s: %v", shared, err)
			}
		}
	})
}
