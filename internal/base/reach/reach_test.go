package reach

import (
	"testing"
	"time"
)

func TestOnlyANameIsGivenTimeForASecondNameServer(t *testing.T) {
	for address, isName := range map[string]bool{
		"ledger.example:9400": true, "192.0.2.1:9400": false, "[2001:db8::1]:9400": false, "run/ledger.sock": false,
	} {
		if timeout := Timeout(address); timeout > 10*time.Second != isName || timeout < time.Second {
			t.Errorf("%s may take %v", address, timeout)
		}
	}
}
