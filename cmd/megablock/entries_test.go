package main

import (
	"fmt"
	"testing"

	"tidewater.example/megablock/format"
)

// The first validator has the defaults of init, and so the mesh address 127.0.0.1:26656.
func TestAValidatorThatNobodyCanNameOrDialIsRefused(t *testing.T) {
	join := func(t *testing.T, fields string) error {
		entry := fmt.Sprintf(`{"power": 1, "consensus_key": "%v", "node_key": "%v", %s}`, format.Address{3}, format.Address{4}, fields)
		return found(t, map[string]string{"e.json": entry}, "e.json", "--fund", treasurer.Checksummed())
	}
	succeed(t, join(t, `"name": "south", "mesh": "south.example:26656"`))
	for name, fields := range map[string]string{
		"no name":           `"mesh": "south.example:26656"`,
		"no host":           `"name": "south", "mesh": ":26656"`,
		"any host":          `"name": "south", "mesh": "0.0.0.0:26656"`,
		"any port":          `"name": "south", "mesh": "south.example:0"`,
		"another's address": `"name": "south", "mesh": "127.0.0.1:26656"`,
	} {
		t.Run(name, func(t *testing.T) {
			if join(t, fields) == nil {
				t.Errorf("it takes %s", fields)
			}
		})
	}
}
