package harness

import (
	"encoding/binary"
	"errors"
	"io"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/node/config"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

// ReadPayee asks a node for the payee's account, at a height or for 0 at the newest.
func (v *Node) ReadPayee(application string, height format.Height) (answered format.Height, err error) {
	key := &apiv1.QueryRequest_Key{Key: AccountKey(Payee)}
	reply, err := Ask(v.Raw.Query, &apiv1.QueryRequest{Application: application, Question: key, Height: uint64(height)})
	return format.Height(reply.GetHeight()), err
}

func (v *Node) FateOf(id format.ID) (*apiv1.GetReceiptsResponse, error) {
	return Ask(v.Raw.GetReceipts, &apiv1.GetReceiptsRequest{Ids: []string{id.String()}})
}

func (v *Node) Readiness(parameters string) (ready bool, text string) {
	response, err := http.Get("http://" + v.API + "/readyz" + parameters)
	Check(v.T, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	Check(v.T, err)
	return response.StatusCode == http.StatusOK, string(content)
}

// NeverBelow reads from a node without rest until it is ready, and fails if it
// answers, or is ready, with its ledger below a height.
func (v *Node) NeverBelow(height format.Height) {
	v.T.Helper()
	for ctx := Patient(v.T); ; time.Sleep(time.Millisecond) {
		Check(v.T, ctx.Err())
		status := v.Status()
		answered, err := v.ReadPayee("ledger", 0)
		if err == nil && answered < height {
			v.T.Fatalf("%s answers at height %d, below %d", v.Name, answered, height)
		}
		if status.GetReady() && status.Applications[0].Height < uint64(height) {
			v.T.Fatalf("%s is ready with its ledger below height %d: %v", v.Name, height, status)
		}
		if status.GetReady() && err == nil {
			return
		}
	}
}

// ClientHome returns a home that holds only the genesis.
func (n *Network) ClientHome() string {
	home := config.Home(n.T.TempDir())
	Check(n.T, n.Genesis.Save(home.GenesisFile()))
	Check(n.T, os.WriteFile(home.Path("accounts.bin"), []byte(ReadFile(n.T, n.Nodes[0].Home.Path("accounts.bin"))), 0o600))
	return string(home)
}

// AwaitFailingStatus waits until the status command fails for a reason, and returns its output.
func AwaitFailingStatus(t *testing.T, home, why string) (output string) {
	t.Helper()
	Await(t, "status to fail with: "+why, func() bool {
		stdout, stderr, err := Try(t, "status", "--home", home)
		output = stdout
		return err != nil && strings.Contains(stderr, why)
	})
	return output
}

func (v *Node) StateOf(id format.ID) apiv1.Fate_State {
	reply, err := v.FateOf(id)
	if err != nil {
		return apiv1.Fate_STATE_UNSPECIFIED
	}
	return reply.Fates[0].State
}

func ErrorCode(err error) apiv1.ErrorCode {
	if failure, ok := errors.AsType[*connect.Error](err); ok {
		for _, detail := range failure.Details() {
			value, _ := detail.Value()
			if e, ok := value.(*apiv1.Error); ok {
				return e.Code
			}
		}
	}
	return apiv1.ErrorCode_ERROR_CODE_UNSPECIFIED
}

var StatusOf = map[apiv1.Outcome_Status]format.Status{
	apiv1.Outcome_STATUS_APPLIED: format.Applied, apiv1.Outcome_STATUS_REJECTED: format.Rejected,
	apiv1.Outcome_STATUS_REFUSED: format.Refused, apiv1.Outcome_STATUS_EXPIRED: format.Expired,
}

func Body(t *testing.T) func(*http.Response, error) string {
	return func(reply *http.Response, err error) string {
		t.Helper()
		Check(t, err)
		defer reply.Body.Close()
		text, err := io.ReadAll(reply.Body)
		Check(t, err)
		return string(text)
	}
}

func Envelope(flags byte, b []byte) []byte {
	return append(binary.BigEndian.AppendUint32([]byte{flags}, uint32(len(b))), b...)
}
