package hook

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"os"
	"time"

	"tidewater.example/megablock/appkit"
	"tidewater.example/megablock/cmd/trial/internal/workload"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/node/config"
)

// stray is where a diverging application writes what no other validator does.
var stray = appkit.NewCell[uint64]("stray")

// A Stall is one spike as it really happened.
type Stall struct {
	Phase, Index int
	App          workload.App
	Began        time.Time
}

func stallsFile(home config.Home) string { return home.Path("trial.stalls") }

// Wrap returns an application that spikes and diverges on the panel's cues, and
// is otherwise the same.
func Wrap(app appkit.App, as workload.App, home config.Home, panel *Panel) appkit.App {
	cues, run := &panel.apps[as], app.Run
	entries := cues.entries[:cues.count]
	app.Run = func(leg *appkit.Leg) error {
		for i := range entries {
			if e := &entries[i]; e.carries(leg) || e.owed.Load() > 0 && e.claim() {
				noteStall(home, Stall{e.Phase, e.Index, as, time.Now()})
				spend(e.Millis.Duration(), e.CPU)
			}
		}
		err := run(leg)
		if err == nil && cues.diverge.Load() {
			stray.Set(leg, uint64(panel.Validator))
			cues.wrong.Add(1)
		}
		return err
	}
	return app
}

// carries reports whether a call is the carrier's. One that has no sender, as when the kit lists the methods at a start, is nobody's.
func (e *entry) carries(leg *appkit.Leg) bool {
	return e.Carrier == leg.Sender && e.Carrier != format.Address{}
}

// claim takes one owed spike, unless another call was quicker.
func (e *entry) claim() bool {
	owed := e.owed.Load()
	return owed > 0 && e.owed.CompareAndSwap(owed, owed-1)
}

func spend(cost time.Duration, cpu bool) {
	if !cpu {
		time.Sleep(cost)
		return
	}
	var digest [sha256.Size]byte
	for began := time.Now(); time.Since(began) < cost; {
		digest = sha256.Sum256(digest[:])
	}
}

// noteStall appends to the home's list of stalls. A failure must not become the
// leg's result; it shows as a spike that never fired.
func noteStall(home config.Home, stall Stall) {
	file, err := os.OpenFile(stallsFile(home), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err == nil {
		_ = json.NewEncoder(file).Encode(stall)
		_ = file.Close()
	}
}

// Stalls returns the spikes that a validator's applications have had.
func Stalls(home config.Home) ([]Stall, error) {
	data, err := os.ReadFile(stallsFile(home))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	var stalls []Stall
	for decoder := json.NewDecoder(bytes.NewReader(data)); ; {
		var stall Stall
		switch err := decoder.Decode(&stall); {
		case errors.Is(err, io.EOF):
			return stalls, nil
		case err != nil:
			return stalls, err
		}
		stalls = append(stalls, stall)
	}
}
