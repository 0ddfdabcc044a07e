package workload

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"tidewater.example/megablock/format"
)

// Payments makes all of a stream's requests payments in the ledger, with the keys, deadlines and signers that real ones have.
type Payments struct {
	// Payers is how many accounts pay, in the whole run. The stream's senders skew the draw among them.
	Payers int `json:"payers" must:"exist"`
	// Gateways is the least number of workers, which share all payers and do not talk to each other.
	Gateways int `json:"gateways"`
	// Signers are drawn for each payer, and all else for each payment.
	Signers        []Choice[Signers]      `json:"signers"`
	SponsoredShare float64                `json:"sponsored_share"` // is sent and paid for by another key
	Shapes         []Choice[PaymentShape] `json:"shapes"`
	Once           []Choice[Once]         `json:"once"`
	// Deadline counts from the intended send time, and below zero has passed already. It goes with a key.
	Deadline []Choice[Seconds] `json:"deadline_s"`
	// KeepMinutes is for how long after its deadline a key is remembered. Zero is the least, [format.LeastKeep].
	KeepMinutes int     `json:"keep_min"`
	Resend      *Resend `json:"resend"`
}

// A Choice is a value with its weight in a draw. The schema writes it as [value, weight].
type Choice[T any] struct {
	Value  T
	Weight float64
}

// UnmarshalJSON implements [json.Unmarshaler].
func (c *Choice[T]) UnmarshalJSON(b []byte) error {
	var pair []json.RawMessage
	if err := json.Unmarshal(b, &pair); err != nil || len(pair) != 2 {
		return fmt.Errorf("%s is no [value, weight]", b)
	}
	return errors.Join(json.Unmarshal(pair[0], &c.Value), json.Unmarshal(pair[1], &c.Weight))
}

// MarshalJSON implements [json.Marshaler].
func (c Choice[T]) MarshalJSON() ([]byte, error) { return json.Marshal([]any{c.Value, c.Weight}) }

// Signers is an account's policy: "1", or a threshold of so many keys, as in "2/3".
type Signers string

// Policy returns the threshold and the number of keys, or zeros if it is malformed.
func (s Signers) Policy() (threshold, keys int) {
	if s == "1" {
		return 1, 1
	}
	if _, err := fmt.Sscanf(string(s), "%d/%d", &threshold, &keys); err != nil || fmt.Sprint(threshold, "/", keys) != string(s) {
		return 0, 0
	}
	return threshold, keys
}

// A PaymentShape is the legs of a payment.
type PaymentShape string

// The shapes of a payment.
const (
	Transfer PaymentShape = "transfer" // one leg
	Via      PaymentShape = "via"      // three legs in the ledger: the payee gets the amount, and another account a fee
	DvP      PaymentShape = "dvp"      // two parties pay each other in two assets
)

// A Once is a kind of idempotency key.
type Once string

// The kinds of idempotency key.
const (
	NoKey   Once = "none"
	UUID    Once = "uuid" // 16 bytes
	TextKey Once = "text" // 35, as an ISO 20022 end-to-end ID may have
)

// Resend is the share of keyed payments that are signed and sent again, as by a gateway that has lost the answer.
type Resend struct {
	Share float64    `json:"share" must:"exist"`
	After [2]Seconds `json:"after_s" must:"exist"`
	As    ResendAs   `json:"as" must:"exist"`
}

// A ResendAs is how a second copy differs from the first.
type ResendAs string

// The ways to send a payment again.
const (
	Same  ResendAs = "same"  // by its salt alone
	Later ResendAs = "later" // by a new deadline
	Other ResendAs = "other" // by its amount
)

// HasPayments reports whether any stream has.
func (w *Workload) HasPayments() bool {
	for _, s := range w.Streams {
		if s.Payments != nil {
			return true
		}
	}
	return false
}

// IsKeyed reports whether some of the payments have keys.
func (p *Payments) IsKeyed() bool {
	return slices.ContainsFunc(p.Once, func(c Choice[Once]) bool { return c.Value != NoKey })
}

func checkChoices[T any](p *problems, where, name string, choices []Choice[T], valid func(T) bool) {
	if choices == nil {
		return
	}
	var weights []float64
	for _, c := range choices {
		p.unless(valid(c.Value), where, "%s cannot be %v", name, c.Value)
		weights = append(weights, c.Weight)
	}
	p.weights(where, name, weights)
}

func among[T comparable](values ...T) func(T) bool {
	return func(v T) bool { return slices.Contains(values, v) }
}

func (p *problems) payments(where string, s Stream, w *Workload) {
	const longest = 5 * 24 * 3600 // leaves a day to keep
	pay := s.Payments
	p.unless(pay.Payers > 0 && pay.Gateways >= 0, where, "payers must be positive, and gateways not negative")
	checkChoices(p, where, "signers", pay.Signers, func(s Signers) bool {
		threshold, keys := s.Policy()
		return threshold >= 1 && threshold <= min(keys, format.MaxSeals/2) && keys <= min(format.MaxPolicyKeys, w.Accounts)
	})
	checkChoices(p, where, "shapes", pay.Shapes, among(Transfer, Via, DvP))
	checkChoices(p, where, "once", pay.Once, among(NoKey, UUID, TextKey))
	checkChoices(p, where, "deadline_s", pay.Deadline, func(s Seconds) bool { return -longest <= s && s <= longest })
	p.share(where, "sponsored_share", pay.SponsoredShare)
	p.unless(pay.IsKeyed() == (pay.Deadline != nil), where, "deadline_s goes with a key in once, and each key needs one")
	p.unless(pay.KeepMinutes == 0 || pay.KeepMinutes >= format.LeastKeep && pay.KeepMinutes <= 24*60, where, "keep_min is from %d to a day", format.LeastKeep)
	if r := pay.Resend; r != nil {
		p.share(where, "resend.share", r.Share)
		p.unless(pay.IsKeyed() && r.After[0] >= 0 && r.After[0] <= r.After[1] && among(Same, Later, Other)(r.As), where, "resend needs keys, 0 <= min <= max in after_s, and an as of same, later or other")
	}
	p.unless(s.Reads == nil && s.Bundles == nil && s.Races == nil && s.Banks == nil, where, "they go with no reads, bundles, races or banks")
}
