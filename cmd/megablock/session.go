package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"
	"golang.org/x/time/rate"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/api/credential"
	"tidewater.example/megablock/internal/base/wait"
	"tidewater.example/megablock/internal/node/config"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

// diagnoseAfter is how long a question may take before a command looks for a reason.
const diagnoseAfter = 2 * time.Second

// A session is a client of the network that a home's genesis describes.
type session struct {
	deadlineIsStored bool // every run has the same deadline for the keyed payment, and did not take it from the clock

	*client.Client
	home      config.Home
	genesis   *genesis.Genesis
	accounts  accounts
	prober    prober
	seen      seenDir
	schemas   sync.Map        // by application: a function that fetches its schema once
	lasting   context.Context // ends with the command, and not with its --timeout
	countdown *wait.Countdown // of that --timeout
	floor     format.Height   // what was seen when the session began
	searching rate.Sometimes  // for an application that a leg names, and no known charter
	noting    sync.Mutex
	noted     format.Height // the last that the session has saved in seen

	// The question and its diagnosis, which run at once, share these.
	wanted     atomic.Uint64 // the height that a read names, or zero
	sending    atomic.Bool   // the command sends a transaction
	reopens    atomic.Bool   // that has all nodes close their ports for a moment
	belowFloor atomic.Bool   // no node says that it has reached the floor
}

// dialFlags say how to reach a network.
type dialFlags struct {
	nodes   []string
	ca      string
	cert    string
	tokens  string
	timeout time.Duration
}

func (f *dialFlags) register(cmd *cobra.Command) {
	cmd.Flags().StringSliceVar(&f.nodes, "node", nil, "the `URLs` to ask, in place of those that the home gives")
	cmd.Flags().StringVar(&f.ca, "ca", "", "a PEM `file` of the certificates to trust for https")
	cmd.Flags().StringVar(&f.cert, "cert", "", "a PEM `file` of a member's certificate and its key")
	cmd.Flags().StringVar(&f.tokens, "tokens", "", "a `file` of a member's tokens: on each line, a node's URL and the token for it")
	cmd.Flags().DurationVar(&f.timeout, "timeout", 30*time.Second, "how long to wait")
}

// urls returns the nodes that were named, or else the validators.
func (f *dialFlags) urls(roster genesis.Roster) (urls []string) {
	for _, node := range f.nodes {
		urls = append(urls, credential.WithScheme(strings.TrimSpace(node)))
	}
	if urls != nil {
		return urls
	}
	for _, endpoint := range client.EndpointsOf(roster) {
		urls = append(urls, endpoint.URL)
	}
	return urls
}

func (f *dialFlags) credential() credential.Files {
	return credential.Files{CA: f.ca, Certificate: f.cert, Tokens: f.tokens, Flag: "--cert"}
}

func loadGenesis(home config.Home) (*genesis.Genesis, error) {
	g, err := genesis.Load(home.GenesisFile())
	if errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("%s has no genesis.json: set --home or MEGABLOCK_HOME to the directory that 'megablock dev' printed, or copy a network's genesis there", home)
	}
	return g, err
}

// clientConfig has a client keep the changes of validators in the home, beside the heights that it has seen.
func clientConfig(home config.Home, g *genesis.Genesis) client.Config {
	return client.Config{Genesis: g, Dir: home.SeenDir("")}
}

func openSession(home config.Home, flags dialFlags) (*session, error) {
	s := &session{home: home, searching: rate.Sometimes{Interval: 10 * time.Second}}
	var err error
	if s.genesis, err = loadGenesis(home); err != nil {
		return nil, err
	}
	if s.accounts, err = loadAccounts(home); err != nil {
		return nil, err
	}
	s.seen = seenDir(home.SeenDir(s.genesis.Hash().String()))
	if s.floor, err = s.seen.height(vfs.Default); err != nil {
		return nil, err
	}
	options := clientConfig(home, s.genesis)
	options.MinHeight = s.floor
	if s.prober, err = newProber(flags.urls(options.Roster()), flags); err != nil {
		return nil, err
	}
	options.TLS, options.Token = s.prober.tls, s.prober.tokens.For
	for _, url := range flags.urls(nil) { // Without any, the client follows the validators.
		options.Endpoints = append(options.Endpoints, client.Endpoint{URL: url, Token: s.prober.tokens.For(url)})
	}
	s.Client, err = client.New(options)
	return s, err
}

// asks completes a command that puts one question to the network. The function
// may return a view together with an error, to show it and yet fail.
func (c *cli) asks(cmd *cobra.Command, ask func(ctx context.Context, s *session, args []string) (view, error)) *cobra.Command {
	var flags dialFlags
	flags.register(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		s, err := openSession(c.home, flags)
		if err != nil {
			return err
		}
		defer func() { go s.Close() }() // nothing may hold up the report
		s.lasting = cmd.Context()
		countdown, cancel := wait.WithCountdown(cmd.Context(), flags.timeout)
		defer cancel()
		s.countdown = countdown
		ctx, giveUp := context.WithCancelCause(countdown)
		defer giveUp(nil)
		// The client would keep trying until the timeout, where a person wants to know.
		diagnosis := time.AfterFunc(diagnoseAfter, func() {
			if err := s.diagnose(ctx); err != nil {
				giveUp(unreachableError{err})
			}
		})
		defer diagnosis.Stop()

		result, err := ask(ctx, s, args)
		c.keepFloor(s)
		switch _, sent := errors.AsType[*client.SubmitError](err); {
		case result != nil:
			return errors.Join(c.showResult(cmd, s, result), err)
		case errors.Is(ctx.Err(), context.Canceled) && sent:
			return errors.Join(context.Cause(ctx), err)
		case errors.Is(ctx.Err(), context.Canceled):
			return context.Cause(ctx)
		case errors.Is(err, context.DeadlineExceeded) || errors.Is(err, client.ErrGaveUp):
			return fmt.Errorf("%w\nSee 'megablock status' for whether the network is well, or allow a longer --timeout%s", err, s.floorHint())
		}
		return err
	}
	return cmd
}

// showResult is [cli.show], but that a failure to write never passes for that of a payment.
func (c *cli) showResult(cmd *cobra.Command, s *session, result view) error {
	err := c.show(result)
	receipt, isReceipt := result.(receiptView)
	switch {
	case err == nil:
	case cmd.Name() == "receipt" || cmd.Name() == "reference":
		return withStatus(exitUnknown, err)
	case !s.sending.Load():
		return err
	case isReceipt:
		receipt = *cmp.Or(receipt.DecidedBy, &receipt)
		c.warn("the receipt could not be written (%v): transaction %s, at height %d: %s", err, receipt.ID, receipt.Height, receipt.outcomeText())
	default:
		c.warn("the result could not be written: %v", err)
	}
	return nil
}

// floorHint explains a wait that may be for a height which no node has.
func (s *session) floorHint() string {
	if s.Height() >= s.floor || !s.belowFloor.Load() {
		return ""
	}
	return fmt.Sprintf("\nNo node has shown what an earlier command saw, height %d. If the network was started afresh, delete %s and %[2]s.links", s.floor, s.seen)
}

// reading notes the height that a read is about to wait for, and returns its options.
func (s *session) reading(options client.ReadOptions) client.ReadOptions {
	s.wanted.Store(uint64(max(options.Height, options.MinHeight)))
	return options
}

// checkReachable fails if a chain at height cannot reach the wanted one before ctx ends.
func (s *session) checkReachable(ctx context.Context, height uint64) error {
	deadline, _ := ctx.Deadline()
	interval := s.genesis.BlockInterval.Duration
	for _, charter := range s.Charters() {
		interval = min(interval, charter.BlockInterval.Duration)
	}
	due := uint64(max(time.Until(deadline), 0)/interval) + 1
	if wanted := s.wanted.Load(); wanted > height && wanted-height > due {
		return fmt.Errorf("there is no height %d yet: the nodes say that the newest is %d", wanted, height)
	}
	return nil
}

// diagnose returns an error if no node answers, if all that do have another genesis,
// if the question is about a height too far ahead of them, or if a proxy lacks HTTP/2.
func (s *session) diagnose(ctx context.Context) error {
	all, ours := s.prober.probe(ctx), s.genesis.Hash().String()
	if all.count(func(n nodeStatus) bool { return n.GetGenesisHash() == ours }) > 0 {
		var newest uint64
		for _, n := range all {
			if n.GetGenesisHash() == ours {
				newest = max(newest, n.GetHeight(), n.GetNetworkHeight())
			}
		}
		s.belowFloor.Store(newest < uint64(s.floor))
		if err := s.checkReachable(ctx, newest); err != nil {
			return err
		}
		// A node that has only stopped meanwhile fails by either protocol.
		if err := s.prober.checkHTTP2(ctx, s.sending.Load()); err != nil && s.prober.probe(ctx).silence() == nil {
			return err
		}
		return nil
	}
	if err := all.silence(); err != nil && s.reopens.Load() {
		return nil //nolint:nilerr // They will be back.
	} else if err != nil {
		return cmp.Or(s.prober.checkScheme(ctx), err)
	}
	return fmt.Errorf("the nodes do not have the genesis %.12s of %s: set --home to a directory with theirs", ours, s.home)
}

// registerHeights adds the flags of a read.
func registerHeights(cmd *cobra.Command, o *client.ReadOptions) {
	cmd.Flags().Uint64Var((*uint64)(&o.Height), "height", 0, "read at exactly this height (default the newest)")
	cmd.Flags().Uint64Var((*uint64)(&o.MinHeight), "min-height", 0, "never read below this height, such as a receipt's")
	cmd.MarkFlagsMutuallyExclusive("height", "min-height")
}

// A proofView says whose signatures were checked. It is nil for what has no proof.
type proofView struct {
	Root       format.Hash `json:"combined_root"`
	Signers    []string    `json:"signers"`
	Power      int64       `json:"power"`
	TotalPower int64       `json:"total_power"`
}

func (s *session) proof(certificate *client.Certificate) *proofView {
	if certificate == nil {
		return nil
	}
	roster := s.Roster(certificate.Manifest.Height)
	proof := &proofView{Root: certificate.Manifest.Root, TotalPower: roster.Total()}
	for _, i := range certificate.Signers {
		proof.Signers = append(proof.Signers, roster[i].Name)
		proof.Power += roster.Power(i)
	}
	return proof
}

func (p *proofView) String() string {
	if p == nil {
		return "no: this is one node's word"
	}
	return fmt.Sprintf("root %.12s, signed by %d validators with %d of %d voting power", p.Root, len(p.Signers), p.Power, p.TotalPower)
}

// backing says what stands behind an answer.
func backing(proof *proofView, agreed bool) string {
	if proof == nil && agreed {
		return "no: this is the word of over a third of the voting power"
	}
	return proof.String()
}

// partName names a part. The node's own is in brackets, as no application can be.
func (s *session) partName(part format.Part) string {
	if part == format.NodePart {
		return "(node)"
	}
	if int(part) >= len(s.Network().Applications) {
		s.Part("") // which looks for the charters that the client lacks
	}
	if applications := s.Network().Applications; int(part) < len(applications) {
		return applications[part].Name
	}
	return fmt.Sprint("(application ", part, ")")
}

// Network returns the genesis with the applications that have been added. A session that is offline knows of none.
func (s *session) Network() *genesis.Genesis {
	if s.Client == nil {
		return s.genesis
	}
	return s.Client.Network()
}

// readWords is [wordsFor], once it is known what kind of application the arguments begin with.
func (s *session) readWords(ctx context.Context, args []string, ofThePast bool) ([]string, error) {
	if names, _ := cutActors(words(args)); len(names) > 1 && format.ValidName(names[0]) {
		if err := s.checkApplication(ctx, names[0]); err != nil {
			return nil, err
		}
		if err := s.learnSpelling(ctx, names[0], ofThePast); err != nil {
			return nil, err
		}
	}
	return wordsFor(s.spelling(ctx, args), args, os.Stdin)
}

func (s *session) checkApplication(ctx context.Context, name string) error {
	_, err := s.FindPart(ctx, name, client.ReadOptions{})
	if denial, ok := errors.AsType[*client.Error](err); ok && denial.Code == apiv1.ErrorCode_ERROR_CODE_UNKNOWN_APPLICATION {
		return errors.New(denial.Message)
	}
	return err
}
