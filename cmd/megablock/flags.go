package main

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"tidewater.example/megablock/internal/base/usertext"
)

// guardFlags has a command, and all below it, refuse a command line whose flags could mean two things.
func guardFlags(root *cobra.Command, args []string) {
	root.PersistentPreRunE = func(cmd *cobra.Command, _ []string) (problems error) {
		if cmd.DisableFlagParsing {
			return nil
		}
		given := map[*pflag.Flag][]string{}
		// A copy of the flags is parsed, which sets nothing, and has succeeded once.
		flags := *cmd.Flags()
		_ = flags.ParseAll(ownArguments(cmd, args), func(f *pflag.Flag, text string) error {
			given[f] = append(given[f], text)
			return nil
		})
		cmd.Flags().VisitAll(func(f *pflag.Flag) {
			if err := checkFlag(cmd.Flags(), f, given[f], args); err != nil {
				problems = errors.Join(problems, fmt.Errorf("--%s: %w", f.Name, err))
			}
		})
		return problems
	}
}

// ownArguments returns a command line without the names that lead to its command.
func ownArguments(cmd *cobra.Command, args []string) []string {
	_, own, _ := cmd.Root().Find(args) // It has been found once.
	return own
}

var (
	leadingZero = regexp.MustCompile(`(^|[,+-])0[\d_]`)
	flagWord    = regexp.MustCompile(`^(--|-[a-z]|--[a-z][a-z-]*(=(?s:.*))?)$`)
)

func isBlank(text string) bool { return strings.TrimSpace(text) == "" }

// looksLikeFlag also knows a flag's name behind one dash, or a typographic one as a word processor makes of two.
func looksLikeFlag(all *pflag.FlagSet, text string) bool {
	bare := strings.TrimLeft(text, dashes)
	name, _, _ := strings.Cut(bare, "=")
	return flagWord.MatchString(text) || bare != text && all.Lookup(name) != nil
}

const dashes = "-–—"

// checkFlag is given each text that a command line sets a flag to.
func checkFlag(all *pflag.FlagSet, f *pflag.Flag, given, args []string) error {
	_, isList := f.Value.(pflag.SliceValue)
	kind := f.Value.Type()
	for _, text := range given {
		switch {
		case looksLikeFlag(all, text) && !slices.Contains(args, "--"+f.Name+"="+text):
			return fmt.Errorf("it has no value, and would take %s for one: if that is meant, write --%s=%[1]s", text, f.Name)
		case f.Name != "memo" && isBlank(text), strings.HasSuffix(kind, "Slice") && slices.ContainsFunc(strings.Split(text, ","), isBlank):
			return errors.New("a value is empty, as that of an unset variable is: give one, or leave the flag out")
		case text != given[0] && !isList:
			return fmt.Errorf("it is given twice, as %q and as %q, and takes one value", given[0], text)
		case strings.Contains(kind, "int") && leadingZero.MatchString(text):
			return fmt.Errorf("%s would be read as octal: leave out the leading zero", text)
		}
		if _, err := strconv.ParseUint(text, 10, 64); f.Name == "reference" && err != nil { // 2027_1_11 and 2027_11_1 are one number.
			return fmt.Errorf("write it in decimal digits alone, not as %s", text)
		}
	}
	isURL := f.Name == "database" && strings.Contains(f.Value.String(), "://") // Its escapes look like a variable of Windows.
	if kind, _ := pflag.UnquoteUsage(f); !isList && !isURL && (kind == "file" || kind == "directory" || kind == "unix:PATH") {
		return usertext.CheckPath(strings.TrimPrefix(f.Value.String(), "unix:"))
	}
	return nil
}
