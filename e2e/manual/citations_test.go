package manual

import (
	"cmp"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	. "tidewater.example/megablock/e2e/harness"
)

var (
	declaredTest = regexp.MustCompile(`(?m)^func ((?:Test|Fuzz|Benchmark)\w+)\(`)
	citedTest    = regexp.MustCompile("`((?:Test|Fuzz|Benchmark)[A-Z]\\w+)`")
	localLink    = regexp.MustCompile(`\]\(([^)#:"]*)(?:#([^)]*))?\)`)
	heading      = regexp.MustCompile(`(?m)^#+ (.*)$`)
	punctuation  = regexp.MustCompile(`[^\w -]`)
)

// readTree returns the project's files that end in suffix, by path.
func readTree(t *testing.T, suffix string) map[string]string {
	files := map[string]string{}
	Check(t, filepath.WalkDir("../..", func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && (entry.Name() == ".git" || entry.Name() == "bin" || entry.Name() == "node_modules"):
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
		if inJournal(path) {
			continue
		}
		for _, match := range citedTest.FindAllStringSubmatch(text, -1) {
			if !exists[match[1]] {
				t.Errorf("%s cites %s, which does not exist", path, match[1])
			}
		}
	}
}

func TestTheDocumentsLinkOnlyToFilesAndHeadingsThatExist(t *testing.T) {
	pages := readTree(t, ".md")
	for path, text := range pages {
		for _, match := range localLink.FindAllStringSubmatch(text, -1) {
			target := filepath.Join(filepath.Dir(path), cmp.Or(match[1], filepath.Base(path)))
			if _, err := os.Stat(target); err != nil {
				t.Errorf("%s links to %s, which does not exist", path, match[1])
			} else if match[2] != "" && !inJournal(path) && !hasAnchor(pages[target], match[2]) {
				t.Errorf("%s links to %s#%s, which is no heading", path, match[1], match[2])
			}
		}
	}
}

func inJournal(path string) bool { return strings.HasPrefix(path, "../../journal/") }

func hasAnchor(page, anchor string) bool {
	return slices.ContainsFunc(heading.FindAllStringSubmatch(page, -1), func(match []string) bool {
		return strings.ReplaceAll(punctuation.ReplaceAllString(strings.ToLower(match[1]), ""), " ", "-") == anchor
	})
}

func splitReadme(t *testing.T) (manual, knownIssues string) {
	manual, knownIssues, _ = strings.Cut(ReadFile(t, "../../README.md"), "\n## Known issues\n")
	return manual, knownIssues
}

func TestTheReadmeStaysShort(t *testing.T) {
	if manual, rest := splitReadme(t); len(manual) > 8000 || heading.MatchString(rest) {
		t.Errorf("README.md has %d bytes before its known issues, which must come last, and may have 8,000: move details into docs/", len(manual))
	}
}

func TestTheReadmeGivesEachOpenBugALine(t *testing.T) {
	_, listed := splitReadme(t)
	open, _, _ := strings.Cut(ReadFile(t, "../../docs/known-issues.md"), "\n## Limits\n")
	if lines, bugs := strings.Count(listed, "\n- "), strings.Count(open, "\n- "); lines != bugs {
		t.Errorf("README.md lists %d open bugs, and docs/known-issues.md %d", lines, bugs)
	}
}
