package abci

import (
	"bufio"
	"bytes"
	"fmt"

	"github.com/cometbft/cometbft/abci/types"
	gogoproto "github.com/cosmos/gogoproto/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"tidewater.example/megablock/internal/base/protoweight"
)

// How much more than its own size a reply's lists may weigh. The results of a block
// are honestly dense: one that passed can have two bytes.
const (
	slackBytes        = 64 << 20
	resultsSlackBytes = 512 << 20
)

type message interface {
	gogoproto.Message
	Marshal() ([]byte, error)
	Unmarshal([]byte) error
}

// A replyCodec is ABCI's encoding for gRPC.
type replyCodec struct{}

func (replyCodec) Name() string { return "proto" }

func (replyCodec) Marshal(v any) ([]byte, error) { return v.(message).Marshal() }

func (replyCodec) Unmarshal(b []byte, v any) (err error) {
	if _, ok := v.(*types.ResponseFinalizeBlock); ok {
		if b, err = blockResults.read(&fieldReader{in: bufio.NewReader(bytes.NewReader(b))}, uint64(len(b))); err != nil {
			return err
		}
	}
	return decodeReply(b, v.(message))
}

// decodeReply weighs a reply before it decodes it.
func decodeReply(b []byte, m message) error {
	schema, err := gogoproto.HybridResolver.FindDescriptorByName(protoreflect.FullName(gogoproto.MessageName(m)))
	if err != nil {
		return err
	}
	limit := protoweight.Limit{Slack: slackBytes}
	if _, ok := m.(*types.ResponseFinalizeBlock); ok {
		limit.Slack = resultsSlackBytes
	}
	if err := limit.Check(b, schema.(protoreflect.MessageDescriptor)); err != nil {
		return fmt.Errorf("%s: %w", schema.Name(), err)
	}
	return m.Unmarshal(b)
}
