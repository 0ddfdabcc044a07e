package workload

import (
	"encoding/json"
	"fmt"
	"iter"
	"slices"
	"strings"
)

// An App is an application's position in the genesis.
type App uint8

// AppCount is the number of applications that a workload can name.
const AppCount = 12

var appNames = [AppCount]string{
	"ledger", "exchange", "lending", "names",
	"small1", "small2", "small3", "small4", "small5", "small6", "small7", "small8",
}

// String returns the name that workloads use.
func (a App) String() string { return appNames[a] }

// MarshalText implements [encoding.TextMarshaler].
func (a App) MarshalText() ([]byte, error) { return []byte(a.String()), nil }

// UnmarshalText implements [encoding.TextUnmarshaler].
func (a *App) UnmarshalText(text []byte) error {
	i := slices.Index(appNames[:], string(text))
	if i < 0 {
		return fmt.Errorf("unknown application %q", text)
	}
	*a = App(i)
	return nil
}

// Apps is a set of applications.
type Apps uint16

// AllApps holds every application.
const AllApps Apps = 1<<AppCount - 1

// AppsOf returns the set of the given applications.
func AppsOf(apps ...App) Apps {
	var set Apps
	for _, app := range apps {
		set |= 1 << app
	}
	return set
}

// Has reports whether app is in the set.
func (s Apps) Has(app App) bool { return s&(1<<app) != 0 }

// All yields the members in genesis order.
func (s Apps) All() iter.Seq[App] {
	return func(yield func(App) bool) {
		for app := range App(AppCount) {
			if s.Has(app) && !yield(app) {
				return
			}
		}
	}
}

// String lists the members.
func (s Apps) String() string {
	if s == AllApps {
		return "all"
	}
	var names []string
	for app := range s.All() {
		names = append(names, app.String())
	}
	return strings.Join(names, "+")
}

// UnmarshalJSON accepts a list of names, or "all".
func (s *Apps) UnmarshalJSON(data []byte) error {
	if string(data) == `"all"` {
		*s = AllApps
		return nil
	}
	var apps []App
	if err := json.Unmarshal(data, &apps); err != nil {
		return fmt.Errorf(`want a list of applications, or "all": %w`, err)
	}
	if len(apps) == 0 {
		return fmt.Errorf("want at least one application in %s", data)
	}
	*s = AppsOf(apps...)
	return nil
}
