package abci

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"os"
	"strings"
	"time"

	"github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/version"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
)

const (
	// remindEvery is how often the log says that an application has yet to listen. No wait for that is too long,
	// since a large one takes hours to load or migrate its store, and would begin again if it were ended.
	remindEvery = time.Minute
	// vacateTimeout is how long the application of a killed adapter may take to die.
	vacateTimeout = 10 * time.Second
	dialEvery     = 20 * time.Millisecond
	// maxReplyBytes allows for the events of a large block.
	maxReplyBytes = 256 << 20
)

// A process is one run of the application, with a connection for each purpose,
// as ABCI expects.
type process struct {
	consensus, query, snapshot types.ABCIClient

	connections []io.Closer
	cancel      context.CancelFunc
	ended       chan struct{}
	err         error // how it has ended
}

// launch runs the application with its state in dir, and waits until it listens. If it ends unasked,
// the adapter fails.
func (a *Adapter) launch(dir string) error {
	network, address, _ := strings.Cut(a.config.Address, "://")
	dial := dialer(func(ctx context.Context) (net.Conn, error) { return new(net.Dialer).DialContext(ctx, network, address) })
	if network != "unix" && network != "tcp" {
		return fmt.Errorf("the address %q is neither unix://PATH nor tcp://HOST:PORT", a.config.Address)
	}
	if dial.await(a.life, false, vacateTimeout) != nil {
		return fmt.Errorf("another process listens at %s", a.config.Address)
	}
	if info, err := os.Lstat(address); err == nil && info.Mode().Type() == os.ModeSocket {
		os.Remove(address) // left by a crash; the application will say if it is still in the way
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}

	ctx, cancel := context.WithCancel(a.life)
	p := &process{cancel: cancel, ended: make(chan struct{})}
	a.process = p
	go func() {
		defer close(p.ended)
		if p.err = a.config.Run(ctx, dir); ctx.Err() == nil {
			a.fail(cmp.Or(p.err, errors.New("the application has ended")))
		}
	}()
	for began := time.Now(); dial.await(ctx, true, remindEvery) != nil; {
		if ctx.Err() != nil {
			return fmt.Errorf("wait for the application at %s: %w", a.config.Address, context.Cause(ctx))
		}
		a.config.Logger.Warn("the application runs, and does not listen yet: it may be loading its state, or have another address",
			"address", a.config.Address, "for", time.Since(began).Round(time.Second))
	}
	return p.connect(ctx, dial, a.config.GRPC)
}

// launchAndAsk returns what the application says of its state at its start.
func (a *Adapter) launchAndAsk(dir string) (*types.ResponseInfo, error) {
	if err := a.launch(dir); err != nil {
		return nil, err
	}
	return a.process.info(a.life)
}

// askOnce is [Adapter.launchAndAsk] by a process whose crash fails no adapter. That has ended when it is returned.
func (c Config) askOnce(ctx context.Context, dir string) (*types.ResponseInfo, *process, error) {
	a := &Adapter{config: c}
	a.life, a.fail = context.WithCancelCause(ctx)
	info, err := a.launchAndAsk(dir)
	a.fail(nil)
	a.process.stop()
	return info, a.process, err
}

type dialer func(context.Context) (net.Conn, error)

// await waits until somebody is listening, or nobody.
func (dial dialer) await(ctx context.Context, listening bool, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for poll := time.Tick(dialEvery); ; {
		conn, err := dial(ctx)
		if err == nil {
			conn.Close()
		}
		if listening == (err == nil) {
			return context.Cause(ctx)
		}
		select {
		case <-poll:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// connect does without CometBFT's clients, whose calls cannot be cancelled, and
// over gRPC wait for a dead application for ever.
func (p *process) connect(life context.Context, dial dialer, useGRPC bool) error {
	for _, client := range []*types.ABCIClient{&p.consensus, &p.query, &p.snapshot} {
		if !useGRPC {
			s := newSocket(dial)
			*client, p.connections = newClient(life, s), append(p.connections, s)
			continue
		}
		most := maxReplyBytes
		if client == &p.consensus { // Events are dropped only once gRPC has the whole reply, so this takes all that a server can send.
			most = math.MaxInt32
		}
		conn, err := grpc.NewClient("passthrough:///abci",
			grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) { return dial(ctx) }),
			grpc.WithTransportCredentials(insecure.NewCredentials()),
			grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(most), grpc.ForceCodec(replyCodec{})),
			grpc.WithDisableRetry())
		if err != nil {
			return err
		}
		*client, p.connections = newClient(life, conn), append(p.connections, conn)
	}
	return nil
}

// A serialConn makes one call at a time, and lets one that is abandoned run to its end. Anyone can
// abandon a query. CometBFT's socket server never frees all that it has for a connection that
// is closed on it, and its gRPC server would work on any number of abandoned calls at once.
type serialConn struct {
	grpc.ClientConnInterface
	life context.Context // of the process
	busy chan struct{}
}

func newClient(life context.Context, conn grpc.ClientConnInterface) types.ABCIClient {
	return types.NewABCIClient(serialConn{conn, life, make(chan struct{}, 1)})
}

func (c serialConn) Invoke(ctx context.Context, method string, request, response any, options ...grpc.CallOption) error {
	select {
	case c.busy <- struct{}{}:
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	done := make(chan error, 1)
	go func() {
		defer func() { <-c.busy }()
		done <- c.ClientConnInterface.Invoke(c.life, method, request, response, options...)
	}()
	select {
	case err := <-done:
		return err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// stop ends the application, if there is one, and waits for that.
func (p *process) stop() {
	if p == nil {
		return
	}
	p.cancel()
	for _, conn := range p.connections {
		conn.Close()
	}
	<-p.ended
}

func (p *process) info(ctx context.Context) (*types.ResponseInfo, error) {
	info, err := p.query.Info(ctx, &types.RequestInfo{
		Version: version.TMCoreSemVer, AbciVersion: version.ABCIVersion,
		BlockVersion: version.BlockProtocol, P2PVersion: version.P2PProtocol,
	})
	if err != nil {
		return nil, fmt.Errorf("ask the application for its state: %w", err)
	}
	return info, nil
}
