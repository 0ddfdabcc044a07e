package execute

import "tidewater.example/megablock/format"

// Undrained is [replica.Replica.Undrained] for an application.
func (x *Executor) Undrained(part format.Part) bool {
	apps := x.apps()
	return int(part) < len(apps) && apps[part].Undrained()
}

// HasRun reports whether a manifest has given an application's root. Until then it has nothing to save.
func (x *Executor) HasRun(part format.Part) bool { return !x.current().isUnnamed(part) }
