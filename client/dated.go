package client

// Past validators can certify anything at their own heights, so what only they have signed is held against what other nodes show.
// This serves only heights from before charter format 4. Later ones have proofs.

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"connectrpc.com/connect"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/api/apicodec"
	certificates "tidewater.example/megablock/internal/consensus/certificate"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
	"tidewater.example/megablock/proto/megablock/api/v1/apiv1connect"
)

// checkUpheld holds a certificate of past validators to the rule for answers without proof, which [hearing.basis] has.
func (c *Client) checkUpheld(certificate *Certificate) error {
	if len(c.links()) == 1 {
		return nil
	}
	switch height := certificate.Manifest.Height; c.weigh(c.life, certificate, false) {
	case contradicted:
		return unverifiable("past validators have certified two megablocks at height %d, and too few of today's show this one", height)
	case unheard:
		return fmt.Errorf("only past validators certify height %d, and too few of today's answer", height)
	case unshown:
		return &Error{
			Code: apiv1.ErrorCode_ERROR_CODE_PRUNED, Retry: apiv1.Retry_RETRY_NEVER, Oldest: height + 1,
			Message: fmt.Sprintf("only past validators certify height %d, and too few of today's keep it, so ask only a node that you trust", height),
		}
	}
	return nil
}

var errUnconfirmed = errors.New("only past validators certify the reference's use")

// checkDated demands the signatures of each entry that only past validators certify, since in a history the node chooses both the
// height and the transaction. The fate of a reference also needs today's validators, unless its holder has tied it to its time.
func (c *Client) checkDated(ctx context.Context, subject format.Subject, entries []Entry) error {
	for _, e := range entries {
		if leaf := c.verifier.provenLeaf(e.Height); !c.verifier.isDated(e.Certificate) || leaf != nil && e.Certificate.match(leaf) == nil {
			continue
		}
		if e.Tx.Genesis() != c.genesisHash || !e.Tx.Verify() {
			return unverifiable("transaction %s has a wrong signature, or is of another network", e.ID)
		}
		if subject.IsPayment() && !holderSignedExpiry(e.Tx) && c.weigh(ctx, e.Certificate, true) != upheld {
			return fmt.Errorf("%w by transaction %s at height %d, which too few of today's show: if you trust that node, ask it for the receipt", errUnconfirmed, e.ID, e.Height)
		}
	}
	return nil
}

// holderSignedExpiry reports whether the keys that a reference's holder is named after have signed the expiry.
func holderSignedExpiry(tx *format.Tx) bool {
	s := tx.Sections()
	return len(s.Parties) == 0 || !s.HasTimes() && s.Parties[0].Policy.Lock() == s.Parties[0].Account
}

// A standing is what today's nodes say of a certificate.
type standing int

const (
	unheard      standing = iota // too few answer
	unshown                      // too few keep its height
	trusted                      // the client's user has named an archive that shows it, or too few validators, of which none lacks it
	contradicted                 // one shows another, and too few this one
	upheld                       // over a third of the power shows it
)

// A witness is a node that is asked for a certificate.
type witness struct {
	service apiv1connect.NodeServiceClient
	link    *link // nil unless it is an endpoint
	power   int64
	awaited bool // false if it has failed lately
}

// weigh asks the endpoints for their certificate of the same height, and if told to all other validators too.
func (c *Client) weigh(ctx context.Context, certificate *Certificate, askAll bool) standing {
	ctx, cancel := context.WithTimeout(ctx, max(c.retry.timeout(), defaultAfter))
	defer cancel()
	type word struct {
		witness
		standing
	}
	roster := c.Roster(c.verifier.today())
	witnesses := c.reach(ctx, roster, askAll)
	words, awaited := make(chan word, len(witnesses)), 0
	for _, w := range witnesses {
		if w.awaited {
			awaited++
		}
		go func() { words <- word{w, c.testify(ctx, w, certificate)} }()
	}
	var power [upheld + 1]int64
	var said [upheld + 1]bool
	result, h := unheard, hearing{total: roster.Total(), backed: true}
	if c.isOwedAThird() {
		h.reach = h.total
	}
	for range witnesses {
		w := <-words
		said[w.standing], power[w.standing] = true, power[w.standing]+w.power
		h.backing, h.heard, h.lacking = power[upheld], power[upheld]+power[unshown], said[unshown]
		h.archived = h.archived || w.standing == upheld && w.link != nil && c.isArchive(w.link.index)
		switch b := h.basis(); {
		case b == overAThird:
			return upheld
		case h.includesHonest(power[contradicted]):
			return contradicted
		case said[contradicted]:
			result = contradicted
		case b != unconfirmed:
			result = trusted
		case h.mayDoWithFewer():
			result = unshown
		}
		if w.awaited {
			awaited--
		}
		if awaited == 0 && result == trusted && !askAll {
			break
		}
	}
	return result
}

// testify returns one witness's word. It takes a contradiction only with its certificate, so that nobody without the past keys can raise one.
func (c *Client) testify(ctx context.Context, w witness, certificate *Certificate) standing {
	height := uint64(certificate.Manifest.Height)
	if w.link != nil && w.power > 0 && height < w.link.oldest.Load() {
		return unshown
	}
	response, err := w.service.GetRoots(ctx, connect.NewRequest(&apiv1.GetRootsRequest{Height: height, Proof: new(apiv1.Proof)}))
	refusal, _ := errors.AsType[*Error](callError(err))
	switch {
	case err != nil && w.link == nil, errors.Is(ctx.Err(), context.Canceled):
		return unheard
	case refusal != nil && refusal.Code == apiv1.ErrorCode_ERROR_CODE_PRUNED:
		w.link.oldest.Store(uint64(refusal.Oldest))
		return unshown
	case err != nil:
		w.link.silentAt.Store(time.Now().UnixMilli())
		return unheard
	}
	shown := response.Msg.GetCertificate().GetEncoding()
	if _, manifest, _ := certificates.Split(shown); bytes.Equal(manifest, certificate.Manifest.Encode()) {
		return upheld
	}
	if other, err := c.verifier.signatures.Verify(shown); err == nil && uint64(other.Height) == height {
		return contradicted
	}
	return unheard
}

// reach returns the endpoints. If asked it adds the other validators, without a token, until ctx ends.
func (c *Client) reach(ctx context.Context, roster genesis.Roster, all bool) (witnesses []witness) {
	counted := map[int]bool{}
	for _, l := range c.links() {
		w := witness{service: l.service, link: l, awaited: time.Since(time.UnixMilli(l.silentAt.Load())) > avoidFor}
		if v := c.router.validatorAt(l.index); !v.IsVacant() {
			if slot := roster.Slot(v.Name); slot >= 0 && !counted[slot] {
				w.power, counted[slot] = roster.Power(slot), true
			}
		}
		witnesses = append(witnesses, w)
	}
	for slot, v := range roster {
		if !all || counted[slot] || v.Power == 0 || !isURL(v.API) {
			continue
		}
		if transport, err := newTransport(ctx, c.seating.config.TLS); err == nil {
			service := apicodec.NewClient(&http.Client{Transport: transport, CheckRedirect: stay}, v.API, maxReplyBytes)
			witnesses = append(witnesses, witness{service: service, power: v.Power})
		}
	}
	return witnesses
}
