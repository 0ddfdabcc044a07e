package replica

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/app/protocol"
	"tidewater.example/megablock/internal/rules/bundle"
)

// evidence is the file that an alarm leaves: all that the application was given
// since the last state that it agreed on, and all that it returned.
type evidence struct {
	Application   string        `json:"application"`
	Height        format.Height `json:"height"`
	Transaction   format.ID     `json:"first_differing_transaction,omitzero"`
	BaseHeight    format.Height `json:"base_height"`
	BaseRoot      format.Hash   `json:"base_root"`
	CommittedRoot format.Hash   `json:"committed_root,omitzero"`
	Steps         []stepRecord  `json:"steps"`
}

type stepRecord struct {
	Height format.Height `json:"height"`
	Time   int64         `json:"time"`
	Rules  uint64        `json:"rules,omitempty"`
	Items  []itemRecord  `json:"items"`
	Root   format.Hash   `json:"root"`
}

// Purses are kept in their own encoding, since an obligation's terms need not be text.
type itemRecord struct {
	ID       format.ID               `json:"id"`
	Sender   format.Address          `json:"sender"`
	Senders  map[int]*format.Address `json:"senders,omitempty"` // of the legs that act for another
	Calls    [][]byte                `json:"calls"`
	Purses   [][]byte                `json:"purses"`
	Contexts map[int][]byte          `json:"contexts,omitempty"` // of a bundle's legs
	Single   bool                    `json:"single,omitempty"`
	Undo     bool                    `json:"undo,omitempty"`
	Growth   *uint64                 `json:"growth,omitempty"` // that was bought
	Result   string                  `json:"result"`
	Outputs  format.Hash             `json:"outputs"`
	Effects  uint32                  `json:"effects"`
}

func (e *evidence) addStep(t *Task, results []protocol.Result, root format.Hash) {
	record := stepRecord{Height: t.height, Time: t.time, Rules: t.rules, Root: root}
	for i, item := range t.request(0, false).Items {
		r := itemRecord{
			ID: t.id(i), Sender: item.Sender, Single: item.Single, Undo: item.Undo, Growth: item.LegGrowth,
			Result: describe(results[i]), Outputs: bundle.Digest(results[i : i+1]), Effects: results[i].Effects,
		}
		r.Senders, r.Contexts = map[int]*format.Address{}, map[int][]byte{}
		for j, leg := range item.Legs {
			if encoded := leg.EncodedContext(); encoded != nil {
				r.Contexts[j] = encoded
			}
			if leg.Sender != nil {
				r.Senders[j] = leg.Sender
			}
			r.Calls = append(r.Calls, leg.Call)
			r.Purses = append(r.Purses, leg.Purse.Append(nil))
		}
		record.Items = append(record.Items, r)
	}
	e.Steps = append(e.Steps, record)
}

func describe(result protocol.Result) string {
	words := "accepted"
	if result.Code != "" {
		words = "rejected: " + result.Code + ": " + result.Reason
	}
	for _, purse := range result.Purses {
		words += " [" + purse.String() + "]"
	}
	for _, output := range result.Outputs {
		words += " {" + output.String() + "}"
	}
	return fmt.Sprintf("%s; checksum of writes %08x", words, result.Effects)
}

func evidenceFile(dir, application, label string) string {
	return filepath.Join(dir, application+"-"+label+".json")
}

func (e *evidence) save(dir, label string) (string, error) {
	data, err := json.Marshal(e)
	if err != nil {
		return "", err
	}
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return "", err
	}
	path := evidenceFile(dir, e.Application, label)
	return path, os.WriteFile(path, data, 0o644)
}

func (s stepRecord) request(parent protocol.Version) (protocol.ExecuteRequest, error) {
	request := protocol.ExecuteRequest{Parent: parent, Height: s.Height, Time: s.Time, Rules: s.Rules, Seal: true, Trace: true}
	for _, r := range s.Items {
		if len(r.Purses) != len(r.Calls) {
			return request, fmt.Errorf("%w: transaction %s", format.ErrMalformed, r.ID)
		}
		item := protocol.Item{Sender: r.Sender, Single: r.Single, Undo: r.Undo, LegGrowth: r.Growth}
		for i, call := range r.Calls {
			purse, err := format.ParsePurse(r.Purses[i])
			if err != nil {
				return request, fmt.Errorf("transaction %s: %w", r.ID, err)
			}
			item.Legs = append(item.Legs, protocol.Leg{Call: call, Purse: purse, Sender: r.Senders[i], Context: r.Contexts[i]})
		}
		request.Items = append(request.Items, item)
	}
	return request, nil
}

// A Comparison sets a replay beside the run that raised an alarm.
type Comparison struct {
	Application string        `json:"application"`
	Height      format.Height `json:"height"`
	// Recorded is the root that the alarm's run reached, and Replayed the one
	// reached now. Committed is the network's, if it decided one.
	Recorded  format.Hash `json:"recorded_root"`
	Replayed  format.Hash `json:"replayed_root"`
	Committed format.Hash `json:"committed_root,omitzero"`
	Suspect   format.ID   `json:"first_transaction_differing_from_peers,omitzero"`
	// SuspectRun is what came of that transaction here, which an operator compares with a peer's.
	SuspectRun  *Difference  `json:"run_of_that_transaction,omitempty"`
	Differences []Difference `json:"differences"`
}

// A Difference is a transaction with its result as recorded, and as replayed.
type Difference struct {
	ID       format.ID `json:"id"`
	Calls    []string  `json:"calls"`
	Recorded string    `json:"recorded"`
	Replayed string    `json:"replayed"`
	Writes   []string  `json:"replayed_writes"`
}

// Replay runs the work in an evidence file on an application, and commits
// nothing. The application must stand at the state that the work started from,
// as the one that raised the alarm does.
func Replay(ctx context.Context, path string, app protocol.Application) (Comparison, error) {
	var e evidence
	data, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(data, &e)
	}
	if err != nil {
		return Comparison{}, fmt.Errorf("read evidence: %w", err)
	}
	info, err := app.Info(ctx)
	if err != nil {
		return Comparison{}, err
	}
	if info.Root != e.BaseRoot {
		return Comparison{}, fmt.Errorf("the evidence starts from %s at height %d, and the application is at height %d with another root: "+
			"use the data of the node that saved it, stopped cleanly", e.Application, e.BaseHeight, info.Height)
	}

	c := Comparison{Application: e.Application, Height: e.Height, Recorded: e.BaseRoot, Replayed: info.Root, Committed: e.CommittedRoot, Suspect: e.Transaction}
	version := info.Version
	for _, s := range e.Steps {
		request, err := s.request(version)
		if err != nil {
			return Comparison{}, err
		}
		response, err := app.Execute(ctx, request)
		if err != nil {
			return Comparison{}, err
		}
		version = response.Version
		c.Recorded, c.Replayed = s.Root, response.Root
		for i, result := range response.Results {
			r := s.Items[i]
			if r.Effects != result.Effects || r.Outputs != bundle.Digest(response.Results[i:i+1]) {
				c.Differences = append(c.Differences, difference(r, result))
			}
			if r.ID == c.Suspect && c.SuspectRun == nil {
				c.SuspectRun = new(difference(r, result))
			}
		}
	}
	return c, nil
}

func difference(r itemRecord, result protocol.Result) Difference {
	d := Difference{ID: r.ID, Recorded: r.Result, Replayed: describe(result)}
	for _, call := range r.Calls {
		d.Calls = append(d.Calls, readable(call, format.ParseCall))
	}
	for _, writes := range result.Writes {
		for _, w := range writes {
			d.Writes = append(d.Writes, readable(w.Key, format.ParseCall)+" = "+readable(w.Value, format.ParseValues))
		}
	}
	return d
}

// readable prints bytes as the kit means them, or else in hexadecimal.
func readable[T fmt.Stringer](b []byte, parse func([]byte) (T, error)) string {
	if value, err := parse(b); err == nil {
		return value.String()
	}
	return fmt.Sprintf("0x%x", b)
}

func (c Comparison) String() string {
	const shown = 5 // later differences mostly follow from the first

	var b strings.Builder
	fmt.Fprintf(&b, "%s at height %d\n  recorded root   %s\n  replayed root   %s\n", c.Application, c.Height, c.Recorded, c.Replayed)
	if c.Committed != (format.Hash{}) {
		fmt.Fprintf(&b, "  committed root  %s (the replay reaches it: %t)\n", c.Committed, c.Committed == c.Replayed)
	}
	if c.Recorded == c.Replayed {
		b.WriteString("A root covers only the state. Validators must also agree on each result, including the text of a rejection.\n")
	}
	if c.SuspectRun != nil {
		fmt.Fprintf(&b, "The recorded run first differed from a peer's on this transaction. Compare its result with a peer's replay.\n%s\n", c.SuspectRun)
	}
	fmt.Fprintf(&b, "%d transactions replay differently from the record.\n", len(c.Differences))
	for _, d := range c.Differences[:min(len(c.Differences), shown)] {
		b.WriteString(d.String())
	}
	return b.String()
}

func (d Difference) String() string {
	var b strings.Builder
	fmt.Fprintf(&b, "\n%s\n  %s\n  recorded  %s\n  replayed  %s\n", d.ID, strings.Join(d.Calls, "; "), d.Recorded, d.Replayed)
	for _, write := range d.Writes {
		fmt.Fprintf(&b, "    %s\n", write)
	}
	return b.String()
}
