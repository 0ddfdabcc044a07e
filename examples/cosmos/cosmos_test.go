package main

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"
)

// patience only turns a hang into a failure.
const patience = 10 * time.Minute

// shell returns a command that runs a script, and stops in good order with the test.
func shell(t *testing.T, script string) *exec.Cmd {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	t.Cleanup(cancel)
	cmd := exec.CommandContext(ctx, "sh", "-ec", script)
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	return cmd
}

func succeed(t *testing.T, script string, wants ...string) {
	t.Helper()
	output, err := shell(t, script).CombinedOutput()
	if err != nil {
		t.Fatalf("%s: %v\n%s", script, err, output)
	}
	for _, want := range wants {
		if !strings.Contains(string(output), want) {
			t.Errorf("%s: missing %q in:\n%s", script, want, output)
		}
	}
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// startNetwork runs the README's dev command, and returns the network's home.
func startNetwork(t *testing.T, command string) string {
	return start[struct{ Home string }](t, command+" --block-interval 200ms").Home
}

// start runs a command until the test ends, and returns what it first prints.
func start[View any](t *testing.T, command string) (view View) {
	dev := shell(t, "exec "+command+" --json")
	dev.Stderr = t.Output()
	stdout, err := dev.StdoutPipe()
	check(t, err)
	check(t, dev.Start())
	t.Cleanup(func() { _ = dev.Wait() })
	check(t, json.NewDecoder(bufio.NewReader(stdout)).Decode(&view))
	return view
}

func killChains(t *testing.T, home string) {
	files, err := filepath.Glob(filepath.Join(home, "validator*/data/*/cosmos/abci.pid"))
	if err != nil || len(files) != 4 {
		t.Fatalf("pid files: %v, %v", files, err)
	}
	for _, file := range files {
		text, err := os.ReadFile(file)
		check(t, err)
		pid, err := strconv.Atoi(strings.TrimSpace(string(text)))
		check(t, err)
		check(t, syscall.Kill(pid, syscall.SIGKILL))
	}
}

func TestTheReadme(t *testing.T) {
	readme, err := os.ReadFile("README.md")
	check(t, err)
	scripts := regexp.MustCompile("(?s)```sh\n(.*?)\n```").FindAllStringSubmatch(string(readme), -1)
	setUp, use := scripts[0][1], scripts[1][1]
	lastLine := strings.LastIndex(setUp, "\n")
	succeed(t, setUp[:lastLine])

	t.Run("a transfer settles, and survives a crash of every copy", func(t *testing.T) {
		home := startNetwork(t, setUp[lastLine+1:])
		t.Setenv("MEGABLOCK_HOME", home)
		succeed(t, use, "applied", `"1000250"`)
		killChains(t, home)

		const send = "bin/bankchain send alice bob %dstake %d | bin/megablock tx --timeout 5m --from alice cosmos -"
		succeed(t, "! "+fmt.Sprintf(send, 250, 0), "abci_32") // a wrong sequence
		succeed(t, fmt.Sprintf(send, 50, 1), "applied")
		succeed(t, "! "+fmt.Sprintf(send, funds, 2), "abci_5") // insufficient funds
		succeed(t, "bin/bankchain balance-key bob | bin/megablock query --unproven cosmos -", `"1000300"`)
		succeed(t, "bin/megablock query --unproven --call cosmos /cosmos.bank.v1beta1.Query/TotalSupply", fmt.Sprintf("%x", "2000000"))
		succeed(t, "! bin/megablock tx --from alice ledger withdraw USD 5, cosmos 0x00", "cosmos takes no part in bundles")
	})

	t.Run("CosmJS queries and pays", func(t *testing.T) {
		if _, err := exec.LookPath("npm"); err != nil {
			t.Skip(err)
		}
		t.Setenv("MEGABLOCK_HOME", startNetwork(t, setUp[lastLine+1:]))
		serve, pay, _ := strings.Cut(scripts[2][1], "\n")
		url := start[struct{ URL string }](t, serve+" --listen 127.0.0.1:0 --timeout 5m").URL
		succeed(t, strings.Replace(pay, "http://127.0.0.1:26658", url, 1), "code 0 on "+chainID, "bob has 1000025", "account is null")
		succeed(t, fmt.Sprint("node pay.mjs ", url, " ", funds), "code 5 ", "bob has 1000025") // insufficient funds
	})

	t.Run("it conforms", func(t *testing.T) {
		e, err := newEncoding()
		check(t, err)
		transfer, err := e.send("alice", "bob", "1stake", "0")
		check(t, err)
		succeed(t, fmt.Sprintf(`bin/megablock conform --name cosmos --singles-only --config bin/config.json --call 0x%x --key 0x%x \
			-- bin/megablock abci "$PWD/bin/bankchain" start '$ABCI_ADDRESS' '$ABCI_DATA'`, transfer, balanceKey("bob")), "passed   snapshots")
	})
}
