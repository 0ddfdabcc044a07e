package main

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"tidewater.example/megablock/cmd/megablock/internal/signers"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/keyfile"
	"tidewater.example/megablock/internal/node/config"
)

type account struct {
	Name        string         `json:"name"`
	Address     format.Address `json:"address"`
	Checksummed string         `json:"checksummed"`
	Policy      *format.Policy `json:"policy,omitempty"` // unless it is a key
}

func newAccount(name string, key ed25519.PrivateKey) account {
	return accountAt(name, format.AddressOf(key))
}

func accountAt(name string, address format.Address) account {
	return account{name, address, address.Checksummed(), nil}
}

func (a account) writeText(w io.Writer) {
	if fmt.Fprintf(w, "@%s\t%s", a.Name, a.Checksummed); a.Policy != nil {
		fmt.Fprintf(w, "\t%d of %d keys", a.Policy.Threshold, len(a.Policy.Keys))
	}
	fmt.Fprintln(w)
}

type accounts []account

func (as accounts) writeText(w io.Writer) {
	for _, a := range as {
		a.writeText(w)
	}
}

func (c *cli) keysCommand() *cobra.Command {
	list := func(*cobra.Command, []string) error {
		all, err := loadAccounts(c.home)
		if err != nil {
			return err
		}
		return c.show(all)
	}
	cmd := &cobra.Command{
		Use:   "keys",
		Short: "List and create the named keys that sign transactions",
		Long:  "Each key is a private file under keys/accounts in the home. Write @NAME for its address in any command.",
		Args:  cobra.NoArgs,
		RunE:  list,
	}
	cmd.AddCommand(&cobra.Command{
		Use:   "list",
		Short: "List the keys and their addresses",
		Args:  cobra.NoArgs,
		RunE:  list,
	}, c.newKeyCommand(), c.encryptKeyCommand(), c.externalKeyCommand(), c.memberCommand(), c.joinCommand())
	return cmd
}

func saveAccount(home config.Home, name string, key ed25519.PrivateKey) (account, error) {
	return newAccount(name, key), saveNamed(home, name, func() error { return keyfile.Save(home.AccountKeyFile(name), key) })
}

// saveNamed saves a key or a policy, unless its name is unfit or taken by either.
func saveNamed(home config.Home, name string, save func() error) error {
	if !format.ValidName(name) {
		return fmt.Errorf("%q cannot name a key: use up to %d letters, digits, '_' or '-'", name, format.MaxNameBytes)
	}
	for _, file := range []string{home.AccountKeyFile(name), signerFile(home, name), policyFile(home, name)} {
		if _, err := os.Lstat(file); err == nil {
			return fmt.Errorf("%s already has a key named %s: choose another name", home, name)
		}
	}
	return save()
}

func loadAccountKey(home config.Home, name string) (ed25519.PrivateKey, error) {
	key, err := keyfile.Load(home.AccountKeyFile(name))
	if _, other := os.Lstat(signerFile(home, name)); errors.Is(err, fs.ErrNotExist) && other == nil {
		return nil, fmt.Errorf("@%s is encrypted, external or of another curve, and this takes a plain key of Ed25519", name)
	} else if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s has no key named %s: see 'megablock keys'", home, name)
	}
	return key, err
}

// loadAccounts returns the home's named keys and policies, sorted by name.
func loadAccounts(home config.Home) (accounts, error) {
	files, err := os.ReadDir(filepath.Dir(home.AccountKeyFile("any")))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	all := accounts{}
	for _, file := range files {
		if strings.HasPrefix(file.Name(), ".") { // as macOS leaves beside a file that it copies
			continue
		}
		suffix := filepath.Ext(file.Name())
		load, known := accountLoaders[suffix]
		if !known {
			continue
		}
		a, err := load(home, strings.TrimSuffix(file.Name(), suffix))
		if err != nil {
			return nil, err
		}
		if slices.ContainsFunc(all, func(other account) bool { return other.Name == a.Name && other.Address != a.Address }) {
			return nil, fmt.Errorf("@%s would stand for two accounts: rename %s", a.Name, filepath.Join(filepath.Dir(home.AccountKeyFile(a.Name)), file.Name()))
		}
		all = append(all, a)
	}
	return all, nil
}

// accountLoaders read each kind of file under keys/accounts, by its suffix. None asks for a passphrase.
var accountLoaders = map[string]func(home config.Home, name string) (account, error){
	policySuffix: loadPolicy,
	".key": func(home config.Home, name string) (account, error) {
		key, err := loadAccountKey(home, name)
		if err != nil {
			return account{}, err
		}
		return newAccount(name, key), nil
	},
	signerSuffix: func(home config.Home, name string) (account, error) {
		file, err := signers.Load(signerFile(home, name))
		return accountAt(name, file.Address), err
	},
}
