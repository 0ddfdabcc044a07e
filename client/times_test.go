package client_test

import (
	"errors"
	"testing"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/api/apitest"
	"tidewater.example/megablock/internal/base/must"
	ts "tidewater.example/megablock/internal/base/typescripttest"
)

func TestNoClientSendsTimesThatFormat2CannotKeep(t *testing.T) {
	t.Parallel()
	n := paidOnce(t)
	c, file := n.client(), client.Transaction{Key: apitest.Key, Sections: format.Sections{Reference: 2, NotAfter: 1 << 50}}
	file.Act(format.OneKey(payer).Party(), sink)
	file.Cosigners = append(file.Cosigners, apitest.Key)
	signed := must.Get(c.Sign(file))
	_, submitted := c.Submit(t.Context(), file)
	_, all := c.SubmitAll(t.Context(), []client.Transaction{file})
	_, sent := c.SubmitSigned(t.Context(), signed)
	for _, err := range []error{submitted, all, sent} {
		if !errors.Is(err, client.ErrTimesNotKept) {
			t.Errorf("got %v", err)
		}
	}
	ts.Concludes(t, "^Unsettled: .*Malformed: one leg cannot be held", n.Genesis, 0, ts.Question{"send", signed.Bytes})
	if n.Offered() > 0 {
		t.Error("it was sent")
	}
}
