package apps_test

import (
	"crypto/sha256"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"tidewater.example/megablock/appkit"
	"tidewater.example/megablock/appkit/appkittest"
	"tidewater.example/megablock/apps"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/slowtest"
)

// A node that replays an old height with other results dissents. So this pins to each application's version
// what its scripts do not: the reasons, which are hashed, the roots, the set of methods, and the limits.
// A second digest pins the outputs and the schema, whose hash is in the charter.
func TestResultsChangeOnlyWithTheVersion(t *testing.T) {
	slowtest.SkipIfShort(t)
	checkResults(t, apps.All())
}

func TestRules1KeepTheResultsOfVersion2(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	checkResults(t, underRules1())
}

func TestRules2KeepTheResultsOfVersion3(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	checkResults(t, underRules2())
}

func TestRules3KeepTheResultsOfVersion4(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	checkResults(t, underRules3())
}

func TestRules4KeepTheResultsOfVersion5(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	checkResults(t, underRules4())
}

// underRules4 returns the twelve as they were before rules 5. Only three had rules 4.
func underRules4() []appkit.App {
	all := underRules3()
	for i := range all {
		if slices.Contains(numbered, all[i].Name) {
			all[i].Version, all[i].Rules = "5", 4
		}
	}
	return all
}

func underRules3() []appkit.App {
	all := apps.All()
	for i := range all {
		all[i].Version, all[i].Rules, all[i].SecondKitRules = "4", 3, 0
	}
	return all
}

func underRules2() []appkit.App {
	all := underRules3()
	for i := range all {
		all[i].Version, all[i].Rules = "3", 2
	}
	return all
}

func underRules1() []appkit.App {
	all := underRules3()
	for i := range all {
		all[i].Version, all[i].Rules, all[i].KitRules = "2", 1, 0
	}
	return all
}

func checkResults(t *testing.T, all []appkit.App) {
	recorded := strings.Split(script(t, "versions"), "\n")
	for _, app := range all {
		limit := uint64(genesis.DefaultMaxGrowth)
		if app.Room != nil {
			limit += app.Room(uint64(len(funded)))
		}
		digest, outputs := sha256.New(), sha256.New()
		outputs.Write(must.Get(app.Describe().Encode()))
		fmt.Fprintln(digest, limit, appkit.RecordOverhead, appkit.MeterLimit)
		transcribe(t, startWith(t, all), digest, outputs, app)
		line := fmt.Sprintf("%s %s %.8x %.8x %s", app.Name, app.Version, digest.Sum(nil), outputs.Sum(nil), strings.Join(methods(t, all, app.Name), " "))
		if !slices.Contains(recorded, line) {
			t.Errorf("testdata/versions.txt lacks this line, and says what to do:\n%s", line)
		}
	}
}

// transcribe writes every outcome and root of an application's script. Before each
// transaction it tries text beyond ASCII in place of each word in turn.
func transcribe(t *testing.T, network *appkittest.Network, w, outputs io.Writer, app appkit.App) {
	send := func(sender, legs string) {
		outcome := network.Send(sender, strings.Split(legs, ";")...)
		fmt.Fprintf(w, "%d %d %s %x %s\n", outcome.Status, outcome.Leg, outcome.Code, outcome.Reason, network.Root(app.Name))
		fmt.Fprintf(outputs, "%x\n", network.Outputs().Append(nil))
	}
	for line := range strings.Lines(scriptOf(t, app)) {
		command, _, _ := strings.Cut(line, " => ")
		if sender, legs, ok := strings.Cut(command, ": "); ok && slices.Contains(everyone, sender) {
			words := strings.Fields(legs)
			for i := 2; i < len(words) && !strings.Contains(legs, ";"); i++ {
				send(sender, strings.Join(slices.Concat(words[:i], []string{`"€"`}, words[i+1:]), " "))
			}
			send(sender, legs)
		} else if strings.HasPrefix(line, "wait ") {
			network.Play(t, line)
		}
	}
}

// methods returns those of the quoted words in the applications' source that one of them takes for a method.
func methods(t *testing.T, all []appkit.App, app string) []string {
	var words []string
	quoted := regexp.MustCompile(`"([a-z_]+)"`)
	for _, path := range append(must.Get(filepath.Glob(app+"/*.go")), must.Get(filepath.Glob("internal/*/*.go"))...) {
		for _, match := range quoted.FindAllSubmatch(must.Get(os.ReadFile(path)), -1) {
			words = append(words, string(match[1]))
		}
	}
	slices.Sort(words)
	network := startWith(t, all)
	return slices.DeleteFunc(slices.Compact(words), func(word string) bool {
		return network.Send("erin", app+" "+word).Code == appkit.CodeUnknownMethod
	})
}
