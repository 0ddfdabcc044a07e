package report

import (
	"encoding/json"
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"tidewater.example/megablock/cmd/trial/internal/record"
	"tidewater.example/megablock/cmd/trial/internal/workload"
	"tidewater.example/megablock/format"
)

const (
	second                 = time.Second
	ledger, exchange       = workload.App(0), workload.App(1)
	unanswered, turnedAway = -1, -2 // in place of a latency
	file                   = `{"schema":1,"name":"t","seed":1,"rate":20,"validators":4,"accounts":10,
"network":{"regions":1,"rtt_ms":0},"duration_s":40,"streams":{"main":{"mix":{"ledger":1,"exchange":1}}},
"phases":[{"name":"a","seconds":10,"load":{"main":1}},{"name":"b","seconds":20,"load":{"main":1}%s},
{"name":"c","seconds":10,"load":{"main":1}}],"pass":[%s]}`
)

// A scenario is a made-up run of 40 s. Each tenth of a second has a request to
// the ledger and one to the exchange, and each second a height.
type scenario struct {
	phase, pass string                                                  // JSON, for phase b and the checks
	latency     func(app workload.App, due time.Duration) time.Duration // default 500 ms
	change      func(*record.Record)
}

func (s scenario) judge(t *testing.T) *Report {
	t.Helper()
	cells := record.Cells{}
	for due := time.Duration(0); due < 40*second; due += record.Grain {
		for _, app := range []workload.App{ledger, exchange} {
			cell, latency := cells.Of(record.Class{Slot: due, Apps: workload.AppsOf(app)}), second/2
			if s.latency != nil {
				latency = s.latency(app, due)
			}
			if cell.Sent++; latency == turnedAway {
				cell.Refused++
			} else if latency != unanswered {
				cell.Sound++
				cell.Answer(due, due+latency)
			}
		}
	}
	rec := &record.Record{
		Run:     record.Run{File: fmt.Appendf(nil, file, s.phase, s.pass), Overrides: []byte("{}")},
		Clients: []record.Client{{Shares: 1, Edges: []time.Duration{0, 10 * second, 30 * second, 40 * second}, Cells: cells.List(), Setbacks: make([]map[string]uint64, 3)}},
	}
	for index := range 4 {
		v := record.Validator{Index: index, Roots: []record.Root{{Height: 1, Digest: 7}}}
		for tick := range 81 {
			v.Samples = append(v.Samples, record.Sample{
				Tick: tick, Height: format.Height(1 + tick/2), Serving: true, Voting: true, Prompt: true,
				NodeMillis: 2, AppsMillis: uint32(index), MemoryMiB: 512,
			})
		}
		rec.Validators = append(rec.Validators, v)
	}
	if s.change != nil {
		s.change(rec)
	}
	r, err := Judge(rec)
	if err != nil {
		t.Fatal(err)
	}
	return r
}

// during gives the exchange's requests of some stretch another latency.
func during(from, to, latency time.Duration) func(workload.App, time.Duration) time.Duration {
	return func(app workload.App, due time.Duration) time.Duration {
		if app == exchange && due >= from && due < to {
			return latency
		}
		return second / 2
	}
}

// halted holds back every receipt that would come in some stretch.
func halted(from, to time.Duration) func(workload.App, time.Duration) time.Duration {
	return func(_ workload.App, due time.Duration) time.Duration {
		if due+second/2 > from && due < to {
			return to - due + second/2
		}
		return second / 2
	}
}

func struck(began, ended time.Duration, count uint64) func(*record.Record) {
	return func(rec *record.Record) {
		rec.Validators[0].Strikes = []record.Strike{{Phase: 1, Victim: true, Due: 10 * second, Began: began, Ended: ended, Count: count}}
	}
}

func lagging(fromTick, toTick int) func(*record.Record) {
	return func(rec *record.Record) {
		for tick := fromTick; tick < toTick; tick++ {
			rec.Validators[0].Samples[tick].Height -= 3
		}
	}
}

func TestEachLimitMeasuresWhatTheSchemaSays(t *testing.T) {
	const kill, spike = `,"faults":[{"action":"kill"}]`, `,"spikes":[{"apps":"all","kind":"local","per_s":0.1,"ms":2000}]`
	spiked := func(rec *record.Record) {
		rec.Validators[3].Spikes = []record.Spike{{Phase: 1, App: exchange, Began: 18 * second, Ended: 20 * second}}
	}
	for name, c := range map[string]struct {
		scenario
		measured float64
		ok       bool
	}{
		"p99 at its bound":          {scenario{pass: `"p99_ms":500`}, 500, true},
		"1% may be slow":            {scenario{pass: `"p99_ms":500`, latency: during(20*second, 20400*time.Millisecond, 9*second)}, 500, true},
		"but no more":               {scenario{pass: `"p99_ms":500`, latency: during(20*second, 20500*time.Millisecond, 9*second)}, 9000, false},
		"the worst ten seconds":     {scenario{pass: `"worst_p99_ms":500`, latency: during(19800*time.Millisecond, 20200*time.Millisecond, 9*second)}, 9000, false},
		"the last ten seconds":      {scenario{pass: `"worst_p99_ms":500`, latency: during(29700*time.Millisecond, 30*second, unanswered)}, math.Inf(1), false},
		"1% of any ten seconds":     {scenario{pass: `"worst_p99_ms":500`, latency: during(20*second, 20200*time.Millisecond, 9*second)}, 500, true},
		"under ten seconds":         {scenario{pass: `"skip_s":15,"worst_p99_ms":500`, latency: during(29*second, 30*second, 9*second)}, 9000, false},
		"another application":       {scenario{pass: `"apps":["ledger"],"max_ms":500`, latency: during(0, 40*second, 9*second)}, 500, true},
		"a tenth over the baseline": {scenario{pass: `"p99_ratio":1.1,"baseline":"a"`, latency: during(10*second, 30*second, 550*time.Millisecond)}, 1.1, true},
		"a baseline with a hole":    {scenario{pass: `"p99_ratio":0.9,"baseline":"a"`, latency: during(0, second, unanswered)}, 1, false},
		"skipped start":             {scenario{pass: `"skip_s":5,"max_ms":500`, latency: during(0, 15*second, 9*second)}, 500, true},
		"no answer is infinite":     {scenario{pass: `"max_ms":500`, latency: during(20*second, 21*second, unanswered)}, math.Inf(1), false},
		"only the answered":         {scenario{pass: `"only":"answered","max_ms":500`, latency: during(20*second, 21*second, unanswered)}, 500, true},
		"refusals are no answer":    {scenario{pass: `"min_answered":1`, latency: during(20*second, 24*second, turnedAway)}, 0.9, false},
		"nor are they silence":      {scenario{pass: `"max_silent":0`, latency: during(20*second, 24*second, turnedAway)}, 0, true},
		"silence":                   {scenario{pass: `"max_silent":0.01`, latency: during(20*second, 24*second, unanswered)}, 0.1, false},
		"goodput by arrival":        {scenario{pass: `"min_goodput":1`, latency: halted(20*second, 35*second)}, 0.505, false},
		"a gap inside":              {scenario{pass: `"max_gap_ms":3000`, latency: halted(15*second, 18*second)}, 3500, false},
		"a gap to the end":          {scenario{pass: `"max_gap_ms":3000`, latency: halted(28*second, 39*second)}, 2000, true},
		"receipts came":             {scenario{pass: `"no_receipts":true`, latency: halted(11*second, 30*second)}, 12, false},
		"before the fault held":     {scenario{kill, `"no_receipts":true`, halted(11*second, 30*second), struck(10550*time.Millisecond, 30*second, 1)}, 0, true},
		"bystanders":                {scenario{spike, `"only":"bystanders","max_ms":500`, during(15*second, 23*second, 4*second), spiked}, 500, true},
		"beyond the exposure":       {scenario{spike, `"only":"bystanders","max_ms":500`, during(23*second, 24*second, 4*second), spiked}, 4000, false},
		"exposed":                   {scenario{spike, `"only":"exposed","max_ms":500`, during(15*second, 16*second, 4*second), spiked}, 4000, false},
		"rejoined":                  {scenario{pass: `"rejoin_s":5`, change: lagging(20, 30)}, 5, true},
		"fell behind again":         {scenario{pass: `"rejoin_s":5`, change: lagging(50, 51)}, 15.5, false},
		"never rejoined":            {scenario{pass: `"rejoin_s":100`, change: lagging(20, 70)}, math.Inf(1), false},
		"under a fault": {scenario{phase: kill, pass: `"rejoin_s":0`, change: func(rec *record.Record) {
			lagging(20, 70)(rec)
			struck(10*second, 30*second, 1)(rec)
		}}, 0, true},
		"memory": {scenario{pass: `"max_memory_gib":1`, change: func(rec *record.Record) { rec.Validators[2].Samples[40].MemoryMiB = 1536 }}, 1.5, false},
	} {
		c.pass = `{"phases":["b"],` + c.pass + `}`
		r := c.judge(t)
		if len(r.Checks) != 1 || float64(r.Checks[0].Measured) != c.measured || r.Checks[0].OK != c.ok || (r.Verdict == Passed) != c.ok {
			t.Errorf("%s: %s with %+v %v, want %v measured", name, r.Verdict, r.Checks, r.NotRun, c.measured)
		}
	}
}

func TestVerdicts(t *testing.T) {
	died := func(at time.Duration) func(*record.Record) {
		return func(rec *record.Record) {
			rec.Validators[1].Violations = []record.Violation{{Rule: record.RuleSurvival, At: at}}
		}
	}
	for name, c := range map[string]struct {
		scenario
		want Verdict
	}{
		"nothing wrong":          {scenario{}, Passed},
		"no matching requests":   {scenario{pass: `{"only":"bundles","max_ms":1}`}, Passed},
		"differing roots":        {scenario{change: func(rec *record.Record) { rec.Validators[2].Roots[0].Digest++ }}, Failed},
		"roots unlike the chain": {scenario{change: func(rec *record.Record) { rec.Clients[0].Roots = []record.Root{{Height: 1}} }}, Failed},
		"a death":                {scenario{phase: `,"advisory":true`, change: died(9 * second)}, Failed},
		"an advisory death":      {scenario{phase: `,"advisory":true`, change: died(35 * second)}, Passed},
		"an advisory miss":       {scenario{phase: `,"advisory":true`, pass: `{"phases":["c"],"max_ms":1}`}, Passed},
		"an idle fault":          {scenario{phase: `,"faults":[{"action":"wipe"}]`, change: struck(10*second, 30*second, 0)}, NotRun},
		"an idle spike":          {scenario{phase: `,"spikes":[{"apps":"all","kind":"leg","per_s":1,"ms":1}]`}, NotRun},
		"too few heights":        {scenario{phase: `,"min_heights":21`}, NotRun},
		"no answers":             {scenario{latency: func(workload.App, time.Duration) time.Duration { return unanswered }}, NotRun},
		"a validator missing":    {scenario{change: func(rec *record.Record) { rec.Validators = rec.Validators[1:] }}, NotRun},
		"a share missing":        {scenario{change: func(rec *record.Record) { rec.Clients[0].Shares = 2 }}, NotRun},
		"no client":              {scenario{change: func(rec *record.Record) { rec.Clients = nil }}, NotRun},
		"sound requests rejected": {scenario{change: func(rec *record.Record) {
			for i := range 3 {
				rec.Clients[0].Cells[i].Rejected++
			}
		}}, NotRun},
	} {
		r := c.judge(t)
		var text, page strings.Builder
		if r.Verdict != c.want || r.WriteText(&text) != nil || r.WriteHTML(&page) != nil || strings.Contains(page.String(), "NaN") {
			t.Errorf("%s: %s, want %s\n%s", name, r.Verdict, c.want, &text)
		}
	}
}

func TestTheJSONHasTheSchemasFields(t *testing.T) {
	var text strings.Builder
	if err := (scenario{pass: `{"max_ms":1}`, latency: during(0, second, unanswered)}).judge(t).WriteJSON(&text); err != nil {
		t.Fatal(err)
	}
	var got struct {
		Violations []any
		Checks     []struct{ Measured float64 }
		Phases     []map[string]any
	}
	if err := json.Unmarshal([]byte(text.String()), &got); err != nil || got.Violations == nil || got.Checks[0].Measured != 1e308 {
		t.Fatalf("%v\n%s", err, &text)
	}
	for field, want := range map[string]float64{
		"final_per_s": 20, "p50_ms": 500, "p99_ms": 500, "bundle_p99_ms": 0,
		"block_interval_ms": 1000, "cpu_us_per_tx": 350, "peak_memory_mib": 512,
	} {
		if got := got.Phases[1][field]; got != want {
			t.Errorf("%s = %v, want %v", field, got, want)
		}
	}
}

func TestCostsOfRemoteApplicationsCountTowardTheirValidator(t *testing.T) {
	remote := func(validators int) func(*record.Record) {
		return func(rec *record.Record) {
			rec.Run.Overrides = []byte(`{"remote_applications":true}`)
			for index := range validators {
				a := record.Applications{Index: index}
				for tick := 0; tick <= 80; tick += 2 {
					a.Samples = append(a.Samples, record.Sample{Tick: tick, AppsMillis: 2, MemoryMiB: 100})
				}
				rec.Applications = append(rec.Applications, a)
			}
		}
	}
	if r := (scenario{change: remote(4)}).judge(t); r.Verdict != Passed || r.Phases[1].CPU != 450 || r.Phases[1].NodeCPU != 200 || r.Phases[1].Memory != 612 {
		t.Errorf("%s with %+v", r.Verdict, r.Phases[1])
	}
	if r := (scenario{change: remote(3)}).judge(t); r.Verdict != NotRun {
		t.Errorf("%s without the record of one validator's applications", r.Verdict)
	}
}

func TestTheReportNamesTheClientAndCountsItsAttempts(t *testing.T) {
	if r := (scenario{}).judge(t); r.Client != workload.Even || !strings.Contains(r.Setting(), "even client") {
		t.Errorf("without the flag: %s", r.Setting())
	}
	r := scenario{change: func(rec *record.Record) {
		rec.Run.Overrides = []byte(`{"client":"shipped"}`)
		first := &rec.Clients[0]
		for i := range first.Cells {
			first.Cells[i].Attempts = 1
		}
		first.Shares = 2
		first.Probes = []uint64{0, 60, 0}
		reads := record.Cell{Class: record.Class{Slot: 15 * second, Read: true}, Tally: record.Tally{Sent: 100, Attempts: 300}}
		second := record.Client{Share: 1, Shares: 2, Cells: []record.Cell{reads}, Setbacks: first.Setbacks, Probes: []uint64{0, 40, 0}}
		rec.Clients = append(rec.Clients, second)
	}}.judge(t)
	a, b := r.Phases[0], r.Phases[1]
	if r.Client != workload.Shipped || a.Attempts != 1 || b.Attempts != 1.4 || b.TxAttempts != 1 || b.ReadAttempts != 3 || b.ProbesPerSecond != 5 {
		t.Errorf("got the %s client, and %+v", r.Client, b)
	}
	var text strings.Builder
	if err := r.WriteText(&text); err != nil || !strings.Contains(text.String(), "1.400") || !strings.Contains(text.String(), "shipped client") {
		t.Errorf("got %v and:\n%s", err, &text)
	}
}

func TestBandwidthAndTheTimeToRejoin(t *testing.T) {
	r := scenario{phase: `,"faults":[{"action":"kill","for_s":2}]`, change: func(rec *record.Record) {
		struck(10*second, 12*second, 1)(rec)
		lagging(20, 31)(rec)
		for i, sent := range []uint64{200, 400, 600, 2000} {
			rec.Validators[i].Traffic = []record.Traffic{{Phase: 0, Length: second, Sent: 1e6}, {Phase: 1, Length: 20 * second, Sent: sent}}
		}
	}}.judge(t)
	if sent, rejoined := r.Phases[1].BytesSent, r.Faults[0].Rejoined; sent != (Spread{25, 100}) || rejoined != 3.5 {
		t.Errorf("sent %+v bytes a second, and rejoined after %v s", sent, rejoined)
	}
}

func TestTooManyAttemptsFailARun(t *testing.T) {
	judge := func(limits string) *Report {
		return scenario{change: func(rec *record.Record) {
			rec.Run.Overrides = []byte(`{"max_attempts":` + limits + `}`)
			for i := range rec.Clients[0].Cells {
				cell := &rec.Clients[0].Cells[i]
				cell.Attempts = cell.Sent
				if cell.Slot >= 30*second && cell.Apps.Has(exchange) {
					cell.Attempts *= 2
				}
			}
		}}.judge(t)
	}
	for limits, want := range map[string]Verdict{
		`{"*":1.5}`:       Passed,
		`{"*":1.4}`:       Failed,
		`{"*":1,"c":0}`:   Passed,
		`{"*":2,"c":1.1}`: Failed,
	} {
		if got := judge(limits).Verdict; got != want {
			t.Errorf("with 1.5 attempts in phase c, the limits %s give %v", limits, got)
		}
	}
}

func TestTheMachinesThatLostTheMostTimeAreNamed(t *testing.T) {
	r := scenario{change: func(rec *record.Record) {
		for i, stolen := range []time.Duration{0, 20 * second, 0, 4 * second, 0} {
			spent := record.CoreTime{Total: 40 * second, Idle: 10 * second, Stolen: stolen, Trial: 2 * time.Millisecond}
			rec.Machines = append(rec.Machines, record.Machine{Name: fmt.Sprint("m", i), Sends: i == 4, Phases: []record.CoreTime{spent}})
		}
	}}.judge(t)
	if a := r.Phases[0]; a.Stolen() != "median 0%, 50% (m1), 10% (m3), 0% (m0)" || a.Machines[0].Busy != 0.25 || a.TrialCPU != 10 {
		t.Errorf("%s; %v; the trial took %v µs", a.Stolen(), a.Machines, a.TrialCPU)
	}
}

func TestShortHeightsLeaveAValidatorAsMuchTimeToKeepUp(t *testing.T) {
	for _, c := range []struct {
		interval      time.Duration
		perTick, most format.Height // that the chain makes in half a second, and that one may lack
	}{{125 * time.Millisecond, 4, 2}, {125 * time.Millisecond, 8, 2}, {50 * time.Millisecond, 10, 5}, {50 * time.Millisecond, 4, 2}, {50 * time.Millisecond, 20, 5}} {
		for lag, want := range map[format.Height]Verdict{c.most: Passed, c.most + 1: Failed} {
			r := scenario{pass: `{"phases":["b"],"rejoin_s":0}`, change: func(rec *record.Record) {
				rec.Run.BlockInterval = c.interval
				for _, v := range rec.Validators {
					for tick := range v.Samples {
						v.Samples[tick].Height = format.Height(tick) * c.perTick
					}
				}
				rec.Validators[0].Samples[40].Height -= lag
			}}.judge(t)
			if r.Verdict != want {
				t.Errorf("%+v: %d heights behind gives %s", c, lag, r.Verdict)
			}
		}
	}
}

func TestAStarvedGeneratorAndASlowReturnStandOut(t *testing.T) {
	r := scenario{phase: `,"faults":[{"action":"kill","for_s":2}]`, pass: `{"phases":["b"],"p99_ms":500}`, change: func(rec *record.Record) {
		slow := record.Cell{Class: record.Class{Slot: 15 * second}, Tally: record.Tally{Sent: 10}}
		for range slow.Sent {
			slow.Answer(15*second, 18*second)
		}
		rec.Clients[0].Shares = 2
		rec.Clients = append(rec.Clients, record.Client{Share: 1, Shares: 2, Cells: []record.Cell{slow}, Setbacks: rec.Clients[0].Setbacks})
		rec.Machines = []record.Machine{{Name: record.ClientName(1), Sends: true, Phases: []record.CoreTime{{}, {Total: 10 * second, Stolen: 4 * second}}}}
		struck(10*second, 12*second, 1)(rec)
		rec.Validators[1].Strikes, rec.Validators[2].Strikes = rec.Validators[0].Strikes, rec.Validators[0].Strikes
		lagging(20, 40)(rec)
	}}.judge(t)
	var text strings.Builder
	if err := r.WriteText(&text); err != nil || !strings.Contains(text.String(), "500 (0%)  3000 (40%)") || r.Verdict != Failed {
		t.Errorf("got %v and:\n%s", err, &text)
	}
	if f := r.Faults[0]; f.MedianRejoined != 0.5 || f.Rejoined != 8 {
		t.Errorf("got %+v", f)
	}
}
