package node

import (
	"bytes"
	"crypto/ed25519"
	"encoding/pem"
	"errors"
	"io/fs"
	"maps"
	"os"
	"slices"
	"strings"

	"tidewater.example/megablock/internal/app/protocol"
	"tidewater.example/megablock/internal/base/keyfile"
	"tidewater.example/megablock/internal/base/wholefile"
	"tidewater.example/megablock/internal/node/config"
)

// successionFile holds a node's [protocol.Endpoint.Succession]. It is no secret, and keys/ may be read-only.
func successionFile(home config.Home) string { return home.Path("succession.pem") }

func loadSuccession(home config.Home) (succession [][]byte, _ error) {
	text, err := os.ReadFile(successionFile(home))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		succession = append(succession, block.Bytes)
	}
	return succession, err
}

// nameSuccessor has the node key vouch for the one that is about to replace it, if some application may have pinned it.
func (s *settings) nameSuccessor() error {
	sections := slices.Collect(maps.Values(s.config.Applications))
	if current, err := LoadConfig(s.home); err == nil {
		sections = slices.AppendSeq(sections, maps.Values(current.Applications))
	}
	if !slices.ContainsFunc(sections, func(a config.Application) bool { return strings.HasPrefix(a.Address, "tls:") }) {
		return nil
	}
	key, keyErr := keyfile.Load(s.home.NodeKeyFile())
	next, nextErr := keyfile.Load(s.home.Successor().NodeKeyFile())
	succession, err := loadSuccession(s.home)
	if err := errors.Join(keyErr, nextErr, err); err != nil || key.Equal(next) {
		return err
	}
	step, err := protocol.NameSuccessor(key, next.Public().(ed25519.PublicKey))
	if err != nil {
		return err
	}
	var text []byte
	for _, step := range slices.CompactFunc(append(succession, step), bytes.Equal) {
		text = append(text, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: step})...)
	}
	return wholefile.Write(successionFile(s.home), text, 0o644)
}
