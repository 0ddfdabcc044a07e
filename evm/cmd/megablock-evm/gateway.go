package main

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"log/slog"
	"math/big"
	"net"
	"os"
	"path/filepath"
	"strings"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/evm/internal/gateway"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/api/credential"
	"tidewater.example/megablock/internal/base/keyfile"
	"tidewater.example/megablock/internal/base/usertext"
)

// minTokenBytes keeps out tokens that could be guessed.
const minTokenBytes = 16

type gatewayFlags struct {
	home, instance, dir, key string
	listen, tokens, tls      string
	nodes                    []string
	member                   credential.Files
	access                   gateway.Access
	gasPrice                 uint64
}

func parseGatewayFlags(args []string) (f gatewayFlags, _ error) {
	flags := flag.NewFlagSet("megablock-evm gateway", flag.ContinueOnError)
	list := func(into *[]string) func(string) error {
		return func(text string) error {
			*into = append(*into, strings.FieldsFunc(text, func(r rune) bool { return r == ',' || r == ' ' })...)
			return nil
		}
	}
	flags.StringVar(&f.home, "home", os.Getenv("MEGABLOCK_HOME"), "the `directory` with the network's genesis.json ($MEGABLOCK_HOME)")
	flags.StringVar(&f.instance, "instance", "", "the instance's `name`")
	flags.StringVar(&f.dir, "dir", "", "the `directory` for its index (default HOME/gateways/INSTANCE)")
	flags.StringVar(&f.key, "key", "", "the `file` of the key that pays for envelopes (default DIR/payer.key, which is made if it is missing)")
	flags.Func("node", "the `URLs` of the nodes to use, in place of all validators", list(&f.nodes))
	flags.StringVar(&f.member.CA, "node-ca", "", "a PEM `file` of the certificates to trust for nodes that serve https")
	flags.StringVar(&f.member.Certificate, "node-cert", "", "a PEM `file` of its certificate and key as a member of the nodes")
	flags.StringVar(&f.member.Tokens, "node-tokens", "", "a `file` of its tokens as a member: on each line, a node's URL and the token for it")
	f.member.Flag = "--node-cert"
	flags.StringVar(&f.listen, "listen", "127.0.0.1:8545", "the `address` for HTTP and WebSocket")
	flags.StringVar(&f.tls, "tls", "", "a PEM `file` of its certificate and key, to serve https")
	flags.StringVar(&f.tokens, "tokens", "", "a `file` with an access token on each line")
	flags.BoolVar(&f.access.Public, "public", false, "serve other machines without tokens; anyone can then spend the payer's credit")
	flags.Func("origins", "the `origins` of the web pages that may call it, such as https://*.example.com", list(&f.access.Origins))
	flags.Uint64Var(&f.gasPrice, "gas-price", 0, "the least tip, in `wei` a gas, for which it relays a transaction")
	if err := flags.Parse(args); err != nil {
		return f, err
	}
	if flags.NArg() > 0 || f.home == "" || !format.ValidName(f.instance) {
		return f, errors.New("give --home and --instance, and nothing but flags; see --help")
	}
	f.dir = cmp.Or(f.dir, filepath.Join(f.home, "gateways", f.instance))
	var err error
	if f.tokens != "" {
		f.access.Tokens, err = loadTokens(f.tokens)
	}
	return f, err
}

func loadTokens(path string) (tokens []string, _ error) {
	text, err := usertext.ReadFile(path)
	if err != nil {
		return nil, err
	}
	for i, line := range strings.Split(string(text), "\n") {
		switch token := strings.TrimSpace(line); {
		case token == "", token[0] == '#':
		case len(token) < minTokenBytes || strings.ContainsAny(token, " \t/?#%"):
			return nil, fmt.Errorf("%s, line %d: a token is at least %d characters that can stand in a URL", path, i+1, minTokenBytes)
		default:
			tokens = append(tokens, token)
		}
	}
	if len(tokens) == 0 {
		return nil, fmt.Errorf("%s has no token", path)
	}
	return tokens, nil
}

// payer loads the key, which is made only in the default place: a slip in --key must not lead to an account without credit.
func (f gatewayFlags) payer() (ed25519.PrivateKey, error) {
	path := cmp.Or(f.key, filepath.Join(f.dir, "payer.key"))
	key, err := keyfile.Load(path)
	if f.key != "" || !errors.Is(err, fs.ErrNotExist) {
		return key, err
	}
	if _, key, err = ed25519.GenerateKey(nil); err != nil {
		return nil, err
	}
	return key, keyfile.Save(path, key)
}

// listener opens the port. Connections wait there until the gateway has caught up.
func (f gatewayFlags) listener() (net.Listener, error) {
	address, err := net.ResolveTCPAddr("tcp", f.listen)
	if err != nil {
		return nil, fmt.Errorf("--listen: %w", err)
	}
	if !address.IP.IsLoopback() && f.tokens == "" && !f.access.Public {
		return nil, errors.New("whoever can reach a gateway spends its credit: to listen beyond this machine, give --tokens or --public")
	}
	if f.tls == "" {
		return net.ListenTCP("tcp", address)
	}
	pem, err := usertext.ReadFile(f.tls)
	if err != nil {
		return nil, err
	}
	pair, err := tls.X509KeyPair(pem, pem)
	if err != nil {
		return nil, fmt.Errorf("--tls: %w", err)
	}
	return tls.Listen("tcp", address.String(), &tls.Config{Certificates: []tls.Certificate{pair}})
}

func runGateway(ctx context.Context, args []string) error {
	f, err := parseGatewayFlags(args)
	if err != nil {
		return err
	}
	listener, err := f.listener()
	if err != nil {
		return err
	}
	defer listener.Close()
	network := client.Config{Dir: filepath.Join(f.dir, "charters")}
	if network.Genesis, err = genesis.Load(filepath.Join(f.home, "genesis.json")); err != nil {
		return err
	}
	if network.TLS, err = f.member.TLS(); err != nil {
		return err
	}
	tokens, err := f.member.LoadTokens()
	if err != nil {
		return err
	}
	network.Token = tokens.For
	for _, url := range f.nodes {
		network.Endpoints = append(network.Endpoints, client.Endpoint{URL: url, Token: tokens.For(url)})
	}
	config := gateway.Config{
		Instance: f.instance, Dir: filepath.Join(f.dir, "index"), GasPrice: new(big.Int).SetUint64(f.gasPrice),
		Log: slog.New(slog.NewTextHandler(os.Stderr, nil)),
	}
	if config.Key, err = f.payer(); err != nil {
		return err
	}
	if config.Network, err = client.New(network); err != nil {
		return err
	}
	defer config.Network.Close()
	config.Log.Info("catching up", "instance", f.instance, "payer", format.AddressOf(config.Key).Checksummed(), "actor", config.Actor().Checksummed())
	return gateway.Run(ctx, config, func(ctx context.Context, g *gateway.Gateway) error {
		config.Log.Info("serving", "address", listener.Addr(), "chain_id", g.Chain())
		return g.Serve(ctx, listener, f.access)
	})
}
