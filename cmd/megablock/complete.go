package main

import (
	"strings"

	"github.com/spf13/cobra"
)

// Completions read only the home, so that they never wait for a network. A home
// that cannot be read completes nothing.

func (c *cli) completeKeys(*cobra.Command, []string, string) ([]string, cobra.ShellCompDirective) {
	return c.keyNames(""), cobra.ShellCompDirectiveNoFileComp
}

// completeLegs offers an application where a leg begins, and an account after @.
func (c *cli) completeLegs(_ *cobra.Command, args []string, word string) (choices []string, _ cobra.ShellCompDirective) {
	switch {
	case len(args) == 0 || strings.HasSuffix(args[len(args)-1], ","):
		if g, err := loadGenesis(c.home); err == nil {
			for _, app := range g.Applications {
				choices = append(choices, app.Name)
			}
		}
	case strings.HasPrefix(word, "@"):
		choices = c.keyNames("@")
	}
	return choices, cobra.ShellCompDirectiveNoFileComp
}

func (c *cli) keyNames(prefix string) (names []string) {
	all, _ := loadAccounts(c.home)
	for _, a := range all {
		names = append(names, prefix+a.Name)
	}
	return names
}
