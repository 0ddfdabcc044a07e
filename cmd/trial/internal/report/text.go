package report

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
)

// WriteJSON writes the report for programs.
func (r *Report) WriteJSON(w io.Writer) error {
	encoder := json.NewEncoder(w)
	encoder.SetIndent("", " ")
	return encoder.Encode(r)
}

// Setting describes what was run, in one line.
func (r *Report) Setting() string {
	setting := fmt.Sprintf("%d validators, %v requests/s, %s client", r.Validators, r.Rate, r.Client)
	if overrides, _ := json.Marshal(r.Overrides); len(overrides) > len("{}") {
		setting += ", overrides " + string(overrides)
	}
	if r.Reduced {
		setting += ", reduced"
	}
	return setting
}

// Mark says how a check came out.
func (c Check) Mark() string {
	switch {
	case c.OK:
		return "ok"
	case c.Advisory:
		return "missed (advisory)"
	}
	return "MISSED"
}

func (f Finding) String() string {
	text := f.Detail
	if f.Rule != 0 {
		text = fmt.Sprintf("rule %d at %v s: %s", f.Rule, f.At, text)
	}
	if f.Advisory {
		text += " (advisory)"
	}
	return text
}

// fine keeps the digits of a ratio that is close to 1.
func (n Number) fine() string { return fmt.Sprintf("%.3f", float64(n)) }

// WriteText writes a summary for people, with the verdict last.
func (r *Report) WriteText(w io.Writer) error {
	t := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	row := func(cells ...any) {
		texts := make([]string, len(cells))
		for i, cell := range cells {
			texts[i] = fmt.Sprint(cell)
		}
		fmt.Fprintln(t, strings.Join(texts, "\t"))
	}
	table := func(rows int, heads ...any) {
		if rows > 0 {
			row()
			row(heads...)
		}
	}
	table(len(r.Phases), "phase", "final/s", "of them bundles", "p50 ms", "p99 ms", "bundle p99", "read p99", "block ms", "CPU µs/tx", "of it node", "peak MiB", "MB/s out (most)", "in (most)", "unanswered")
	for _, p := range r.Phases {
		row(p.Name, p.FinalPerSecond, p.BundlesPerSecond, p.P50, p.P99, p.BundleP99, p.ReadP99, p.BlockInterval, p.CPU, p.NodeCPU, p.Memory,
			p.BytesSent.Megabytes(), p.BytesReceived.Megabytes(), p.Sent-p.Answered)
	}
	table(len(r.Phases), "phase", "attempts a request", "a transaction", "a read", "probes/s", "p99 by entry validator", "by proposer")
	for _, p := range r.Phases {
		row(p.Name, p.Attempts.fine(), p.TxAttempts.fine(), p.ReadAttempts.fine(), p.ProbesPerSecond, tail(p.ByEntry), tail(p.ByProposer))
	}
	table(len(r.Phases), "phase", "worst p99 of 10 s", "trial's CPU µs/tx", "time stolen from machines")
	for _, p := range r.Phases {
		row(p.Name, p.WorstP99, p.TrialCPU, p.Stolen())
	}
	for i, p := range r.Phases {
		heads, cells := []any{"p99 ms (stolen) by share"}, []any{p.Name}
		for _, g := range p.Generators {
			heads, cells = append(heads, g.Share), append(cells, g)
		}
		if i == 0 {
			table(len(p.Generators), heads...)
		}
		if len(p.Generators) > 0 {
			row(cells...)
		}
	}
	timed := slices.DeleteFunc(slices.Clone(r.Phases), func(p Phase) bool { return len(p.Steps) == 0 })
	for i, p := range timed {
		heads, cells := []any{"ms from the build to half/90%/all"}, []any{p.Name}
		for _, step := range p.Steps {
			heads, cells = append(heads, step.Name), append(cells, step)
		}
		if i == 0 {
			table(len(timed), heads...)
		}
		row(cells...)
	}
	followed := slices.DeleteFunc(slices.Clone(r.Phases), func(p Phase) bool { return p.Followers == nil })
	table(len(followed), "phase", "followers abreast", "longest behind, s", "heights behind: p50", "p99", "verified keys/s", "cores of one", "most", "MiB", "most")
	for _, p := range followed {
		f := p.Followers
		row(p.Name, f.Abreast, f.LongestBehind, f.LagP50, f.LagP99, f.KeysPerSecond, f.Cores.Median, f.Cores.Max, f.Memory.Median, f.Memory.Max)
	}
	table(len(r.Faults)+len(r.Spikes), "phase", "trouble", "what it did", "s to rejoin: median", "worst")
	for _, f := range r.Faults {
		row(f.Phase, f.Fault+" on "+f.Victims(), fmt.Sprintf("%s, from %v s to %v s, over %d heights", Counts(f.Deeds), f.Began, f.Ended, f.Heights), f.MedianRejoined, f.Rejoined)
	}
	for _, s := range r.Spikes {
		row(s.Phase, fmt.Sprintf("%s spikes in %s", s.Kind, s.Apps), fmt.Sprint(s.Stalls, " stalls"))
	}
	troubled := slices.DeleteFunc(slices.Clone(r.Phases), func(p Phase) bool { return len(p.Setbacks) == 0 })
	table(len(troubled), "phase", "setbacks")
	for _, p := range troubled {
		row(p.Name, Counts(p.Setbacks))
	}
	table(len(r.Checks), "phase", "selection", "limit", "bound", "measured", "")
	for _, c := range r.Checks {
		row(c.Phase, c.Selection, c.Limit, c.Bound, c.Measured, c.Mark())
	}
	row()
	if err := t.Flush(); err != nil {
		return err
	}
	for _, f := range r.Violations {
		fmt.Fprintln(w, "VIOLATION of", f)
	}
	for _, f := range r.NotRun {
		fmt.Fprintln(w, "NOT RUN:", f)
	}
	_, err := fmt.Fprintf(w, "%s: %s (%s; one crypto/ed25519 verification took %v µs)\n", r.Workload, r.Verdict, r.Setting(), r.VerifyMicros)
	return err
}

// tail gives the p99 of the median validator and of the slowest.
func tail(slowestFirst []Timing) string {
	if len(slowestFirst) == 0 {
		return "-"
	}
	worst := slowestFirst[0]
	return fmt.Sprintf("median %v, most %v (validator %s)", slowestFirst[len(slowestFirst)/2].P99, worst.P99, worst.Name)
}

// Stolen gives the stolen time of the median machine, and of the three that lost the most.
func (p Phase) Stolen() string {
	var parts []string
	if len(p.Machines) > 1 {
		parts = append(parts, fmt.Sprintf("median %.0f%%", 100*p.Machines[len(p.Machines)/2].Stolen))
	}
	for _, m := range p.Machines[:min(3, len(p.Machines))] {
		parts = append(parts, fmt.Sprintf("%.0f%% (%s)", 100*m.Stolen, m.Name))
	}
	return strings.Join(parts, ", ")
}

// Victims names the fault's validators.
func (f Fault) Victims() string {
	if f.Followers > 0 {
		return fmt.Sprint(f.Followers, " of the followers")
	}
	if len(f.Validators) == 1 {
		return fmt.Sprint("validator ", f.Validators[0])
	}
	first, last := f.Validators[0], f.Validators[len(f.Validators)-1]
	if last-first >= len(f.Validators) {
		return fmt.Sprintf("%d validators among %d to %d", len(f.Validators), first, last)
	}
	return fmt.Sprintf("validators %d to %d", first, last)
}

// Counts lists counts with their names, the greatest first.
func Counts(counts map[string]uint64) string {
	names := slices.SortedFunc(maps.Keys(counts), func(a, b string) int {
		return cmp.Or(cmp.Compare(counts[b], counts[a]), cmp.Compare(a, b))
	})
	for i, name := range names {
		names[i] = fmt.Sprint(counts[name], " ", name)
	}
	return strings.Join(names, "; ")
}
