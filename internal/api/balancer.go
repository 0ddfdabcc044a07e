package api

import (
	"context"
	"time"

	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

// retireAfter is how long a node sends a connection's calls elsewhere before it has the client replace that connection.
// It keeps a client that reaches this very node again from making a handshake for every call.
const retireAfter = time.Second

// retireIfUseless ends a connection, once its calls are done, if the node keeps answering that another must be used.
// A load balancer gives new connections to ready nodes, but leaves open ones alone, and so does a changed DNS record.
// The client's retries would all come back here.
func retireIfUseless(ctx context.Context, why refusal, now time.Time) {
	c, ok := ctx.Value(callKey{}).(*call)
	if !ok || why.code != apiv1.ErrorCode_ERROR_CODE_CATCHING_UP && why.code != apiv1.ErrorCode_ERROR_CODE_DISSENTING {
		return
	}
	first := &c.connection.firstSentElsewhere
	if first.CompareAndSwap(nil, &now); now.Sub(*first.Load()) >= retireAfter {
		c.Header().Set("Connection", "close") // HTTP/2 makes a GOAWAY of it.
	}
}
