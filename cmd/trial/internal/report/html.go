package report

import (
	_ "embed"
	"fmt"
	"html/template"
	"io"
	"math"
	"slices"
	"strings"
)

//go:embed report.html
var pageSource string

var page = template.Must(template.New("report").Funcs(template.FuncMap{"counts": Counts, "bars": bars}).Parse(pageSource))

// WriteHTML writes the report as one page that needs no other file and no script.
func (r *Report) WriteHTML(w io.Writer) error {
	var plots []plot
	if len(r.Series) > 0 {
		plots = []plot{
			r.plot("Throughput, transactions a second", linear,
				curve{"sent", func(p Point) Number { return p.SentPerSecond }},
				curve{"final", func(p Point) Number { return p.FinalPerSecond }}),
			r.plot("Latency by intended send time, ms", logarithmic,
				curve{"p50", func(p Point) Number { return p.P50 }},
				curve{"p99", func(p Point) Number { return p.P99 }}),
			r.plot("Cores used by the median validator with its applications", linear,
				curve{"", func(p Point) Number { return p.Cores }}),
			r.plot("Memory of the largest validator with its applications, MiB", linear,
				curve{"", func(p Point) Number { return p.Memory }}),
		}
	}
	var busiest Phase
	for _, phase := range r.Phases {
		if phase.Sent > busiest.Sent {
			busiest = phase
		}
	}
	return page.Execute(w, struct {
		*Report
		Plots   []plot
		Busiest string
	}{r, plots, busiest.Name})
}

// The drawing area of a plot, in the units of the template's view box.
const plotWidth, plotHeight = 900, 180

// A plot is a chart over time, laid out and ready to draw.
type plot struct {
	Title          string
	Lines          []line
	Across, Up     []tick
	Phases         []tick
	Faults, Stalls []band
}

type line struct{ Name, Path string }

type tick struct {
	At    float64
	Label string
}

type band struct {
	At, Width float64
	Label     string
}

type curve struct {
	name  string
	value func(Point) Number
}

// A scale maps values from low to high onto 0..1, and chooses their ticks.
type scale func(low, high float64) (place func(float64) float64, ticks []float64)

func linear(_, high float64) (func(float64) float64, []float64) {
	const wanted = 5
	step := math.Pow(10, math.Floor(math.Log10(high/wanted)))
	for _, factor := range []float64{2, 2.5, 2} {
		if high/step > wanted {
			step *= factor
		}
	}
	ticks := []float64{0}
	for ticks[len(ticks)-1] < high {
		ticks = append(ticks, float64(len(ticks))*step)
	}
	return func(v float64) float64 { return v / ticks[len(ticks)-1] }, ticks
}

func logarithmic(low, high float64) (func(float64) float64, []float64) {
	var ticks []float64
	for decade := 1.0; len(ticks) < 2 || ticks[len(ticks)-1] < high; decade *= 10 {
		for _, t := range []float64{decade, 2 * decade, 5 * decade} {
			if t < low {
				ticks = ticks[:0]
			}
			if len(ticks) < 2 || ticks[len(ticks)-1] < high {
				ticks = append(ticks, t)
			}
		}
	}
	return func(v float64) float64 { return math.Log(v/ticks[0]) / math.Log(ticks[len(ticks)-1]/ticks[0]) }, ticks
}

func (r *Report) plot(title string, s scale, curves ...curve) plot {
	var values []float64
	for _, c := range curves {
		for _, point := range r.Series {
			if v := float64(c.value(point)); v > 0 && !math.IsInf(v, 1) {
				values = append(values, v)
			}
		}
	}
	if len(values) == 0 {
		values = []float64{1}
	}
	end := float64(r.Phases[len(r.Phases)-1].Ended)
	place, ticks := s(slices.Min(values), slices.Max(values))
	x := func(t Number) float64 { return math.Round(min(float64(t)/end, 1)*plotWidth*10) / 10 }
	// What was never answered runs along the top.
	y := func(v float64) float64 { return math.Round((1-min(max(place(v), 0), 1))*plotHeight*10) / 10 }

	p := plot{Title: title}
	for _, t := range ticks {
		p.Up = append(p.Up, tick{y(t), Number(t).String()})
	}
	_, times := linear(0, end)
	for _, t := range slices.DeleteFunc(times, func(t float64) bool { return t > end }) {
		p.Across = append(p.Across, tick{x(Number(t)), Number(t).String() + " s"})
	}
	for _, c := range curves {
		var path strings.Builder
		for _, point := range r.Series {
			fmt.Fprintf(&path, "%v,%v ", x(point.At), y(float64(c.value(point))))
		}
		p.Lines = append(p.Lines, line{c.name, path.String()})
	}
	for _, phase := range r.Phases {
		p.Phases = append(p.Phases, tick{x(phase.Began), phase.Name})
	}
	for _, f := range r.Faults {
		p.Faults = append(p.Faults, band{x(f.Began), max(1, x(f.Ended)-x(f.Began)), f.Fault + " on " + f.Victims()})
	}
	drawn := map[band]bool{}
	for _, stall := range r.stalls {
		from, to := math.Floor(x(seconds(stall.Began))), math.Ceil(x(seconds(stall.Ended)))
		if b := (band{from, to - from, "spike in " + stall.App.String()}); !drawn[b] {
			drawn[b], p.Stalls = true, append(p.Stalls, b)
		}
	}
	return p
}

// A bar is a timing with its two lengths, as percentages of the longest.
type bar struct {
	Timing
	Median, Tail float64
}

func bars(timings []Timing) []bar {
	longest := math.SmallestNonzeroFloat64
	for _, t := range timings {
		if !math.IsInf(float64(t.P99), 1) {
			longest = max(longest, float64(t.P99))
		}
	}
	length := func(n Number) float64 { return math.Round(1000*min(1, float64(n)/longest)) / 10 }
	list := make([]bar, len(timings))
	for i, t := range timings {
		list[i] = bar{t, length(t.P50), length(t.P99)}
	}
	return list
}
