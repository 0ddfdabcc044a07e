package genesis

import (
	"bufio"
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	"os"
	"path/filepath"
	"slices"
	"unsafe"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/wholefile"
)

// Accounts names the file that lists the accounts which exist at genesis, as
// one 32-byte address after another. Millions of them would make the genesis
// file too large for a client, which has no use for them. Each application
// decides what such an account starts with. No address may be listed twice.
type Accounts struct {
	File  string      `json:"file"` // relative to the genesis file
	Count int         `json:"count"`
	Hash  format.Hash `json:"hash"`
}

// SaveAccounts writes addresses to path, which must lie beside the genesis file.
func SaveAccounts(path string, addresses []format.Address) (Accounts, error) {
	return DescribeAccounts(path, addresses), wholefile.Write(path, addressBytes(addresses), 0o644)
}

// DescribeAccounts returns what [SaveAccounts] would, and writes nothing.
func DescribeAccounts(path string, addresses []format.Address) Accounts {
	return Accounts{File: filepath.Base(path), Count: len(addresses), Hash: format.Sum(addressBytes(addresses))}
}

// AccountsPath returns where the accounts of a genesis that came from [Load] are.
func (g *Genesis) AccountsPath() string { return filepath.Join(g.dir, g.Accounts.File) }

// LoadAccounts reads and checks the accounts of a genesis that came from [Load].
func (g *Genesis) LoadAccounts() ([]format.Address, error) { return g.ReadAccounts(os.ReadFile) }

// ReadAccounts is [Genesis.LoadAccounts] with another way to read the file. The list lies in the bytes that read returns.
func (g *Genesis) ReadAccounts(read func(path string) ([]byte, error)) ([]format.Address, error) {
	if g.Accounts.Count == 0 {
		return nil, nil
	}
	path := g.AccountsPath()
	data, err := read(path)
	if err != nil {
		return nil, fmt.Errorf("read the genesis accounts: %w", err)
	}
	if len(data)/len(format.Address{}) != g.Accounts.Count || format.Sum(data) != g.Accounts.Hash {
		return nil, fmt.Errorf("%s is not the file that the genesis names: copy it from another node", path)
	}
	return unsafe.Slice((*format.Address)(data), g.Accounts.Count), nil
}

// ErrListedTwice is the verdict of [Genesis.CheckAccounts].
var ErrListedTwice = errors.New("an account is listed twice")

// CheckAccounts fails if the file of a genesis that came from [Load] lists an address twice.
// Applications would count its funds twice, and nobody would hold the second.
func (g *Genesis) CheckAccounts() error {
	return eachRepeat(g.eachAccount, func(a format.Address) error { return fmt.Errorf("%s: %w: %s", g.AccountsPath(), ErrListedTwice, a) })
}

// Repeats returns how many of a list's entries an earlier one equals. Only a chain that an earlier release founded can have any.
func Repeats(accounts []format.Address) (repeats uint64) {
	each := func(visit func(format.Address) error) error {
		for _, a := range accounts {
			_ = visit(a) // Nothing here fails.
		}
		return nil
	}
	_ = eachRepeat(each, func(format.Address) error { repeats++; return nil })
	return repeats
}

// eachRepeat passes to found every address that each has visited before.
func eachRepeat(each func(visit func(format.Address) error) error, found func(format.Address) error) error {
	// The file may have gigabytes, so the first pass keeps only a hash of each address.
	seed, hashes := maphash.MakeSeed(), []uint64(nil)
	err := each(func(a format.Address) error {
		hashes = append(hashes, maphash.Comparable(seed, a))
		return nil
	})
	slices.Sort(hashes)
	repeated, seen := map[uint64]bool{}, map[format.Address]bool{}
	for i := 1; i < len(hashes); i++ {
		if hashes[i] == hashes[i-1] {
			repeated[hashes[i]] = true
		}
	}
	if err != nil || len(repeated) == 0 {
		return err
	}
	return each(func(a format.Address) error {
		if seen[a] {
			return found(a)
		}
		if repeated[maphash.Comparable(seed, a)] {
			seen[a] = true
		}
		return nil
	})
}

func (g *Genesis) eachAccount(visit func(format.Address) error) error {
	if g.Accounts.Count == 0 {
		return nil
	}
	file, err := os.Open(g.AccountsPath())
	if err != nil {
		return err
	}
	defer file.Close()
	var a format.Address
	for r, left := bufio.NewReader(file), g.Accounts.Count; left > 0 && err == nil; left-- {
		if _, err := io.ReadFull(r, a[:]); err != nil {
			return fmt.Errorf("read %s: %w", g.AccountsPath(), err)
		}
		err = visit(a)
	}
	return err
}

// addressBytes and LoadAccounts convert in place, since the list may run to
// hundreds of megabytes.
func addressBytes(addresses []format.Address) []byte {
	if len(addresses) == 0 {
		return nil
	}
	return unsafe.Slice(&addresses[0][0], len(addresses)*len(format.Address{}))
}
