package abci

import (
	"os"
	"time"

	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/internal/node/config"
)

// haltLinger is how long a node stays up once it has saved its halt height.
const haltLinger = 5 * time.Second

// lingerAtTheHalt runs a validator until it has saved its halt height. A test on a slow machine could miss
// the few seconds that follow, so this build of the node starts to count them only when release is called.
func lingerAtTheHalt(v *Node) (release func()) {
	const sleep = "if !wait.Sleep(ctx, haltLinger) {"
	v.Program = BuildEdited(v.T, "internal/node/halt.go", sleep, `for wait.Sleep(ctx, applicationPoll) {
		if _, err := os.Stat(n.home.Path("released")); err == nil { break }
	}
	`+sleep)
	v.Configure(func(c *config.Config) { c.HaltHeight = 3 })
	Start(v)
	v.Process.Doomed.Store(true)
	awaitLine(v, "saved the halt height")
	return func() { Check(v.T, os.WriteFile(v.Home.Path("released"), nil, 0o600)) }
}
