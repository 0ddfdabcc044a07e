package manual

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	. "tidewater.example/megablock/e2e/harness"
)

// A snippet is a fenced block of a document.
type snippet struct{ language, text string }

func snippets(t *testing.T, document string) (all []snippet) {
	for _, match := range regexp.MustCompile("(?ms)^```(\\w*)\n(.*?)^```$").FindAllStringSubmatch(ReadFile(t, document), -1) {
		all = append(all, snippet{match[1], match[2]})
	}
	return all
}

// shell runs a script that must succeed, with the program under test on its
// path, and returns its output. Nothing that it started outlives it.
func shell(t *testing.T, dir, script string) string {
	t.Helper()
	cmd := exec.CommandContext(Patient(t), "bash", "-euo", "pipefail", "-c", script)
	cmd.Dir, cmd.WaitDelay = dir, time.Second
	cmd.Env = append(cmd.Environ(), "PATH="+filepath.Dir(Megablock())+":"+os.Getenv("PATH"), "TMPDIR="+t.TempDir())
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGTERM) }
	output, err := cmd.CombinedOutput()
	if err != nil {
		t.Fatalf("%s\n%v:\n%s", script, err, output)
	}
	return string(output)
}

// otherTerminal runs dev in the background, and exports the home that it prints.
const otherTerminal = `
GOMAXPROCS=2 %[1]s --validators 2 --block-interval %[2]v >%[3]q 2>&1 &
trap 'kill $!; wait' EXIT
until grep -qs 'export MEGABLOCK_HOME' %[3]q; do kill -0 $! || { cat %[3]q; exit 1; }; sleep 0.05; done
eval "$(grep 'export MEGABLOCK_HOME' %[3]q)"
`

// follow does what a guide says, as one shell session from the repository's root.
// A text block lists, in order, lines that the commands before it print, with …
// for anything. Any other block must be an excerpt from the sources.
func follow(t *testing.T, guide string, sources ...string) {
	const next = "-- next snippet --"
	var script, code string
	for _, source := range sources {
		code += strings.ReplaceAll(ReadFile(t, source), "\t", "")
	}
	all := snippets(t, guide)
	for _, s := range all {
		switch {
		case s.language == "sh" && strings.HasPrefix(s.text, "megablock dev"):
			script += fmt.Sprintf(otherTerminal, strings.TrimSpace(s.text), BlockInterval, filepath.Join(t.TempDir(), "dev.log"))
		case s.language == "sh":
			script += s.text
		case s.language != "text" && !strings.Contains(code, strings.ReplaceAll(s.text, "\t", "")):
			t.Errorf("this is not in %s:\n%s", sources, s.text)
		}
		script += "echo '" + next + "'\n"
	}
	outputs := strings.Split(shell(t, "../..", script), next)
	for i, s := range all {
		if s.language != "text" {
			continue
		}
		pattern := strings.NewReplacer("…", ".*", "\n", `\n(?:.*\n)*`).Replace(regexp.QuoteMeta(s.text))
		if !regexp.MustCompile(`(?m)^` + pattern).MatchString(outputs[i-1]) {
			t.Errorf("%s\nprinted:%s\nwant:\n%s", all[i-1].text, outputs[i-1], s.text)
		}
	}
}

func TestTheApplicationGuide(t *testing.T) {
	Need(t, "bash", "jq")
	TakeSlot(t)
	follow(t, "../../docs/use/guide-application.md", "../../examples/tips/main.go", "../../examples/tips/main_test.go")
	shell(t, "../../examples/tips", "go vet") // its own go.mod is up to date
}

func TestTheBondGuide(t *testing.T) {
	Need(t, "bash", "jq")
	TakeSlot(t)
	follow(t, "../../docs/use/guide-bond.md", "../../examples/bonds/main.go")
}

func TestTheIssuersGuide(t *testing.T) {
	Need(t, "bash")
	TakeSlot(t)
	follow(t, "../../docs/use/issuers.md")
}

func TestTheClientGuide(t *testing.T) {
	Need(t, "bash", "curl", "jq", "node")
	TakeSlot(t)
	follow(t, "../../docs/use/guide-client.md", "../../examples/bundle.mjs")
}

func TestTheTypeScriptGuide(t *testing.T) {
	Need(t, "bash", "node", "npm")
	if _, err := os.Stat("../../clients/typescript/node_modules"); err != nil {
		t.Skip("it installs packages, so run npm ci in clients/typescript first")
	}
	TakeSlot(t)
	follow(t, "../../docs/use/guide-typescript.md", "../../clients/typescript/examples/settle.ts")
}

func TestTheSolidityGuide(t *testing.T) {
	Need(t, "bash", "jq", "node", "npm")
	if _, err := os.Stat("../../evm/node_modules"); err != nil {
		t.Skip("it installs packages, so run npm ci in evm first")
	}
	TakeSlot(t)
	follow(t, "../../docs/use/guide-solidity.md", "../../evm/examples/Toll.sol")
}

func TestTheCouncilsGuide(t *testing.T) {
	Need(t, "bash")
	TakeSlot(t)
	follow(t, "../../docs/run/council.md")
}

func TestCompletionAndVersion(t *testing.T) {
	Need(t, "bash")
	t.Parallel()
	home := filepath.Join(t.TempDir(), "home")
	Run(t, "testnet", "--out", home)
	for line, want := range map[string]string{
		"sta":                         "status",
		"tx --from a":                 "alice",
		"query led":                   "ledger",
		"query ledger account @":      "@bob",
		"tx ledger withdraw USD 5, e": "exchange",
	} {
		WantText(t, Run(t, append([]string{"__complete", "--home", home}, strings.Fields(line)...)...), want)
	}
	shell(t, home, "source <(megablock completion bash); complete -p megablock")

	version := RunJSON[struct{ Release, Go string }](t, "version")
	if version.Release == "" || !strings.HasPrefix(version.Go, "go") {
		t.Errorf("version printed %+v", version)
	}
	WantText(t, Run(t, "--version"), version.Release)
}
