package config

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// A Home is the directory of one node:
//
//	config.toml         the operator's choices
//	MEMBERS             there once the node has served only members
//	pass                admits a follower that no validator lists
//	genesis.json        the network's, with accounts.bin if it funds accounts
//	keys/node.key       authenticates the node's connections
//	keys/consensus.key  signs its votes; a follower has none
//	keys/operator.key   votes in the council; the node does not need it
//	keys/operator.address  its address, or that of a key which was made elsewhere
//	keys/accounts/      keys that sign transactions, by name
//	signer/             what that key has signed; never delete, copy or restore it
//	data/               all that can be fetched again; config.toml may move it
//	seen/               the highest height that a command has verified
//	logs/NAME.log       each application's output
//	run/                pid files and sockets
//
// The last four need no backup. A client's home needs only a genesis and accounts.
type Home string

// Path resolves a path from the configuration.
func (h Home) Path(path string) string {
	if filepath.IsAbs(path) {
		return path
	}
	return filepath.Join(string(h), path)
}

// ConfigFile returns the path of the configuration.
func (h Home) ConfigFile() string { return h.Path("config.toml") }

// MembersMark returns the file that keeps a node from serving anyone by mistake.
func (h Home) MembersMark() string { return h.Path("MEMBERS") }

// NetworkMark returns the file in which a follower notes whether the validators serve only members.
func (h Home) NetworkMark() string { return h.Path("NETWORK") }

// MountMark returns the file in which an archive notes where the disks with its data are mounted.
func (h Home) MountMark() string { return h.Path("MOUNT") }

// PassRequestFile returns the path of the note of how a follower's pass was asked for, by which it renews that.
func (h Home) PassRequestFile() string { return h.Path("pass.json") }

// PassFile returns the path of the pass by which a follower finds its own sources.
func (h Home) PassFile() string { return h.Path("pass") }

// GenesisFile returns the path of the genesis.
func (h Home) GenesisFile() string { return h.Path("genesis.json") }

// NodeKeyFile returns the path of the node's private key.
func (h Home) NodeKeyFile() string { return h.Path("keys/node.key") }

// ConsensusKeyFile returns the path of the validator's voting key.
func (h Home) ConsensusKeyFile() string { return h.Path("keys/consensus.key") }

// OperatorKeyFile returns the path of the key that a validator makes for its operator, unless it is given an address.
func (h Home) OperatorKeyFile() string { return h.Path("keys/operator.key") }

// OperatorAddressFile returns the path of the address that a validator names as its operator's.
func (h Home) OperatorAddressFile() string { return h.Path("keys/operator.address") }

// SignerDir returns the directory of the record of what the voting key has signed.
func (h Home) SignerDir(c Config) string { return h.Path(c.Signer.Record) }

// AccountKeyFile returns the path of a named account's private key.
func (h Home) AccountKeyFile(name string) string { return h.Path("keys/accounts/" + name + ".key") }

// LogFile returns the path of an application's output.
func (h Home) LogFile(name string) string { return h.Path("logs/" + name + ".log") }

// SeenDir is where commands keep the highest height that they have verified, of
// the network with that genesis hash.
func (h Home) SeenDir(genesis string) string { return h.Path("seen/" + genesis) }

// RunDir returns the directory of files that matter only while the node runs.
func (h Home) RunDir() string { return h.Path("run") }

// NodePIDFile returns the path of the node's pid file.
func (h Home) NodePIDFile() string { return h.Path("run/node.pid") }

// ApplicationPIDFile returns the path of a supervised application's pid file.
func (h Home) ApplicationPIDFile(name string) string { return h.Path("run/app." + name + ".pid") }

// maxSocketPath is the longest Unix socket path on macOS. Linux allows 107 bytes.
const maxSocketPath = 103

// Socket returns the path at which a supervised application listens, and
// creates [Home.RunDir] and the socket's directory, which only this user can enter.
// They are the same, unless the home's path is too long for a socket: then the latter is in /tmp.
func (h Home) Socket(name string) (string, error) {
	dir, err := filepath.Abs(h.RunDir())
	if err != nil {
		return "", err
	}
	file := name + ".sock"
	if len(filepath.Join(dir, file)) > maxSocketPath {
		if err := os.MkdirAll(dir, 0o700); err != nil {
			return "", err
		}
		digest := sha256.Sum256([]byte(dir))
		dir = fmt.Sprintf("/tmp/megablock-%x", digest[:8])
	}
	return filepath.Join(dir, file), makePrivateDir(dir)
}

// makePrivateDir creates dir or checks it. Whoever can write there can pose as
// an application.
func makePrivateDir(dir string) error {
	if err := os.Mkdir(dir, 0o700); !errors.Is(err, fs.ErrExist) {
		return err
	}
	info, err := os.Lstat(dir)
	if err != nil {
		return err
	}
	stat, ok := info.Sys().(*syscall.Stat_t)
	if !ok || !info.IsDir() || info.Mode().Perm() != 0o700 || int(stat.Uid) != os.Geteuid() {
		return fmt.Errorf("%s must be a directory that only this user can enter: remove it", dir)
	}
	return nil
}

// Successor returns where the keys wait that are to replace the node's. It has the layout of a home.
func (h Home) Successor() Home { return Home(h.Path("next")) }
