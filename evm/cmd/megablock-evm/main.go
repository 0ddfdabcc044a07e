// Command megablock-evm runs Solidity on a Megablock network. A node starts it as an EVM instance.
// "megablock-evm gateway" serves Ethereum's JSON-RPC for one. See docs/run/evm.md.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/ethereum/go-ethereum/crypto/kzg4844"

	"tidewater.example/megablock/appkit"
	"tidewater.example/megablock/evm/internal/app"
)

func main() {
	if len(os.Args) > 1 && os.Args[1] == "gateway" {
		ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
		defer stop()
		if err := runGateway(ctx, os.Args[2:]); err != nil && ctx.Err() == nil && !errors.Is(err, flag.ErrHelp) {
			fmt.Fprintln(os.Stderr, "megablock-evm gateway:", err)
			os.Exit(1)
		}
		return
	}
	if len(os.Args) == 1 && os.Getenv("MEGABLOCK_LISTEN") == "" {
		fmt.Fprintln(os.Stderr, "A node starts this program as an EVM instance. To serve Ethereum's JSON-RPC, see: megablock-evm gateway --help")
		os.Exit(2)
	}
	// The precompile for KZG takes seconds to load its setup, which no leg should wait
	// for. Nor should the replay after a start share its cores with that, so it comes later.
	time.AfterFunc(time.Minute, func() { _ = kzg4844.UseCKZG(false) })
	appkit.Main(app.App)
}
