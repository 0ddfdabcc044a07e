package execute

import (
	"context"
	"encoding/binary"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/mesh"
)

// The request is a part, and the reply the first height of that application's rules.
var rulesFromTopic = mesh.Topic{ID: 0x34, Class: mesh.Sync, MaxBytes: 8, Followers: true}

func (x *Executor) serveRulesFrom(_ context.Context, _ mesh.Peer, request []byte) ([]byte, error) {
	if len(request) != 1 || int(request[0]) >= len(x.apps()) {
		return nil, format.ErrMalformed
	}
	from, err := x.apps()[request[0]].RulesFrom()
	return binary.BigEndian.AppendUint64(nil, uint64(from)), err
}

func (p peers) rulesFrom(ctx context.Context, validator mesh.Peer, part format.Part) (format.Height, error) {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	reply, err := p.Call(ctx, validator, rulesFromTopic, []byte{byte(part)})
	if err != nil {
		return 0, err
	} else if len(reply) != rulesFromTopic.MaxBytes {
		return 0, format.ErrMalformed
	}
	return format.Height(binary.BigEndian.Uint64(reply)), nil
}
