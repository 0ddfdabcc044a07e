package config

import (
	"fmt"
	"strings"
	"testing"
)

func TestASignersPins(t *testing.T) {
	a, b := strings.Repeat("a", 64), strings.Repeat("b", 64)
	c, err := Parse(fmt.Appendf(nil, "[signer]\nlisten = 'tcp://:1'\nkey = %q\nkeys = [%q]\nhosts = ['10.0.0.6', '10.0.1.0/24', '::1']", a, b))
	if networks, _ := c.Signer.Networks(); err != nil || len(c.Signer.Identities()) != 2 || fmt.Sprint(networks) != "[10.0.0.6/32 10.0.1.0/24 ::1/128]" {
		t.Errorf("%+v gives %v: %v", c.Signer, networks, err)
	}
	for text, want := range map[string]string{
		"listen = 'tcp://:1'\nhosts = ['cosigner-1']":    `"cosigner-1" is neither`,
		"listen = 'tcp://:1'\nhosts = ['10.0.0.6:2222']": `"10.0.0.6:2222" is neither`,
		"listen = 'unix://s'\nhosts = ['10.0.0.6']":      "signer.hosts goes only",
		"listen = 'unix://s'\nkeys = ['" + a + "']":      "signer.keys",
	} {
		if _, err := Parse([]byte("[signer]\n" + text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %s", text, err, want)
		}
	}
}
