package rig

import (
	"errors"
	"os"
	"reflect"

	"github.com/pelletier/go-toml/v2"

	"tidewater.example/megablock/internal/node/config"
)

// dropDefaults takes out of a configuration whatever the defaults say too. A node refuses a
// setting that it does not know, so only thus can a trial run an earlier release for comparison.
func dropDefaults(path string) error {
	var settings, defaults map[string]any
	written, readErr := os.ReadFile(path)
	usual, usualErr := toml.Marshal(config.Default())
	if err := errors.Join(readErr, usualErr, toml.Unmarshal(written, &settings), toml.Unmarshal(usual, &defaults)); err != nil {
		return err
	}
	subtract(settings, defaults)
	text, err := toml.Marshal(settings)
	if err != nil {
		return err
	}
	return os.WriteFile(path, text, 0o644)
}

// stated is a setting that a node wants spelt out, even if it has its default.
const stated = "retention"

func subtract(settings, defaults map[string]any) {
	for key, value := range settings {
		table, isTable := value.(map[string]any)
		if usual, ok := defaults[key].(map[string]any); ok && isTable {
			subtract(table, usual)
		}
		if isTable && len(table) == 0 || !isTable && key != stated && reflect.DeepEqual(value, defaults[key]) {
			delete(settings, key)
		}
	}
}
