package main

import (
	"crypto"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/cmd/megablock/internal/signers"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/durable"
	"tidewater.example/megablock/internal/base/usertext"
	"tidewater.example/megablock/internal/base/wholefile"
	"tidewater.example/megablock/internal/node/config"
	"tidewater.example/megablock/internal/node/testnet"
)

const signerSuffix = ".signer"

func signerFile(home config.Home, name string) string {
	return strings.TrimSuffix(home.AccountKeyFile(name), ".key") + signerSuffix
}

// loadSigner returns a named key of any kind.
func loadSigner(home config.Home, name string) (crypto.Signer, error) {
	name = strings.TrimPrefix(name, "@")
	file, err := signers.Load(signerFile(home, name))
	if errors.Is(err, fs.ErrNotExist) {
		return loadAccountKey(home, name)
	}
	return file.Signer(func() ([]byte, error) { return readPassphrase("The passphrase of @" + name + ": ") }), err
}

func encrypted(file signers.File) (signers.File, error) {
	passphrase, err := readPassphrase("A passphrase, without which the key is lost: ", "Again: ")
	if err == nil && len(passphrase) == 0 {
		err = errors.New("the passphrase is empty")
	}
	if err != nil {
		return file, err
	}
	return file.Encrypted(passphrase), nil
}

func (c *cli) saveSigner(name string, file signers.File) error {
	path := signerFile(c.home, name)
	if err := saveNamed(c.home, name, func() error {
		return errors.Join(durable.MakeDir(vfs.Default, filepath.Dir(path)), wholefile.Create(path, file.Encode(), 0o600))
	}); err != nil {
		return err
	}
	return c.show(accountAt(name, file.Address))
}

func (c *cli) newKeyCommand() *cobra.Command {
	var (
		kind    string
		encrypt bool
	)
	cmd := &cobra.Command{
		Use:   "new NAME",
		Short: "Create a key",
		Args:  cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, args []string) error {
			if kind == "ed25519" && !encrypt {
				created, err := saveAccount(c.home, args[0], testnet.Key("", ""))
				if err != nil {
					return err
				}
				return c.show(created)
			}
			file, err := signers.New(kind)
			if err == nil && encrypt {
				file, err = encrypted(file)
			}
			if err != nil {
				return err
			}
			return c.saveSigner(args[0], file)
		},
	}
	cmd.Flags().StringVar(&kind, "kind", "ed25519", "the `curve`: ed25519, or p256 or secp256k1, whose signatures cost more")
	// It is off by default, since a script could then sign nothing unattended. Turn it on for a key that a person uses. See journal/decisions/kinds-of-keys.md.
	cmd.Flags().BoolVar(&encrypt, "encrypt", false, "protect it with a passphrase, from the terminal or the file that "+passphraseVariable+" names")
	return cmd
}

func (c *cli) encryptKeyCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "encrypt NAME",
		Short: "Protect a key with a passphrase",
		Long:  "The passphrase comes from the terminal, or from the file that " + passphraseVariable + " names. Copies and backups of the key's file stay as they are.",
		Args:  cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, args []string) error {
			name := strings.TrimPrefix(args[0], "@")
			address, err := encryptKey(c.home, name)
			if err != nil {
				return err
			}
			return c.show(accountAt(name, address))
		},
	}
}

// encryptKey leaves no plain file of a key behind. After a crash, the plain one may lie beside the encrypted one, and a repeat ends the job.
func encryptKey(home config.Home, name string) (format.Address, error) {
	target, plain := signerFile(home, name), home.AccountKeyFile(name)
	file, err := signers.Load(target)
	hasSigner := !errors.Is(err, fs.ErrNotExist)
	if hasSigner && err != nil {
		return file.Address, err
	}
	source := target
	switch key, err := loadAccountKey(home, name); {
	case err == nil && (!hasSigner || file.Sealed != nil && file.Address == format.AddressOf(key)):
		file, source = signers.Of(key), plain
	case !hasSigner:
		return file.Address, err
	case file.Secret == nil:
		return file.Address, fmt.Errorf("@%s is encrypted already, or another program keeps it", name)
	}
	if err := checkOnlyName(source); err != nil {
		return file.Address, err
	}
	if file, err = encrypted(file); err == nil {
		err = wholefile.Write(target, file.Encode(), 0o600)
	}
	if err == nil && source == plain { // only now that the other is on the disk
		err = errors.Join(os.Remove(plain), durable.SyncDir(vfs.Default, filepath.Dir(plain)))
	}
	return file.Address, err
}

// checkOnlyName fails if a file's content would outlive that name.
func checkOnlyName(path string) error {
	info, err := os.Lstat(path)
	if err != nil {
		return err
	}
	if target, err := os.Readlink(path); err == nil {
		return fmt.Errorf("%s is a link to %s, which would keep the key unencrypted: move that file here first", path, target)
	}
	if stat, ok := info.Sys().(*syscall.Stat_t); ok && stat.Nlink > 1 {
		return fmt.Errorf("%s has another name, which would keep the key unencrypted: remove that hard link first", path)
	}
	return nil
}

func (c *cli) externalKeyCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "external NAME PUBLIC-KEY-FILE -- PROGRAM [ARGUMENT...]",
		Short: "Name a key that another program keeps, as in a hardware module",
		Long: `The public key is of Ed25519, P-256 or secp256k1, in PEM or DER. For each signature the program is run, with what is to be signed on its
standard input: the message for Ed25519, and otherwise its SHA-256. It writes the signature to its standard output, in 64 bytes or ASN.1.
It is tried once now, on bytes that are no transaction.`,
		Example: "  megablock keys external vault vault.der -- pkcs11-tool --module /usr/lib/softhsm/libsofthsm2.so --pin env:PIN --id 01 --sign --mechanism ECDSA",
		Args:    cobra.MinimumNArgs(3),
		RunE: func(_ *cobra.Command, args []string) error {
			public, err := usertext.ReadFile(args[1]) // which leaves DER as it is, since that begins with no byte order mark
			if err != nil {
				return err
			}
			file, err := signers.External(public, args[2:])
			if err != nil {
				return fmt.Errorf("%s: %w", args[1], err)
			}
			if err := trySigner(file.Signer(nil), file.Address); err != nil {
				return err
			}
			return c.saveSigner(args[0], file)
		},
	}
}

// trySigner has a key seal a proposal for a network that cannot exist, before anybody pays to its address.
func trySigner(signer crypto.Signer, address format.Address) error {
	t := client.Transaction{Sections: format.Sections{Reference: 1, NotAfter: 1}}
	t.Act(format.OneKey(address).Party(), client.NodeLeg(format.MethodRevoke))
	p, err := client.Propose(format.Sum([]byte(rand.Text())), t)
	if err != nil {
		return err
	}
	return p.Sign(signer)
}
