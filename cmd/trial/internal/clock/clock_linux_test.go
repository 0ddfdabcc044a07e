package clock

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/slowtest"
)

// teller answers each line with the time, and its own age, in seconds.
const teller = `package main

import ("bufio"; "fmt"; "os"; "time")

func main() {
	for began, lines := time.Now(), bufio.NewScanner(os.Stdin); lines.Scan(); {
		now := time.Now()
		fmt.Println(now.Unix(), now.Sub(began).Seconds())
	}
}
`

func TestTheWallClockJumpsAndMonotonicTimeDoesNot(t *testing.T) {
	slowtest.SkipIfShort(t)
	dir := t.TempDir()
	program := filepath.Join(dir, "teller")
	check(t, os.WriteFile(program+".go", []byte(teller), 0o600))
	if output, err := exec.Command("go", "build", must.Get(Overlay(t.Context(), dir)), "-o", program, program+".go").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	clock, variable, err := Open(filepath.Join(dir, "clock"))
	check(t, err)
	cmd := exec.Command(program)
	cmd.Env = []string{variable}
	questions, answers, began := must.Get(cmd.StdinPipe()), must.Get(cmd.StdoutPipe()), time.Now()
	check(t, cmd.Start())
	for _, offset := range []time.Duration{0, 48 * time.Hour, -48 * time.Hour, 0} {
		clock.Set(offset)
		var unix int64
		var age float64
		must.Get(fmt.Fprintln(questions))
		must.Get(fmt.Fscanln(answers, &unix, &age))
		if unix < began.Add(offset).Unix() || unix > time.Now().Add(offset).Unix() || age < 0 || age > time.Since(began).Seconds() {
			t.Errorf("set off by %v, it is %v there, %v s after the start", offset, time.Unix(unix, 0), age)
		}
	}
	check(t, questions.Close())
	check(t, cmd.Wait())
	if got := clock.WrongReadings(); got != 2 {
		t.Errorf("%d wrong readings, want 2", got)
	}
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
