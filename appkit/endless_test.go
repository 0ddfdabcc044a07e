package appkit

import (
	"context"
	"errors"
	"testing"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/app/protocol"
	"tidewater.example/megablock/internal/base/knownbug"
)

func TestASingleThatNeverEndsIsRejected(t *testing.T) {
	bug := knownbug.Expect(t, "a method that loops without touching the state holds its application for good")
	host := noError(Open(newTallyApp(t).App, tallyOptions()))
	defer host.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	items := []protocol.Item{{Sender: Address{1}, Single: true, Legs: []protocol.Leg{{Call: format.EncodeCall("hang")}}}}
	_, err := host.Execute(ctx, protocol.ExecuteRequest{Parent: noError(host.Info(ctx)).Version, Height: 1, Items: items})
	if errors.Is(err, context.DeadlineExceeded) {
		bug.Errorf("it has no result after a hundred times what the meter allows")
	}
}
