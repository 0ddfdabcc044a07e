package hook

import (
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/megablock/appkit"
	"tidewater.example/megablock/apps"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/node/config"
)

func TestACueStallsOneCallAndACarrierEveryOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		home, carrier := config.Home(t.TempDir()), format.Address{1}
		rigs, err := OpenPanel(home)
		if err != nil {
			t.Fatal(err)
		}
		cue, _ := rigs.AddCost(2, Cost{Index: 0, Millis: 3000})
		_, _ = rigs.AddCost(2, Cost{Index: 1, Millis: 500, Carrier: carrier})
		own, _ := OpenPanel(home) // as the application's process would
		app := Wrap(appkit.App{Run: func(*appkit.Leg) error { return nil }}, 2, home, own)
		took := func(sender format.Address) time.Duration {
			began := time.Now()
			_ = app.Run(&appkit.Leg{Sender: sender})
			return time.Since(began)
		}
		anyone := format.Address{2}
		before := took(anyone)
		cue()
		got := [...]time.Duration{before, took(anyone), took(anyone), took(carrier), took(carrier)}
		if want := [...]time.Duration{0, 3 * time.Second, 0, time.Second / 2, time.Second / 2}; got != want {
			t.Errorf("calls took %v, want %v", got, want)
		}
		if stalls, err := Stalls(home); err != nil || len(stalls) != 3 || stalls[2].Index != 1 || stalls[2].App != 2 {
			t.Errorf("stalls %+v, %v", stalls, err)
		}
	})
}

// At each start the kit lists an application's methods, by a call that has no sender.
func TestAnApplicationStartsWithoutAStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		home := config.Home(t.TempDir())
		panel, err := OpenPanel(home)
		if err != nil {
			t.Fatal(err)
		}
		_, _ = panel.AddCost(0, Cost{Millis: 3000})
		began := time.Now()
		if Wrap(apps.All()[0], 0, home, panel).Describe() == nil {
			t.Fatal("it has no schema")
		}
		if stalls, err := Stalls(home); time.Since(began) > 0 || len(stalls) > 0 || err != nil {
			t.Errorf("it took %v, with stalls %+v, %v", time.Since(began), stalls, err)
		}
	})
}
