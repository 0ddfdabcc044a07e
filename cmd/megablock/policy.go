package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"tidewater.example/megablock/client"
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
	var force bool
	cmd := &cobra.Command{
		Use:   "join NAME THRESHOLD @KEY...",
		Short: "Name an account for which any THRESHOLD of some keys must sign",
		Long: `Its address follows from the threshold and the keys, so it needs no transaction, and whoever joins the same
keys gets the same address. An account of several keys cannot be a member, and an address does not show whether it is one.
So write another's key as 'megablock keys member' shows it to its owner. One of one only names an address, which may be any.`,
		Example: "  megablock keys join treasury 2 @alice @bob @mbk1...",
		Args:    cobra.MinimumNArgs(3),
		RunE: func(_ *cobra.Command, args []string) error {
			policy, err := c.readPolicy(args[1], args[2:], force)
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
	// It is off by default, since what such an account gets can be lost: see journal/bugs/command/joint-account-taken-for-a-key.md.
	cmd.Flags().BoolVar(&force, "force", false, "take each mb1... for a single key, as for one in a hardware module")
	return cmd
}

type memberView struct {
	Member string `json:"member"`
}

func (v memberView) writeText(w io.Writer) { fmt.Fprintln(w, "@"+v.Member) }

func (c *cli) memberCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "member NAME",
		Short: "Show a key's address as 'keys join' takes it in another home",
		Args:  cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, args []string) error {
			key, err := loadSigner(c.home, args[0])
			if err != nil {
				return err
			}
			address, err := client.AddressOf(key)
			if err != nil {
				return err
			}
			return c.show(memberView{address.Member()})
		},
	}
}

func (c *cli) readPolicy(threshold string, words []string, force bool) (format.Policy, error) {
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
		if needed == 1 && len(words) == 1 { // That only names it, and no policy will take the name.
			return format.OneKey(key), nil
		}
		text := strings.TrimPrefix(strings.TrimSpace(word), "@")
		if len(known.policy(key).Keys) > 1 || format.NamesSeveralKeys(text) {
			return format.Policy{}, fmt.Errorf("%s is several keys itself, and a policy holds only single ones", word)
		}
		if declared := format.NamesOneKey(text) && !format.ValidName(text); key.IsKey() && !declared && known.holder(key) == "" && !force {
			return format.Policy{}, fmt.Errorf("%s may be several keys itself, and then nobody could sign for it here: write what 'megablock keys member NAME' shows its owner", word)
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
