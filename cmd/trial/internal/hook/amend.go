package hook

import (
	"os"

	"tidewater.example/megablock/appkit"
	"tidewater.example/megablock/cmd/trial/internal/workload"
	"tidewater.example/megablock/internal/node/config"
)

var (
	count    = appkit.NewCell[uint64]("count")
	upgraded = appkit.NewEvent[uint64]("upgraded")
)

// Added is the application [workload.Added].
var Added = appkit.App{Name: workload.Added, Run: appkit.Methods{
	"count": appkit.Returning(func(leg *appkit.Leg, _ struct{}) (uint64, error) {
		count.Set(leg, count.Get(leg)+1)
		return count.Get(leg), nil
	}),
}.Run}

func releaseFile(home config.Home, app workload.App) string {
	return home.Path("trial.upgraded." + app.String())
}

// InstallUpgrade gives a home the next release of an application, from that application's next start.
func InstallUpgrade(home config.Home, app workload.App) error {
	return os.WriteFile(releaseFile(home, app), nil, 0o600)
}

// Release returns the release of an application that a home has.
func Release(app appkit.App, as workload.App, home config.Home) appkit.App {
	if _, err := os.Stat(releaseFile(home, as)); err != nil {
		return app
	}
	run := app.Run
	app.Rules, app.Run = workload.UpgradedRules, func(leg *appkit.Leg) error {
		err := run(leg)
		if err == nil && leg.Rules >= workload.UpgradedRules {
			upgraded.Emit(leg, leg.Rules)
		}
		return err
	}
	return app
}
