package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"time"

	"github.com/spf13/cobra"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/cmd/megablock/internal/cometrpc"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/app/abci"
)

type gatewayView struct {
	URL     string `json:"url"`
	ChainID string `json:"chain_id"`
}

func (v gatewayView) writeText(w io.Writer) {
	fmt.Fprintf(w, "CometBFT's RPC for the chain %s is at %s. Ctrl-C ends it.\n", v.ChainID, v.URL)
}

type gatewayFlags struct {
	dialFlags
	from, listen string
}

func (c *cli) cometRPCCommand() *cobra.Command {
	var f gatewayFlags
	cmd := &cobra.Command{
		Use:     "comet-rpc --from NAME APPLICATION",
		Short:   "Serve CometBFT's RPC for an ABCI application, for clients such as CosmJS",
		Long:    "The account that --from names signs and pays for the envelope of each transaction, for anyone who can reach the address.",
		Example: "  megablock comet-rpc --from alice cosmos",
		Args:    cobra.ExactArgs(1),
		RunE:    func(cmd *cobra.Command, args []string) error { return c.cometRPC(cmd.Context(), args[0], f) },
	}
	f.register(cmd)
	cmd.Flags().StringVar(&f.from, "from", "", "the `name` of the key that signs the envelopes")
	cmd.Flags().StringVar(&f.listen, "listen", "127.0.0.1:26658", "the `HOST:PORT` to serve at, on loopback")
	_ = cmd.MarkFlagRequired("from")
	return cmd
}

func (c *cli) cometRPC(ctx context.Context, application string, f gatewayFlags) error {
	s, err := openSession(c.home, f.dialFlags)
	if err != nil {
		return err
	}
	defer s.Close()
	if err := s.checkApplication(ctx, application); err != nil {
		return err
	}
	if !isABCI(s.Network(), application) {
		return fmt.Errorf("%s is no ABCI application: use 'megablock tx' and 'megablock query'", application)
	}
	part, _ := s.Network().Part(application)
	s.SeekLinks(ctx, client.ReadOptions{})
	chainID, err := chainIDOf(s.Client, application)
	if err != nil {
		return err
	}
	key, err := loadAccountKey(s.home, f.from)
	if err != nil {
		return err
	}
	address, err := net.ResolveTCPAddr("tcp", f.listen)
	if err != nil {
		return fmt.Errorf("--listen: %w", err)
	}
	if !address.IP.IsLoopback() {
		return fmt.Errorf("anyone who reaches %s could read and spend as %s: listen on loopback, and serve other machines through a proxy that checks who calls", f.listen, f.from)
	}
	listener, err := net.ListenTCP("tcp", address)
	if err != nil {
		return fmt.Errorf("%w: choose another --listen", err)
	}
	defer listener.Close()
	server := &http.Server{ReadTimeout: 10 * time.Second, Handler: cometrpc.Handler(ctx, cometrpc.Config{
		Network: s, Application: application, Part: part, Timeout: f.timeout,
		ChainID: func(ctx context.Context) (string, error) {
			if _, err := s.Terms(ctx, client.ReadOptions{}); err != nil {
				return "", err
			}
			return chainIDOf(s.Client, application)
		},
		Wrap: func(call []byte, last format.Height) (*format.Tx, error) {
			return signUntil(s.Client, client.Transaction{Key: key, Legs: []format.Leg{{App: application, Call: call}}}, last)
		},
	})}
	server.Handler = c.keepingFloor(s, server.Handler)
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if err := c.show(gatewayView{"http://" + listener.Addr().String(), chainID}); err != nil {
		return err
	}
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// chainIDOf goes by the charters that have been verified, since the council may correct a config.
func chainIDOf(c *client.Client, application string) (string, error) {
	var settings abci.Settings
	part, _ := c.Network().Part(application)
	if config := c.GenesisOf(application).Applications[part].Config; len(config) > 0 {
		if err := json.Unmarshal(config, &settings); err != nil {
			return "", fmt.Errorf("the config of %s: %w", application, err)
		}
	}
	return cmp.Or(settings.ChainID, application), nil
}

// signUntil signs a transaction that no height after last can order, unless that is zero.
func signUntil(c *client.Client, t client.Transaction, last format.Height) (*format.Tx, error) {
	tx, err := c.Sign(t)
	if err != nil || last == 0 || tx.ID.Expiry() <= last {
		return tx, err
	}
	return format.Draft{Genesis: tx.Genesis(), Salt: rand.Uint64(), Expiry: last, Legs: t.Legs}.Sign(t.Key)
}
