package client

import (
	"fmt"

	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

// objections are the refusals of one read that blame the request, one for each endpoint.
type objections struct {
	router *router
	pruned *Error // the one that says so and names the lowest height
	prunes int    // how many do
	others []objection
}

type objection struct {
	*Error
	endpoint int
}

// add records a refusal, and reports whether that one is now certain.
func (o *objections) add(endpoint int, refusal *Error) bool {
	if refusal.Code == apiv1.ErrorCode_ERROR_CODE_PRUNED {
		if o.pruned == nil || refusal.Oldest <= o.pruned.Oldest {
			o.pruned = refusal
		}
		o.prunes++
		return false
	}
	o.others = append(o.others, objection{refusal, endpoint})
	return o.confirmed(refusal, sameWords)
}

func sameCode(a, b *Error) bool  { return a.Code == b.Code }
func sameWords(a, b *Error) bool { return sameCode(a, b) && a.Message == b.Message }

// confirmed reports whether more than a third of the power, or every endpoint, has said the same.
func (o *objections) confirmed(refusal *Error, same func(a, b *Error) bool) bool {
	var t testimony
	for _, other := range o.others {
		if same(refusal, other.Error) {
			t.add(o.router, other.endpoint)
		}
	}
	return t.convincing(o.router) || t.unanimous(o.router)
}

// verdict returns the error of a read that ends with these refusals, of which there is at least one.
func (o *objections) verdict() error {
	for _, said := range o.others {
		if o.confirmed(said.Error, sameWords) {
			return said.Error
		}
	}
	// Honest nodes may differ in their words, as when they stand at different heights.
	for _, said := range o.others {
		if o.confirmed(said.Error, sameCode) {
			doubted := *said.Error
			doubted.Message = "too few confirm these words: " + doubted.Message
			return &doubted
		}
	}
	if o.pruned != nil {
		pruned := *o.pruned
		if pruned.Unheard = len(o.router.everyone) - o.prunes; pruned.Unheard > 0 {
			pruned.Message += fmt.Sprintf(" (%d of %d nodes have not answered, and may have it)", pruned.Unheard, len(o.router.everyone))
		}
		return &pruned
	}
	return fmt.Errorf("%w: the nodes refuse for different reasons; one says, and too few confirm: %s", ErrGaveUp, o.others[0].Error.Error())
}
