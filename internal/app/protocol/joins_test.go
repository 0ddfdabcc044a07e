package protocol

import (
	"context"
	"errors"
	"testing"

	"tidewater.example/megablock/internal/base/knownbug"
	"tidewater.example/megablock/internal/base/must"
)

// unjoining is a program that an upgrade has left without joined legs.
type unjoining struct{ echo }

func (a unjoining) Info(ctx context.Context) (Info, error) {
	info, err := a.echo.Info(ctx)
	info.Joins = false
	return info, err
}

func TestJoinedLegsStopNoProgramThatHasDroppedThem(t *testing.T) {
	bug := knownbug.Expect(t, "anybody's joined legs stop a program that has dropped them in an upgrade")
	client := connect(t, unjoining{})
	must.Get(client.Info(t.Context()))
	joined := Item{Single: true, Legs: []Leg{{Call: []byte("withdraw")}, {Call: []byte("deposit")}}}
	switch _, err := client.Execute(t.Context(), ExecuteRequest{Rules: 1, Items: []Item{joined}}); {
	case errors.Is(err, ErrUnavailable):
		bug.Errorf("%v", err)
	case err != nil:
		t.Error(err)
	}
}
