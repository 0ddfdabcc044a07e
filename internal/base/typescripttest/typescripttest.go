// Package typescripttest tells the TypeScript client the very lies that a Go test has made, so that
// the two clients cannot drift apart. Each check is a subtest, which skips under -short, without
// Node, or before npm ci in clients/typescript.
package typescripttest

import (
	"bytes"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"testing"

	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/slowtest"
)

// A Question is the name of one in clients/typescript/test/witness.ts, and then its arguments.
type Question []any

// witness is bundled in memory, since tests of other packages may be compiling into dist.
var witness = sync.OnceValues(func() ([]byte, error) {
	dir := filepath.Join(filepath.Dir(string(must.Get(exec.Command("go", "env", "GOMOD").Output()))), "clients", "typescript")
	cmd := exec.Command(filepath.Join(dir, "node_modules", ".bin", "esbuild"), "test/witness.ts", "--bundle", "--platform=node", "--format=esm",
		`--tsconfig-raw={"compilerOptions": {"target": "es2023", "baseUrl": ".", "paths": {"#platform": ["./src/platform/node.ts"]}}}`)
	cmd.Dir, cmd.Stderr = dir, os.Stderr
	return cmd.Output()
})

// ask returns the client's answer from each of a list of URLs, or from the whole network if given its nearest validator.
func ask[W []string | int](t *testing.T, g *genesis.Genesis, q Question, whom W) (answers []string) {
	slowtest.SkipIfShort(t)
	program, err := witness()
	if _, noNode := exec.LookPath("node"); noNode != nil || errors.Is(err, fs.ErrNotExist) {
		t.Skip("it needs Node, and npm ci in clients/typescript")
	}
	must.Do(err)
	cmd := exec.CommandContext(t.Context(), "node", "--input-type=module", "-", string(must.Get(json.Marshal([]any{string(must.Get(g.File())), q, whom}))))
	cmd.Stdin, cmd.Stderr = bytes.NewReader(program), t.Output()
	output, err := cmd.Output()
	if err != nil {
		t.Fatal(err)
	}
	must.Do(json.Unmarshal(output, &answers))
	return answers
}

func refused(answer string) bool { return strings.HasPrefix(answer, "refused: ") }

// NotFooled asks an honest node and a liar. The client must accuse the liar, or make no use of what it forged.
func NotFooled(t *testing.T, g *genesis.Genesis, honest, liar string, q Question) {
	t.Run("TypeScript", func(t *testing.T) {
		answers := ask(t, g, q, []string{honest, liar})
		if t.Log(answers[1]); refused(answers[0]) || !refused(answers[1]) && answers[1] != answers[0] {
			t.Errorf("an honest node gives %s", answers[0])
		}
	})
}

// Briefly is the timeout, in milliseconds, of a question on which the client should give up.
const Briefly = 1000

// Concludes has a client of all validators ask one of them first. Its answer in JSON, or its error, must match a pattern.
func Concludes(t *testing.T, pattern string, g *genesis.Genesis, first int, q Question) {
	t.Run("TypeScript", func(t *testing.T) {
		answer := ask(t, g, q, first)[0]
		if t.Logf("%.300s", answer); !regexp.MustCompile(pattern).MatchString(answer) {
			t.Errorf("%s: want %s", q[0], pattern)
		}
	})
}

// Answer returns what [Concludes] matches.
func Answer(t *testing.T, g *genesis.Genesis, first int, q Question) string {
	return ask(t, g, q, first)[0]
}

// Number returns the answer to a question for a figure.
func Number(t *testing.T, g *genesis.Genesis, q Question) int {
	return must.Get(strconv.Atoi(ask(t, g, q, 0)[0]))
}

// Believes checks whether the client believes evidence, which needs no node.
func Believes(t *testing.T, want bool, g *genesis.Genesis, q Question) {
	t.Run("TypeScript", func(t *testing.T) {
		if answer := ask(t, g, q, []string{""})[0]; refused(answer) == want {
			t.Error(answer)
		}
	})
}
