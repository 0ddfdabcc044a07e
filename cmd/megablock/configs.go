package main

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"

	"tidewater.example/megablock/appkit"
	"tidewater.example/megablock/apps"
	"tidewater.example/megablock/client/evm"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/app/abci"
	"tidewater.example/megablock/internal/base/usertext"
)

// checkConfig reads an application's config as its program will, if that is this one.
func checkConfig(section genesis.Application, adapted bool) error {
	app, builtIn := apps.Lookup(section.Name)
	if _, err := evm.ParseConfig(section); err != nil && evm.IsInstance(section) {
		return fmt.Errorf("the config of %s: %w", section.Name, err)
	}
	if !builtIn && !adapted {
		return nil
	}
	if err := checkKeysDiffer(section.Config); err != nil {
		return fmt.Errorf("the config of %s: %w", section.Name, err)
	}
	if adapted {
		return abci.CheckConfig(section)
	}
	host, err := appkit.Open(app, appkit.Options{Genesis: &genesis.Genesis{Applications: []genesis.Application{section}}, Accounts: []format.Address{{1}}, Keep: 1})
	if err != nil {
		return fmt.Errorf("%s could not start: %w", section.Name, err)
	}
	return host.Close()
}

// checkKeysDiffer refuses an object of which a reader in Go would heed only the later of two keys.
func checkKeysDiffer(config []byte) error {
	var object map[string]json.RawMessage
	if isObject := json.Unmarshal(config, &object) == nil; !isObject {
		return nil
	}
	seen := map[string]string{}
	for _, key := range slices.Sorted(maps.Keys(object)) {
		if other, twice := seen[strings.ToLower(key)]; twice {
			return fmt.Errorf("it has both %q and %q", other, key)
		}
		seen[strings.ToLower(key)] = key
	}
	return usertext.DecodeJSON(config, new(map[string]json.RawMessage))
}
