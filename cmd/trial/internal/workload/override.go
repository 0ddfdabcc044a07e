package workload

import (
	"fmt"
	"slices"
)

// Overrides are what the runner may change in a workload. Nil changes nothing.
// Their JSON form is how a report lists them.
type Overrides struct {
	Seed       *int64   `json:"seed,omitempty"`
	Rate       *float64 `json:"rate,omitempty"`
	Validators *int     `json:"validators,omitempty"`
	Followers  *int     `json:"followers,omitempty"`
	Accounts   *int     `json:"accounts,omitempty"`
	PowerZipf  *float64 `json:"power_zipf,omitempty"`
	Regions    *int     `json:"regions,omitempty"`
	RTT        *float64 `json:"rtt_ms,omitempty"`
	Signer     *Millis  `json:"signer_ms,omitempty"`
	Cores      *int     `json:"cores,omitempty"`
	Client     *Client  `json:"client,omitempty"`
	Shorten    *float64 `json:"shorten,omitempty"` // caps every long phase, and drops its min_heights
	Only       []string `json:"only,omitempty"`    // keeps just these phases

	// MaxAttempts adds limits on the attempts for each request, by the name of a phase.
	// The name [OtherPhases] stands for all that are not named, and zero for no limit.
	MaxAttempts map[string]float64 `json:"max_attempts,omitempty"`
}

// OtherPhases is a key of [Overrides.MaxAttempts].
const OtherPhases = "*"

// Override changes w, and reports whether it now asks less than its file does
// because phases were shortened or left out. The file's limits never change.
func (w *Workload) Override(o Overrides) (reduced bool, err error) {
	assign(&w.Seed, o.Seed)
	assign(&w.Rate, o.Rate)
	assign(&w.Validators, o.Validators)
	assign(&w.Followers, o.Followers)
	assign(&w.Accounts, o.Accounts)
	assign(&w.Cores, o.Cores)
	assign(&w.Signer, o.Signer)
	assign(&w.Client, o.Client)
	assign(&w.PowerZipf, o.PowerZipf)
	assign(&w.Network.Regions, o.Regions)
	assign((*float64)(&w.Network.RTT), o.RTT)
	if o.Followers != nil && w.Followers == 0 {
		w.dropFollowers()
	}
	if err := w.limitAttempts(o.MaxAttempts); err != nil {
		return false, err
	}
	if o.Shorten != nil {
		reduced = w.shorten(Seconds(*o.Shorten))
	}
	if len(o.Only) > 0 {
		before := len(w.Phases)
		if err := w.keep(o.Only); err != nil {
			return false, err
		}
		reduced = reduced || len(w.Phases) < before
	}
	w.Duration = w.length()
	return reduced, w.validate()
}

func assign[T any](field, value *T) {
	if value != nil {
		*field = *value
	}
}

func (w *Workload) limitAttempts(limits map[string]float64) error {
	for name := range limits {
		if name != OtherPhases && w.phaseIndex(name) < 0 {
			return fmt.Errorf("workload %s has no phase %q", w.Name, name)
		}
	}
	for _, phase := range w.Phases {
		limit, named := limits[phase.Name]
		if !named {
			limit = limits[OtherPhases]
		}
		if limit != 0 {
			w.Pass = append(w.Pass, Check{Phases: []string{phase.Name}, MaxAttempts: &limit})
		}
	}
	return nil
}

// shorten caps the long phases. Their faults keep their relative places, so
// that none is lost.
func (w *Workload) shorten(limit Seconds) (reduced bool) {
	for i := range w.Phases {
		phase := &w.Phases[i]
		if !phase.Long {
			continue
		}
		reduced = reduced || phase.Seconds > limit || phase.MinHeights > 0
		phase.MinHeights = 0
		if phase.Seconds <= limit {
			continue
		}
		for _, fault := range phase.Faults {
			for _, t := range []*Seconds{fault.At, fault.For} {
				if t != nil {
					*t *= limit / phase.Seconds
				}
			}
		}
		phase.Seconds = limit
	}
	return reduced
}

func (w *Workload) keep(names []string) error {
	for _, name := range names {
		if w.phaseIndex(name) < 0 {
			return fmt.Errorf("workload %s has no phase %q", w.Name, name)
		}
	}
	dropped := func(name string) bool { return !slices.Contains(names, name) }
	// Advisory reaches from its phase to the end, whichever phases are kept.
	for i := 1; i < len(w.Phases); i++ {
		w.Phases[i].Advisory = w.Phases[i].Advisory || w.Phases[i-1].Advisory
	}
	w.Phases = slices.DeleteFunc(w.Phases, func(p Phase) bool { return dropped(p.Name) })
	var pass []Check
	for _, check := range w.Pass {
		all := len(check.Phases) == 0
		if check.Phases = slices.DeleteFunc(check.Phases, dropped); all || len(check.Phases) > 0 {
			pass = append(pass, check)
		}
	}
	w.Pass = pass
	return nil
}
