package appkit

import "tidewater.example/megablock/internal/app/protocol"

// runSingles is [execution.run] for the flat form. Only a few items exist at a time, so they stay in the cache.
func (e *execution) runSingles(singles *protocol.Singles) {
	var buffer protocol.ItemBuffer
	for c, chunk := range singles.Chunks(forecastItems) {
		items := buffer.Of(&chunk)
		for i := range items {
			if i == 0 && c > 0 || i == 1 && c == 0 { // The very first item has taught the forecast something.
				e.draft.Expect(e.forecast.keys(items[i:]))
			}
			if !e.runSingle(c*forecastItems+i, &items[i]) {
				return
			}
		}
	}
}

// runSingle runs one of the flat form, and stores its result. It reports false if the draft has ended.
func (e *execution) runSingle(index int, item *protocol.Item) bool {
	if e.result = (protocol.Result{}); !isAlone(item) {
		e.runJoined(item)
		e.singles.SetOutputs(index, e.result.Outputs...)
	} else if _, rejection := e.runLeg(item, item.Legs[0]); rejection != nil {
		e.result.Code, e.result.Reason = rejection.Code, rejection.Reason
	} else {
		e.singles.SetOutputs(index, e.runner.output())
	}
	if e.result.Code != "" {
		e.singles.Reject(index, e.result.Leg, e.result.Code, e.result.Reason)
		return e.endSingle(false)
	}
	e.singles.SetEffects(index, e.result.Effects)
	return e.endSingle(true)
}

func (e *execution) endSingle(keep bool) (goesOn bool) {
	if e.posted = e.posted || e.runner.leg.posted; e.book != nil {
		e.book.settle(keep)
	}
	goesOn = e.draft.EndItem(keep)
	e.draft.Squash()
	return goesOn
}
