package manual

import (
	"cmp"
	"fmt"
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
		return anchorOf(match[1]) == anchor
	})
}

func anchorOf(title string) string {
	return strings.ReplaceAll(punctuation.ReplaceAllString(strings.ToLower(title), ""), " ", "-")
}

func splitReadme(t *testing.T) (manual, listed string) {
	manual, listed, _ = strings.Cut(ReadFile(t, "../../README.md"), "\n## Known issues\n")
	return manual, listed
}

func TestTheReadmeStaysShort(t *testing.T) {
	if manual, rest := splitReadme(t); len(manual) > 8000 || heading.MatchString(rest) {
		t.Errorf("README.md has %d bytes before its known issues, which must come last, and may have 8,000: move details into docs/", len(manual))
	}
}

// knownIssues returns the entries of docs/known-issues.md, by the anchor of their section.
func knownIssues(t *testing.T) map[string][]string {
	entries := map[string][]string{}
	for _, section := range strings.Split(ReadFile(t, "../../docs/known-issues.md"), "\n## ")[1:] {
		title, _, _ := strings.Cut(section, "\n")
		entries[anchorOf(title)] = strings.Split(section, "\n- ")[1:]
	}
	return entries
}

func TestTheReadmeCountsTheOpenBugsOfEachKind(t *testing.T) {
	_, listed := splitReadme(t)
	entries := knownIssues(t)
	delete(entries, "limits")
	for anchor, bugs := range entries {
		if want := fmt.Sprintf("#%s) (%d)", anchor, len(bugs)); !strings.Contains(listed, want) {
			t.Errorf("README.md lacks a link that ends in %q", want)
		}
	}
}

var (
	// graveSections are those whose entries all concern money or safety.
	graveSections = []string{"a-key-signs-twice", "money-is-at-risk", "an-answer-is-wrong", "access-is-too-wide"}
	// harm has the words in which any other entry says that money or safety is at stake. Add those of a new kind of harm.
	harm = regexp.MustCompile(`(?i)signs? twice|\bforks?\b|\bforge|\bvoid|data is lost|loses? money|pays? twice|wrong answer|` +
		`show any chain|applied later|time ahead for good|others' payments|follower is fed`)
	// A line of the README names each entry that it stands for by quoting some of its words in a comment.
	quotation = regexp.MustCompile(`<!-- (.*?) -->`)
)

func TestTheReadmeListsExactlyTheIssuesOfMoneyOrSafety(t *testing.T) {
	var unlisted []string
	for anchor, entries := range knownIssues(t) {
		isGrave := slices.Contains(graveSections, anchor)
		unlisted = append(unlisted, slices.DeleteFunc(entries, func(entry string) bool { return !isGrave && !harm.MatchString(entry) })...)
	}
	_, listed := splitReadme(t)
	for _, item := range strings.Split(listed, "\n- ")[1:] {
		line, _, _ := strings.Cut(item, "\n")
		quotes := quotation.FindAllStringSubmatch(line, -1)
		if quotes == nil {
			t.Errorf("this line of README.md quotes no known issue in a comment: %s", line)
		}
		for _, quote := range quotes {
			before := len(unlisted)
			unlisted = slices.DeleteFunc(unlisted, func(entry string) bool { return strings.Contains(entry, quote[1]) })
			if found := before - len(unlisted); found != 1 {
				t.Errorf("README.md quotes %q, which is in %d further known issues of money or safety, want 1", quote[1], found)
			}
		}
	}
	for _, entry := range unlisted {
		t.Errorf("README.md has no line for this issue of money or safety: %s", entry)
	}
}
