//go:build linux

package main

import (
	"cmp"
	"fmt"
	"go/ast"
	"go/doc"
	"go/parser"
	"go/token"
	"maps"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// A goPackage is described by go help list. Its directories are relative to the repository's root.
type goPackage struct {
	ImportPath, Dir                    string
	GoFiles, TestGoFiles, XTestGoFiles []string

	module string
}

// A test is a test, fuzz test, example or benchmark, with what its source says about how to run it.
type test struct {
	pkg        *goPackage
	name, file string

	class   class
	slow    bool     // it may skip or shrink under -short
	cores   int      // 0 if it does not say
	runs    []string // the flags of each run
	race    []string // likewise, under the race detector
	changed []string // if there are any, the gate runs it only if one of these paths has changed
}

func (t *test) isBenchmark() bool { return strings.HasPrefix(t.name, "Benchmark") }

var testName = regexp.MustCompile(`^(Test|Fuzz|Benchmark)($|\P{Ll})`)

// scan finds the tests of some packages.
func scan(packages []*goPackage) ([]*test, error) {
	sources := map[*goPackage]map[string]*ast.File{}
	calls, mentions := graph{}, graph{}
	for _, p := range packages {
		files, err := parseTestCode(p)
		if err != nil {
			return nil, err
		}
		sources[p] = files
		for _, file := range files {
			addFile(p.ImportPath, file, calls, mentions)
		}
	}
	// To take a quick test for slow only runs it twice, so any mention counts there. To take a test
	// in real time for one in fake time would starve it, so only calls count for the class.
	slow := mentions.reaching("testing.Short")
	fake := calls.reaching("testing/synctest.Test")
	large := calls.reaching(harnessPath + ".TakeDisk")

	var tests []*test
	for _, p := range packages {
		testFiles := slices.Concat(p.TestGoFiles, p.XTestGoFiles)
		var shared []*ast.CommentGroup
		for _, name := range testFiles {
			file := sources[p][name]
			shared = append(shared, slices.DeleteFunc(slices.Clone(file.Comments), func(c *ast.CommentGroup) bool { return c.Pos() > file.Package })...)
		}
		for _, name := range testFiles {
			for _, function := range testFunctions(sources[p][name]) {
				id := p.ImportPath + "." + function.Name.Name
				t := &test{pkg: p, name: function.Name.Name, file: path.Join(p.Dir, name), class: clock, runs: []string{""}}
				t.slow = slow[id] || slow[p.ImportPath+".TestMain"] || slow[p.ImportPath+".init"]
				if large[id] {
					t.class = disk
				} else if fake[id] {
					t.class = compute
				}
				if err := cmp.Or(t.obey(shared...), t.obey(function.Doc)); err != nil {
					return nil, fmt.Errorf("%s: %s: %w", t.file, t.name, err)
				}
				if isLeftOutOfRaceBuilds(sources[p][name]) {
					t.race = []string{"never"}
				}
				tests = append(tests, t)
			}
		}
	}
	return tests, nil
}

func isLeftOutOfRaceBuilds(file *ast.File) bool {
	return slices.ContainsFunc(file.Comments, func(group *ast.CommentGroup) bool {
		return slices.ContainsFunc(group.List, func(c *ast.Comment) bool { return c.Text == "//go:build !race" })
	})
}

// parseTestCode returns a package's test files by name, and its other files too if it is a library for tests.
func parseTestCode(p *goPackage) (map[string]*ast.File, error) {
	files, isLibrary := map[string]*ast.File{}, false
	for _, name := range slices.Concat(p.GoFiles, p.TestGoFiles, p.XTestGoFiles) {
		file, err := parser.ParseFile(token.NewFileSet(), filepath.Join(p.Dir, name), nil, parser.ParseComments|parser.SkipObjectResolution)
		if err != nil {
			return nil, err
		}
		files[name] = file
		if slices.Contains(p.GoFiles, name) && slices.ContainsFunc(file.Imports, func(i *ast.ImportSpec) bool { return i.Path.Value == `"testing"` }) {
			isLibrary = true
		}
	}
	maps.DeleteFunc(files, func(name string, _ *ast.File) bool { return !isLibrary && slices.Contains(p.GoFiles, name) })
	return files, nil
}

// testFunctions returns those that go test can run.
func testFunctions(file *ast.File) (functions []*ast.FuncDecl) {
	checked := map[string]bool{}
	for _, example := range doc.Examples(file) {
		checked["Example"+example.Name] = example.Output != "" || example.EmptyOutput
	}
	for _, declaration := range file.Decls {
		f, ok := declaration.(*ast.FuncDecl)
		if ok && f.Recv == nil && f.Name.Name != "TestMain" && (testName.MatchString(f.Name.Name) || checked[f.Name.Name]) {
			functions = append(functions, f)
		}
	}
	return functions
}

// obey applies the directives in some comments.
func (t *test) obey(comments ...*ast.CommentGroup) error {
	directives := map[string][]string{}
	for _, group := range comments {
		if group == nil {
			continue
		}
		for _, comment := range group.List {
			if directive, ok := strings.CutPrefix(comment.Text, "//gate:"); ok {
				name, value, _ := strings.Cut(directive, " ")
				directives[name] = append(directives[name], value)
			}
		}
	}
	for name, values := range directives {
		switch name {
		case "class":
			if t.class = class(values[0]); !slices.Contains([]class{compute, clock, disk, quiet}, t.class) {
				return fmt.Errorf("there is no class %q", t.class)
			}
		case "cores":
			if t.cores, _ = strconv.Atoi(values[0]); t.cores < 1 {
				return fmt.Errorf("%q is no number of cores", values[0])
			}
		case "run":
			t.runs = values
		case "race":
			t.race = values
		case "changed":
			t.changed = strings.Fields(strings.Join(values, " "))
		default:
			return fmt.Errorf("there is no directive //gate:%s", name)
		}
	}
	return nil
}

// A graph maps each declaration to those that use it. It knows no types: a function or variable is
// named PACKAGE.NAME, and all of a package's methods of one name are PACKAGE..NAME.
type graph map[string][]string

// reaching returns the declarations that use target, directly or through others.
func (g graph) reaching(target string) map[string]bool {
	reached := map[string]bool{}
	for next := []string{target}; len(next) > 0; next = next[1:] {
		for _, user := range g[next[0]] {
			if !reached[user] {
				reached[user], next = true, append(next, user)
			}
		}
	}
	return reached
}

// addFile notes which functions each of a file's declarations calls, and which names it mentions at all.
func addFile(pkg string, file *ast.File, calls, mentions graph) {
	unqualified, imported := []string{pkg}, map[string]string{}
	for _, spec := range file.Imports {
		importPath := strings.Trim(spec.Path.Value, `"`)
		switch {
		case spec.Name == nil:
			imported[path.Base(importPath)] = importPath
		case spec.Name.Name == ".":
			unqualified = append(unqualified, importPath)
		default:
			imported[spec.Name.Name] = importPath
		}
	}
	withMethods := slices.AppendSeq(slices.Clone(unqualified), maps.Values(imported))
	link := func(g graph, user string, packages []string, name string) {
		for _, p := range packages {
			g[p+"."+name] = append(g[p+"."+name], user)
		}
	}
	// use reports whether an expression is the name of a function or variable.
	use := func(g graph, user string, e ast.Node) bool {
		switch e := e.(type) {
		case *ast.Ident:
			link(g, user, unqualified, e.Name)
			return true
		case *ast.SelectorExpr:
			if x, ok := e.X.(*ast.Ident); ok && imported[x.Name] != "" {
				link(g, user, []string{imported[x.Name]}, e.Sel.Name)
				return true
			}
		}
		return false
	}
	for name, bodies := range declarations(file) {
		user := pkg + "." + name
		visit := func(node ast.Node) bool {
			switch node := node.(type) {
			case *ast.CallExpr:
				use(calls, user, node.Fun)
			case *ast.SelectorExpr:
				link(mentions, user, withMethods, "."+node.Sel.Name)
			}
			return !use(mentions, user, node)
		}
		for _, body := range bodies {
			ast.Inspect(body, visit)
		}
	}
}

// declarations returns a file's functions, methods and variables, by their names as a [graph] has them.
func declarations(file *ast.File) map[string][]ast.Node {
	found := map[string][]ast.Node{}
	ast.Inspect(file, func(node ast.Node) bool {
		switch node := node.(type) {
		case *ast.FuncDecl:
			name := node.Name.Name
			if node.Recv != nil {
				name = "." + name
			}
			found[name] = append(found[name], node)
			return false
		case *ast.ValueSpec:
			for _, name := range node.Names {
				found[name.Name] = append(found[name.Name], node)
			}
			return false
		}
		return true
	})
	return found
}
