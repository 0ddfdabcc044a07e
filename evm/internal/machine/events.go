package machine

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"tidewater.example/megablock/appkit"
	"tidewater.example/megablock/format"
)

// Ethereum's receipts are a leg's output, so the Megablock receipt proves them and the state does not grow
// by them. The output has a block event, and then one event for each message, in the order of the call.
var (
	Blocks = appkit.NewEvent[Block]("block")
	Runs   = appkit.NewEvent[Run]("ran")
	Skips  = appkit.NewEvent[Skip]("skipped")
)

// A Block says in which block a leg ran. Earlier counts the instance's receipts before that leg, so a reader sees any gap.
type Block struct {
	Number  uint64
	Time    uint64 `unit:"time"`
	Earlier uint64
}

// A Run is the receipt of a message.
type Run struct {
	Gas       uint64 // comes first, where the clients look for it
	Succeeded bool
	From      common.Address
	Nonce     uint64
	Logs      []byte // see [PackLogs]
}

// A Skip says why a transaction did not run. It has changed nothing, and may be sent again.
type Skip struct {
	Why string
	// Number is the sender's next nonce, or for lack of padding the size of a call that has room for this transaction alone.
	Number uint64
}

// The reasons for a [Skip], beside the clients' code for a lack of padding.
const (
	NonceLow  = "nonce_low"
	NonceHigh = "nonce_high"
	Funds     = "funds"
	Invalid   = "invalid"
)

// NonceReason is that of a leg which is rejected for [NonceLow] or [NonceHigh].
const NonceReason = "the sender's next nonce is %d"

// A Message is what became of one message of a leg. It has a Run or a Skip.
type Message struct {
	Run  *Run
	Skip *Skip
}

// Report reads a leg's output, and reports whether that names a block. It passes over events that the kit may have added.
func Report(output format.Output) (block Block, messages []Message, named bool) {
	_, events := output.Lists()
	for _, event := range events {
		if run, ok := Runs.Parse(event); ok {
			messages = append(messages, Message{Run: &run})
		} else if skip, ok := Skips.Parse(event); ok {
			messages = append(messages, Message{Skip: &skip})
		} else if b, ok := Blocks.Parse(event); ok {
			block, named = b, true
		}
	}
	return block, messages, named
}

// PackLogs encodes logs without the leading zeros of each word, which lets the usual ones fit beside their call:
//
//	log  = address:20  topics:u8  data_bytes:uvarint  word for each topic, and for each 32 bytes of the data
//	word = size:u8  that many bytes
func PackLogs(logs []*types.Log) (packed []byte) {
	pack := func(word []byte) {
		word = bytes.TrimLeft(word, "\x00")
		packed = append(append(packed, byte(len(word))), word...)
	}
	for _, l := range logs {
		packed = append(append(packed, l.Address[:]...), byte(len(l.Topics)))
		packed = binary.AppendUvarint(packed, uint64(len(l.Data)))
		for _, topic := range l.Topics {
			pack(topic[:])
		}
		for word := range slices.Chunk(l.Data, common.HashLength) {
			pack(word)
		}
	}
	return packed
}

var errLogs = errors.New("the packed logs are malformed")

// UnpackLogs reverses [PackLogs].
func UnpackLogs(packed []byte) ([]*types.Log, error) {
	unpack := func(word []byte) bool {
		if len(packed) == 0 || int(packed[0]) > len(word) || int(packed[0]) >= len(packed) {
			return false
		}
		size := int(packed[0])
		packed = packed[1+copy(word[len(word)-size:], packed[1:]):]
		return true
	}
	logs := []*types.Log{}
	for len(packed) > 0 {
		const head = common.AddressLength + 1
		size, n := binary.Uvarint(packed[min(head, len(packed)):])
		if n <= 0 || size > common.HashLength*uint64(len(packed)) {
			return nil, errLogs
		}
		l := &types.Log{Address: common.Address(packed), Topics: make([]common.Hash, packed[head-1]), Data: make([]byte, size)}
		packed = packed[head+n:]
		for i := range l.Topics {
			if !unpack(l.Topics[i][:]) {
				return nil, errLogs
			}
		}
		for word := range slices.Chunk(l.Data, common.HashLength) {
			if !unpack(word) {
				return nil, errLogs
			}
		}
		logs = append(logs, l)
	}
	return logs, nil
}
