package order

import (
	"bytes"
	"encoding/json"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/rules/bundle"
)

// maxConfigBytes leaves a charter room for the config of every application.
const maxConfigBytes = 64 << 10

// configure gives a tenant of the draft a config.
func (t *sitting) configure(tenant *genesis.Tenant, text string) fault {
	var config bytes.Buffer
	if len(text) > maxConfigBytes || text != "" && json.Compact(&config, []byte(text)) != nil {
		return reject(format.CodeBadCall, "a config is empty, or JSON of at most %d bytes", maxConfigBytes)
	}
	tenant.Config, tenant.ConfigHash = config.Bytes(), format.Hash{}
	if t.hasFormat3() && tenant.ConfigDepth() > genesis.MaxConfigDepth {
		return reject(format.CodeBadCall, "a config has at most %d levels", genesis.MaxConfigDepth)
	}
	return nil
}

// correct replaces the config of a dormant application. That stays so until the draft starts, so no root can come of the old config.
func (t *sitting) correct(part format.Part, tenant *genesis.Tenant, text string) fault {
	switch {
	case t.named.Has(part):
		return reject(format.CodeUnsupported, "the application has started from its config, which is now part of its history")
	case !t.charter(t.height).HoldsBack(part):
		return reject(format.CodeUnsupported, "only a suspended application's config can be corrected: pass 'state suspended' first")
	}
	return t.configure(tenant, text)
}

// NoteRoots shows the state the manifest of its height. It must follow [State.Advance] or [State.After]. Under format 3,
// results depend on which applications the manifest gives a root, and under format 4 the next head commits to all of it.
func (s *State) NoteRoots(m *format.Manifest) {
	var named bundle.Set
	for part, sub := range m.Apps {
		if !sub.IsUnnamed() {
			named = named.With(format.Part(part))
		}
	}
	s.affairs.named, s.manifest = named, format.Sum(m.Encode())
}

// isDormant reports whether an application has never run, and must not begin to at this height.
func (o *Ordering) isDormant(part format.Part) bool {
	return !o.affairs.named.Has(part) && o.Charter().HoldsBack(part)
}
