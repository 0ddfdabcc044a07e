package main

import (
	"runtime/debug"
	"testing"
)

func TestAReleaseNamesItsCommit(t *testing.T) {
	stamp := []debug.BuildSetting{{Key: "vcs", Value: "git"}, {Key: "vcs.revision", Value: "0123456789abcdef"}}
	for want, info := range map[string]debug.BuildInfo{
		"v0.1.0 0123456789ab":                  {Main: debug.Module{Version: "v0.1.0"}, Settings: stamp},
		"v0.1.1-0.20270101000000-0123456789ab": {Main: debug.Module{Version: "v0.1.1-0.20270101000000-0123456789ab"}, Settings: stamp},
		"(devel) 0123456789ab":                 {Main: debug.Module{Version: "(devel)"}, Settings: stamp},
		"(devel, built without -buildvcs)":     {},
	} {
		if got := releaseOf(&info); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}
