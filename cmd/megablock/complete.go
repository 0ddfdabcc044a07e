package main

import (
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"tidewater.example/megablock/apps"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/format/schema"
)

// Completions read only the home, so that they never wait for a network. A home
// that cannot be read completes nothing.

func (c *cli) completeKeys(*cobra.Command, []string, string) ([]string, cobra.ShellCompDirective) {
	return c.keyNames(""), cobra.ShellCompDirectiveNoFileComp
}

// completeLegs offers an application where a leg begins, an account after @, and otherwise what the
// application's schema allows.
func (c *cli) completeLegs(cmd *cobra.Command, args []string, word string) (choices []string, _ cobra.ShellCompDirective) {
	leg := words(args)
	for slices.Contains(leg, ",") {
		leg = leg[slices.Index(leg, ",")+1:]
	}
	switch {
	case len(leg) == 0:
		if g, err := loadGenesis(c.home); err == nil {
			for _, app := range g.Applications {
				choices = append(choices, app.Name)
			}
		}
	case strings.HasPrefix(word, "@"):
		choices = c.keyNames("@")
	case len(leg) == 1:
		for _, e := range c.entries(cmd, leg[0]) {
			choices = append(choices, cobra.CompletionWithDesc(e.Name, e.Arguments.String()))
		}
	default:
		if e, _ := c.entries(cmd, leg[0]).Find(leg[1]); len(leg)-2 < len(e.Arguments) {
			choices = cobra.AppendActiveHelp(c.completeField(e.Arguments[len(leg)-2]), e.Usage())
		}
	}
	return choices, cobra.ShellCompDirectiveNoFileComp
}

// entries returns what a command can ask of an application. It goes by the last schema that
// was fetched, or else by that of the built-in application with the name.
func (c *cli) entries(cmd *cobra.Command, application string) schema.Entries {
	if !format.ValidName(application) {
		return nil
	}
	kept, _ := os.ReadFile(schemaFile(c.home, application))
	described, _ := schema.Parse(kept)
	if builtIn, ok := apps.Lookup(application); ok && described == nil {
		described = builtIn.Describe()
	}
	switch call, _ := cmd.Flags().GetBool("call"); {
	case described == nil || cmd.Name() == "schema":
		return nil
	case call:
		return described.Queries
	case cmd.Name() == "query":
		return described.Tables
	}
	return described.Methods
}

func (c *cli) completeField(f schema.Field) (choices []string) {
	switch {
	case f.Type == schema.Address:
		return c.keyNames("@")
	case f.Type == schema.Portion:
		return []string{"all"}
	case f.Name == "asset":
		if g, err := loadGenesis(c.home); err == nil {
			for _, app := range g.Applications {
				choices = append(choices, app.Issues...)
			}
		}
	}
	return choices
}

func (c *cli) keyNames(prefix string) (names []string) {
	all, _ := loadAccounts(c.home)
	for _, a := range all {
		names = append(names, prefix+a.Name)
	}
	return names
}
