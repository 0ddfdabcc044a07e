package supervise

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

var (
	// reference matches $NAME, ${NAME} and $(NAME). Unlike os.Expand, it lets the rest of a shell's script stay as it is.
	reference = regexp.MustCompile(`\$(\w+|\{\w+\}|\(\w+\))`)
	// stray matches a variable that nothing will replace. It stands in a single word, which is no script,
	// and either begins a path in capitals or looks like one of ours.
	stray = regexp.MustCompile(`^(\S*[=:])?\$[{(]?[A-Z_][A-Z\d_]*[})]?(/\S*)?$|^\S*\$[{(]?(?i:ABCI|MEGABLOCK)\S*$`)
)

func nameIn(reference string) string { return strings.Trim(reference, "${}()") }

// Define puts variables into the process's environment, and replaces them in its command. It refuses a command that would take
// a variable's name for a file's. The names in later are for the process itself to replace.
func (p *Process) Define(variables map[string]string, later ...string) error {
	names := slices.Sorted(maps.Keys(variables))
	known, command := slices.Concat(names, later), slices.Clone(p.Command)
	for i, word := range command {
		unknown := word
		for _, spelling := range reference.FindAllString(word, -1) {
			if slices.Contains(known, nameIn(spelling)) {
				unknown = strings.Replace(unknown, spelling, "/", 1)
			}
			if value, ours := variables[nameIn(spelling)]; ours {
				if err := p.checkUnused(spelling, value); err != nil {
					return err
				}
			}
		}
		if stray.MatchString(unknown) {
			return fmt.Errorf("nothing replaces the variable in %s: a command may name only $%s", word, strings.Join(known, ", $"))
		}
		command[i] = reference.ReplaceAllStringFunc(word, func(spelling string) string {
			if value, ours := variables[nameIn(spelling)]; ours {
				return value
			}
			return spelling
		})
	}
	p.Command = command
	for _, name := range names {
		p.Env = append(p.Env, name+"="+variables[name])
	}
	return nil
}

// checkUnused fails if the process has stored something under a variable's very name. It would start without that.
func (p *Process) checkUnused(spelling, value string) error {
	path, err := filepath.Abs(filepath.Join(p.Dir, spelling))
	if err != nil {
		return err
	}
	if _, err := os.Lstat(path); err == nil {
		return fmt.Errorf("'%s' may hold its state: stop the node, move what is in there to %s, and remove that directory", path, value)
	}
	return nil
}
