package genesis

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/codec"
)

// tagGenesis differs from the first byte of everything that package format hashes.
const tagGenesis = 'G'

// Hash identifies a valid genesis. Transactions, votes and lapses all sign it.
// It covers everything but the directions: where the validators listen, and what
// the accounts' file is called. docs/reference/encoding.md writes out what is hashed.
//
// Its cost grows with the number of validators, so keep the result.
func (g *Genesis) Hash() format.Hash {
	g = g.Founding()
	b := codec.AppendBytes([]byte{tagGenesis}, g.Network)
	b = codec.AppendUint(b, uint64(g.Time.Unix()))
	b = codec.AppendUint(b, g.Time.Nanosecond())
	b = codec.AppendUint(b, uint64(g.BlockInterval.Nanoseconds()))
	b = codec.AppendUint(b, g.Window)
	b = appendBool(b, g.Quarantine)
	b = codec.AppendList(b, g.Validators, Validator.append)
	b = codec.AppendList(b, g.Applications, Application.append)
	b = codec.AppendUint(b, g.Accounts.Count)
	b = append(b, g.Accounts.Hash[:]...)
	founded := len(g.Founders) > 0 || g.Prices != nil
	if founded || slices.ContainsFunc(g.Applications, func(a Application) bool { return a.MaxGrowth != 0 }) {
		b = codec.AppendList(b, g.Applications, func(a Application, b []byte) []byte { return codec.AppendUint(b, a.MaxGrowth) })
	}
	if founded {
		b = append(codec.AppendUint(b, len(g.Founders)), addressBytes(g.Founders)...)
	}
	if p := g.Prices; p != nil {
		b = appendUints(b, p.Byte, p.Leg, p.Growth, p.Row, p.PublicRate, p.FounderRows, p.FounderRate, p.FounderCredit)
	}
	hash := format.Sum(b)
	if g.Format == 0 {
		return hash
	}
	b = append(appendUints([]byte{tagGenesis}, 0, g.Format), hash[:]...) // No network's name is empty.
	return format.Sum(codec.AppendList(b, g.Validators, func(v Validator, b []byte) []byte { return append(b, v.Operator[:]...) }))
}

func (v Validator) append(b []byte) []byte {
	b = codec.AppendBytes(b, v.Name)
	b = codec.AppendUint(b, uint64(v.Power))
	b = append(b, v.ConsensusKey[:]...)
	return append(b, v.NodeKey[:]...)
}

func (a Application) append(b []byte) []byte {
	b = codec.AppendBytes(b, a.Name)
	b = appendBool(b, a.SinglesOnly)
	b = codec.AppendList(b, a.Issues, func(asset string, b []byte) []byte {
		return codec.AppendBytes(b, asset)
	})
	b = codec.AppendList(b, slices.Sorted(maps.Keys(a.Holdings)), func(asset string, b []byte) []byte {
		return codec.AppendUint(codec.AppendBytes(b, asset), a.Holdings[asset])
	})
	return codec.AppendBytes(b, a.compactConfig())
}

func (a Application) compactConfig() []byte {
	var config bytes.Buffer
	if len(a.Config) > 0 {
		if err := json.Compact(&config, a.Config); err != nil {
			panic(fmt.Sprintf("genesis: hash of an unchecked genesis: %v", err))
		}
	}
	return config.Bytes()
}

func appendBool(b []byte, set bool) []byte {
	if set {
		return append(b, 1)
	}
	return append(b, 0)
}
