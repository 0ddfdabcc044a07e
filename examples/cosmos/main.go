// Cosmos is a small Cosmos SDK chain, and just enough of a wallet to use it.
// README.md runs it beside Tidewater's applications.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"cosmossdk.io/log"
	abciserver "github.com/cometbft/cometbft/abci/server"
	"github.com/cosmos/cosmos-sdk/server"
)

const usage = `usage:
  start ADDRESS DIR              serve ABCI at ADDRESS, with the state in DIR
  config                         print the application's config for the genesis
  send FROM TO COINS SEQUENCE    write a signed bank transfer
  balance-key NAME               write the key of an account's balance`

func main() {
	output, err := run(os.Args[1:])
	if err == nil {
		_, err = os.Stdout.Write(output)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func run(args []string) ([]byte, error) {
	e, err := newEncoding()
	is := func(command string, operands int) bool { return len(args) == 1+operands && args[0] == command }
	switch {
	case err != nil:
		return nil, err
	case is("start", 2):
		return nil, e.start(args[1], args[2])
	case is("config", 0):
		return e.config()
	case is("send", 4):
		return e.send(args[1], args[2], args[3], args[4])
	case is("balance-key", 1):
		return balanceKey(args[1]), nil
	}
	return nil, errors.New(usage)
}

// start does what an SDK chain's "start --with-comet=false" does.
func (e encoding) start(address, dir string) error {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	app, err := e.openChain(dir, log.NewLogger(os.Stderr, log.ColorOption(false)))
	if err != nil {
		return err
	}
	service := abciserver.NewSocketServer(address, server.NewCometABCIWrapper(app))
	if err := service.Start(); err != nil {
		return err
	}
	<-ctx.Done()
	return errors.Join(service.Stop(), app.Close())
}
