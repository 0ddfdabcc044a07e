package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/usertext"
	"tidewater.example/megablock/internal/base/wholefile"
	"tidewater.example/megablock/internal/node/config"
)

const policySuffix = ".policy"

func policyFile(home config.Home, name string) string {
	return strings.TrimSuffix(home.AccountKeyFile(name), ".key") + policySuffix
}

func jointAccount(name string, policy format.Policy) account {
	return account{name, policy.Lock(), policy.Checksummed(), &policy}
}

func (c *cli) joinCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "join NAME THRESHOLD @KEY...",
		Short: "Name an account for which any THRESHOLD of some keys must sign",
		Long: `Its address follows from the threshold and the keys, so it needs no transaction, and whoever joins the same
keys gets the same address. The keys may be others': write their addresses. One of one names another's key.
An account of several keys cannot be a member. Its address begins with mbp1, where a key's begins with mb1.`,
		Example: "  megablock keys join treasury 2 @alice @bob @mb1...",
		Args:    cobra.MinimumNArgs(3),
		RunE: func(_ *cobra.Command, args []string) error {
			policy, err := c.readPolicy(args[1], args[2:])
			if err != nil {
				return err
			}
			text, _ := json.MarshalIndent(policy, "", "  ") // None of its types can fail.
			file := policyFile(c.home, args[0])
			if err := saveNamed(c.home, args[0], func() error {
				return errors.Join(os.MkdirAll(filepath.Dir(file), 0o700), wholefile.Create(file, append(text, '\n'), 0o644))
			}); err != nil {
				return err
			}
			return c.show(jointAccount(args[0], policy))
		},
	}
}

func (c *cli) readPolicy(threshold string, words []string) (format.Policy, error) {
	needed, err := strconv.Atoi(threshold)
	if err != nil {
		return format.Policy{}, fmt.Errorf("the threshold is how many of the keys must sign, not %q", threshold)
	}
	known, err := loadAccounts(c.home)
	if err != nil {
		return format.Policy{}, err
	}
	var keys []format.Address
	for _, word := range words {
		key, err := known.readAccount(word)
		if err != nil {
			return format.Policy{}, err
		}
		if err := known.checkChecksummed(word); err != nil {
			return format.Policy{}, err
		}
		if needed == 1 && len(words) == 1 && !key.IsKey() { // That only names it, and no policy will take the name.
			return format.OneKey(key), nil
		}
		if len(known.policy(key).Keys) > 1 || format.NamesSeveralKeys(strings.TrimPrefix(strings.TrimSpace(word), "@")) {
			return format.Policy{}, fmt.Errorf("%s is several keys itself, and a policy holds only single ones", word)
		}
		keys = append(keys, key)
	}
	return format.NewPolicy(needed, keys...)
}

func loadPolicy(home config.Home, name string) (account, error) {
	var policy format.Policy
	text, err := usertext.ReadFile(policyFile(home, name))
	if err == nil {
		err = usertext.DecodeJSON(text, &policy)
	}
	if err == nil {
		policy, err = format.NewPolicy(policy.Threshold, policy.Keys...)
	}
	if err != nil && !errors.Is(err, format.ErrNoKey) { // Its other members may be enough to sign.
		return account{}, fmt.Errorf("%s: %w", policyFile(home, name), err)
	}
	return jointAccount(name, policy), nil
}

// readAccount reads a name or an address, with or without its @, unless it looks mistyped.
func (as accounts) readAccount(word string) (format.Address, error) {
	word = "@" + strings.TrimPrefix(strings.TrimSpace(word), "@")
	value, err := as.readValue(word)
	if err != nil {
		return format.Address{}, err
	}
	return value.Address(), as.checkPayees([]string{word})
}

// policy returns what a lock stands for. One that the home does not know is taken for a key.
func (as accounts) policy(lock format.Address) format.Policy {
	for _, a := range as {
		if a.Address == lock && a.Policy != nil {
			return *a.Policy
		}
	}
	return format.OneKey(lock)
}

// holder returns the name of the home's private key for an address, or "".
func (as accounts) holder(key format.Address) string {
	for _, a := range as {
		if a.Address == key && a.Policy == nil {
			return a.Name
		}
	}
	return ""
}

// name returns an address as a person would write it.
func (as accounts) name(address format.Address) string {
	return respell(as.withNames(address.Value().String()), format.Address.Checksummed)
}
