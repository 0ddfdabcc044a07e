// Register lists the names that it is given. Its second release marks each with a plus.
package main

import (
	"os"

	"tidewater.example/megablock/appkit"
)

var names = appkit.NewCell[[]byte]("names")

func enter(leg *appkit.Leg, name string) error {
	if leg.Rules >= 2 {
		name += "+"
	}
	names.Set(leg, append(names.Get(leg), name+" "...))
	return nil
}

func main() {
	app := appkit.App{Name: "register", Run: appkit.Methods{"enter": appkit.Method(enter)}.Run}
	if os.Getenv("RELEASE") == "2" {
		app.Rules = 2
	}
	appkit.Main(app)
}
