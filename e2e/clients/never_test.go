package clients

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"tidewater.example/megablock/client"
	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/keyfile"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/node/config"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
	"tidewater.example/megablock/proto/megablock/api/v1/apiv1connect"
)

// A mishap is what befalls one command.
type mishap struct {
	failing string // the procedure whose calls fail, after so many have succeeded
	after   int64
	lie     apiv1.ErrorCode // with which every transaction is refused
	mute    bool            // nothing can be written
}

func mishaps() []mishap {
	all := []mishap{{}, {mute: true}, {lie: apiv1.ErrorCode_ERROR_CODE_MALFORMED}, {lie: apiv1.ErrorCode_ERROR_CODE_UNKNOWN_APPLICATION}, {failing: "GetLinks", after: 1}}
	for _, procedure := range []string{"/", "GetRoots", "GetLinks", "SubmitStream", "GetAccount", "GetHistory"} {
		all = append(all, mishap{failing: procedure})
	}
	return all
}

// serve returns the URL of a proxy to a node, which keeps every transaction that it is sent.
func (m mishap) serve(v *Node, verdicts *Verdicts) string {
	var calls atomic.Int64
	proxy := httputil.NewSingleHostReverseProxy(must.Get(url.Parse("http://" + v.API)))
	stream := connect.NewBidiStreamHandler(apiv1connect.NodeServiceSubmitStreamProcedure,
		func(ctx context.Context, down *connect.BidiStream[apiv1.SubmitStreamRequest, apiv1.SubmitStreamResponse]) error {
			return m.relay(ctx, v, verdicts, down)
		})
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.URL.Path == apiv1connect.NodeServiceSubmitStreamProcedure:
			stream.ServeHTTP(w, r)
		case m.failing != "" && strings.Contains(r.URL.Path, m.failing) && calls.Add(1) > m.after:
			panic(http.ErrAbortHandler)
		default:
			proxy.ServeHTTP(w, r)
		}
	}))
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	proxy.Transport = &http.Transport{Protocols: new(*server.Config.Protocols), IdleConnTimeout: time.Second}
	proxy.ErrorHandler = func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) }
	server.Config.Protocols.SetHTTP1(true)
	server.Start()
	v.T.Cleanup(func() { server.CloseClientConnections(); server.Close() })
	return server.URL
}

// relay serves a stream's first message, and ends the stream once that is answered in full.
func (m mishap) relay(ctx context.Context, v *Node, verdicts *Verdicts, down *connect.BidiStream[apiv1.SubmitStreamRequest, apiv1.SubmitStreamResponse]) error {
	request, err := down.Receive()
	if err != nil {
		return err
	}
	for _, encoded := range request.GetTransactions() {
		verdicts.Signed(must.Get(format.ParseTx(encoded)))
	}
	switch {
	case m.failing == "SubmitStream":
		return errors.New("the stream breaks")
	case m.lie != 0:
		return down.Send(&apiv1.SubmitStreamResponse{Answered: 1, Refusals: []*apiv1.Refusal{{Ordinals: []uint64{0}, Error: &apiv1.Error{Code: m.lie}}}})
	}
	up := v.Raw.SubmitStream(ctx)
	for err = errors.Join(up.Send(request), up.CloseRequest()); err == nil; {
		var reply *apiv1.SubmitStreamResponse
		if reply, err = up.Receive(); err == nil {
			err = down.Send(reply)
		}
	}
	return err
}

// A payer runs commands, each in a home that knows only the genesis and Alice's key.
type payer struct {
	*Network
	verdicts   Verdicts
	references atomic.Uint64
}

func (p *payer) run(m mishap, memo, line string) {
	home, timeout := config.Home(p.ClientHome()), Patience
	must.Do(keyfile.Save(home.AccountKeyFile("alice"), Alice))
	if m.failing != "" || m.lie != 0 { // To run out of time is one more mishap.
		timeout = 1500 * time.Millisecond
	}
	var output strings.Builder
	cmd := exec.CommandContext(p.T.Context(), Megablock(), append(strings.Fields(line), "--home", string(home), "--node", m.serve(p.Nodes[0], &p.verdicts), "--timeout", timeout.String())...)
	if cmd.Stdout = &output; m.mute {
		unwritable := must.Get(os.Open(home.GenesisFile()))
		defer unwritable.Close()
		cmd.Stdout = unwritable
	}
	cmd.Stderr = cmd.Stdout
	_ = cmd.Run()
	status := cmd.ProcessState.ExitCode()
	by := fmt.Sprintf("%s, which with %+v has exited with %d:\n%s", line, m, status, &output)
	if p.verdicts.Exited(memo, status, by); status != 0 && status != 1 && status != 3 {
		p.T.Error(by)
	}
}

// seal writes the file of a payment, and returns its name.
func (p *payer) seal(memo string, reference uint64, notBefore int64) string {
	t := client.Transaction{Memo: []byte(memo), Sections: format.Sections{Reference: reference, NotBefore: notBefore, NotAfter: time.Now().Add(24 * time.Hour).UnixMilli()}}
	t.Act(format.OneKey(format.AddressOf(Alice)).Party(), AddSeven.Legs...)
	proposal, file := must.Get(client.Propose(p.Genesis.Hash(), t)), filepath.Join(p.T.TempDir(), "payment.json")
	must.Do(proposal.Sign(Alice))
	must.Do(os.WriteFile(file, proposal.Encode(), 0o600))
	p.verdicts.Sealed(proposal)
	return file
}

// try puts a new payment through a story.
func (p *payer) try(story string, m mishap) {
	reference := p.references.Add(1)
	memo := fmt.Sprint("payment", reference)
	tx := "tx --from alice --memo " + memo + " counter add 7"
	if strings.HasPrefix(story, "paid") {
		t := AddSeven
		t.Memo, t.Reference = []byte(memo), reference
		if receipt, err := p.Client.Submit(Patient(p.T), t); err != nil || receipt.Outcome.Status != format.Applied {
			p.T.Errorf("%s: %v, %v", memo, receipt, err)
		}
	}
	switch story {
	case "sent":
		p.run(m, memo, tx)
	case "sent with a reference", "paid and repeated":
		p.run(m, memo, fmt.Sprint(tx, " --reference ", reference))
	case "rejected":
		p.run(m, memo, fmt.Sprint(tx, " too many --reference ", reference))
	case "sent early":
		p.run(m, memo, "send "+p.seal(memo, reference, time.Now().Add(3*time.Second).UnixMilli()))
	case "paid and sent as a file":
		p.run(m, memo, "send "+p.seal(memo, reference, 0))
	case "paid and looked up":
		p.run(m, memo, fmt.Sprint("reference @alice ", reference))
	}
}

func TestNoCommandSaysNeverOfAPaymentThatCanApply(t *testing.T) {
	n := StartAmended(t)
	p := &payer{Network: n}
	var trying errgroup.Group
	trying.SetLimit(8)
	for _, m := range mishaps() {
		for _, story := range []string{"sent", "sent with a reference", "paid and repeated", "rejected", "sent early", "paid and sent as a file", "paid and looked up"} {
			trying.Go(func() error { p.try(story, m); return nil })
		}
	}
	Check(t, trying.Wait())
	if applied, never := p.verdicts.Judge(n); applied == 0 || never == 0 {
		t.Errorf("%d commands have said that their payment applied, and %d that it never will", applied, never)
	}
}
