package manual

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	. "tidewater.example/megablock/e2e/harness"
)

var (
	declaredTest = regexp.MustCompile(`(?m)^func ((?:Test|Fuzz|Benchmark)\w+)\(`)
	citedTest    = regexp.MustCompile("`((?:Test|Fuzz|Benchmark)[A-Z]\\w+)`")
	localLink    = regexp.MustCompile(`\]\(([^)#:"]+)(?:#[^)]*)?\)`)
)

// readTree returns the project's files that end in suffix, by path.
func readTree(t *testing.T, suffix string) map[string]string {
	files := map[string]string{}
	Check(t, filepath.WalkDir("../..", func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && (entry.Name() == ".git" || entry.Name() == "bin"):
			return fs.SkipDir
		case !strings.HasSuffix(path, suffix):
			return nil
		}
		text, err := os.ReadFile(path)
		files[path] = string(text)
		return err
	}))
	return files
}

// The journal is left out, since it also speaks of tests that went with their code.
func TestTheDocumentsCiteOnlyTestsThatExist(t *testing.T) {
	exists := map[string]bool{}
	for _, source := range readTree(t, "_test.go") {
		for _, match := range declaredTest.FindAllStringSubmatch(source, -1) {
			exists[match[1]] = true
		}
	}
	for path, text := range readTree(t, ".md") {
		if strings.HasPrefix(path, "../../journal/") {
			continue
		}
		for _, match := range citedTest.FindAllStringSubmatch(text, -1) {
			if !exists[match[1]] {
				t.Errorf("%s cites %s, which does not exist", path, match[1])
			}
		}
	}
}

func TestTheDocumentsLinkOnlyToFilesThatExist(t *testing.T) {
	for path, text := range readTree(t, ".md") {
		for _, match := range localLink.FindAllStringSubmatch(text, -1) {
			if _, err := os.Stat(filepath.Join(filepath.Dir(path), match[1])); err != nil {
				t.Errorf("%s links to %s, which does not exist", path, match[1])
			}
		}
	}
}
