package main

import (
	"errors"
	"fmt"
	"regexp"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"tidewater.example/megablock/internal/base/usertext"
)

// guardFlags has a command, and all below it, refuse flags that could mean two things.
func guardFlags(root *cobra.Command) {
	var watch func(*cobra.Command)
	watch = func(cmd *cobra.Command) {
		cmd.LocalFlags().VisitAll(func(f *pflag.Flag) {
			if kind := f.Value.Type(); kind != "bool" && kind != "stringSlice" && kind != "stringArray" {
				f.Value = &watchedValue{Value: f.Value}
				if f.DefValue == "[]" || f.DefValue == "0s" { // Help would show it as a default.
					f.DefValue = ""
				}
			}
		})
		for _, sub := range cmd.Commands() {
			watch(sub)
		}
	}
	watch(root)
	root.PersistentPreRunE = func(cmd *cobra.Command, _ []string) (problems error) {
		cmd.Flags().VisitAll(func(f *pflag.Flag) {
			if err := checkFlag(f); err != nil {
				problems = errors.Join(problems, fmt.Errorf("--%s: %w", f.Name, err))
			}
		})
		return problems
	}
}

// A watchedValue remembers each text that it was set to.
type watchedValue struct {
	pflag.Value
	given []string
}

func (v *watchedValue) Set(text string) error {
	v.given = append(v.given, text)
	return v.Value.Set(text)
}

var leadingZero = regexp.MustCompile(`(^|[,+-])0[\d_]`)

func checkFlag(f *pflag.Flag) error {
	v, ok := f.Value.(*watchedValue)
	if !ok {
		return nil
	}
	_, isList := v.Value.(pflag.SliceValue)
	for _, text := range v.given {
		if text != v.given[0] && !isList {
			return fmt.Errorf("it is given twice, as %q and as %q, and takes one value", v.given[0], text)
		}
		if strings.Contains(v.Type(), "int") && leadingZero.MatchString(text) {
			return fmt.Errorf("%s would be read as octal: leave out the leading zero", text)
		}
	}
	if kind, _ := pflag.UnquoteUsage(f); kind == "file" || kind == "directory" || kind == "unix:PATH" {
		return usertext.CheckPath(strings.TrimPrefix(v.String(), "unix:"))
	}
	return nil
}
