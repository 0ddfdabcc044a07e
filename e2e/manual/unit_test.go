package manual

import (
	"regexp"
	"slices"
	"strings"
	"testing"

	. "tidewater.example/megablock/e2e/harness"
)

// A filtered call fails with EPERM, which a fallback can hide. This finds the calls that the source makes by their own names.
func TestTheUnitAllowsEverySystemCallThatTheNodeMakes(t *testing.T) {
	Need(t, "systemd-analyze")
	groups := map[string][]string{}
	for group := range strings.SplitSeq(shell(t, ".", "systemd-analyze syscall-filter 2>/dev/null | sed '/#/d'"), "\n\n") {
		if names := strings.Fields(group); len(names) > 0 {
			groups[names[0]] = names[1:]
		}
	}
	var expand func(names []string) []string
	expand = func(names []string) (calls []string) {
		for _, name := range names {
			if !strings.HasPrefix(name, "@") {
				calls = append(calls, strings.ReplaceAll(name, "_", ""))
				continue
			}
			calls = append(calls, expand(groups[name])...)
		}
		return calls
	}
	filter := regexp.MustCompile(`(?m)^SystemCallFilter=(.*)$`).FindStringSubmatch(ReadFile(t, "../../deploy/megablock.service"))[1]
	allowed, known := expand(strings.Fields(filter)), expand([]string{"@known"})

	made := strings.Fields(shell(t, "../..", `grep -rhoP --include '*.go' --exclude '*_test.go' --exclude-dir '*test' \
		'\b(unix|syscall)\.(SYS_\K\w+|\K[A-Z]\w+(?=\())' internal appkit apps cmd/megablock | tr A-Z a-z | tr -d _ | grep -vx syscall | sort -u`))
	if !slices.Contains(made, "mmap") || !slices.Contains(known, "mount") {
		t.Fatalf("the source makes the calls %v, and systemd knows %d", made, len(known))
	}
	for _, call := range made {
		if slices.Contains(known, call) && !slices.Contains(allowed, call) {
			t.Errorf("the unit's SystemCallFilter lacks %s", call)
		}
	}
}
