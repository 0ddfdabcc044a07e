package main

import (
	"context"
	"fmt"
	"io"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/format/schema"
)

// An effectView is what one leg returned and emitted, and what it passed on.
type effectView struct {
	schema.Output
	Purse *purseView `json:"purse_after,omitempty"` // of a bundle's leg that its application accepted
}

type purseView struct {
	Coins       []coinView `json:"coins"`
	Obligations []string   `json:"obligations"` // their issuers
	Text        string     `json:"text"`
}

type coinView struct {
	Asset  string `json:"asset"`
	Amount uint64 `json:"amount,string"`
}

func (v effectView) writeText(w io.Writer) {
	for _, event := range v.Events {
		fmt.Fprintf(w, "  event\t%s\n", event.Text)
	}
	if v.Returned != nil {
		fmt.Fprintf(w, "  result\t%s\n", v.Returned.Text)
	}
	if v.Purse != nil {
		fmt.Fprintf(w, "  purse\t%s\n", v.Purse.Text)
	}
}

// explain returns a receipt with what its legs did. If the transaction is nil, it fetches that and the charge. What cannot
// be fetched in time is left out, since nothing may keep a receipt from being shown.
func (s *session) explain(ctx context.Context, r *client.Receipt, tx *format.Tx) receiptView {
	var (
		purses  []format.Purse
		ordered format.Height
		lacking string
		charge  chargeView
	)
	if (tx == nil || tx.IsBundle() && r.Part == format.NodePart) && r.Outcome.Status <= format.Rejected {
		inspecting, cancel := context.WithTimeout(ctx, explainFor)
		defer cancel()
		if details, err := s.Inspect(inspecting, r, tx == nil, client.ReadOptions{}); client.IsOutOfScope(err) {
			if tx == nil {
				if tx, _ = s.TransactionOf(inspecting, r, client.Route{}); tx != nil {
					charge = s.viewCharge(ctx, r, tx, nil)
				}
			}
			if tx == nil || tx.IsBundle() {
				lacking = "its purses are in its megablock, which only an auditor may read"
			}
		} else if err != nil {
			lacking = fmt.Sprintf("its megablock, which has the calls and purses, could not be read: %v", err)
		} else if purses, ordered = details.Purses, details.Ordered; details.Tx != nil {
			tx = details.Tx
			charge = s.viewCharge(ctx, r, tx, nil)
		}
	}
	var (
		legs     []format.Leg
		sections format.Sections
	)
	if tx != nil {
		legs, sections = tx.Legs, tx.Sections()
	}
	v := s.receipt(r, legs)
	v.Legs = s.actingTexts(legs, sections, r.Outputs)
	v.Effects, v.labelsView = s.effects(ctx, fedLegs(legs, sections, r.Outputs), r.Outputs, purses)
	v.keyView = s.viewKey(ctx, r, tx)
	v.Lacking, v.chargeView, v.tx, v.ranAsBundle = lacking, charge, tx, ordered > 0
	return v
}

// effects describes each leg that has an output or a purse. Without the legs, nothing has a name.
func (s *session) effects(ctx context.Context, legs []format.Leg, outputs format.Outputs, purses []format.Purse) ([]effectView, labelsView) {
	views := make([]effectView, max(len(outputs), len(purses)))
	if legs == nil {
		legs = make([]format.Leg, len(views))
	}
	var wanted []string
	for i, output := range outputs {
		if !output.IsEmpty() {
			wanted = append(wanted, legs[i].App)
		}
	}
	for _, purse := range purses {
		for _, coin := range purse.Coins {
			wanted = append(wanted, schema.Catalog{Genesis: s.Network()}.Issuer(coin.Asset))
		}
	}
	c := s.catalog(ctx, wanted...)
	for i, output := range outputs {
		o := c.Of(legs[i].App).Explain(legs[i].Call, output)
		if o.Returned != nil {
			o.Returned.Text = s.accounts.withNames(o.Returned.Text)
		}
		for j, event := range o.Events {
			o.Events[j].Text = s.accounts.withNames(event.Text)
		}
		views[i].Output = o
	}
	for i, purse := range purses {
		p := &purseView{Coins: []coinView{}, Obligations: []string{}, Text: c.Purse(purse)}
		for _, coin := range purse.Coins {
			p.Coins = append(p.Coins, coinView(coin))
		}
		for _, o := range purse.Obligations {
			p.Obligations = append(p.Obligations, o.Issuer)
		}
		views[i].Purse = p
	}
	return views, c.labelsView
}
