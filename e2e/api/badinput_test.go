package api

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"io"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater.example/megablock/client"
	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/format"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

func TestBadRequestsDisturbNothing(t *testing.T) {
	n := StartNetwork(t, 1, 1, 1, 1)
	b := &Books{Network: n}
	v, height := n.Nodes[0], b.Pay(n.Client)
	v.AwaitHeight(height)
	stop := b.KeepPaying()

	sign := func(change func(*format.Draft)) []byte {
		draft := format.Draft{Genesis: n.Genesis.Hash(), Expiry: height + n.Genesis.Window/2, Legs: Tip().Legs}
		change(&draft)
		tx, err := draft.Sign(Alice)
		Check(t, err)
		return slices.Clone(tx.Bytes)
	}
	successor := *n.Genesis // the same in all but its time
	successor.Time = successor.Time.Add(time.Hour)
	forged := sign(func(*format.Draft) {})
	forged[len(forged)-10] ^= 1
	for want, tx := range map[apiv1.ErrorCode][]byte{
		apiv1.ErrorCode_ERROR_CODE_BAD_SIGNATURE:       forged,
		apiv1.ErrorCode_ERROR_CODE_MALFORMED:           []byte("not a transaction"),
		apiv1.ErrorCode_ERROR_CODE_TOO_LARGE:           append(sign(func(*format.Draft) {}), make([]byte, format.MaxTxBytes)...),
		apiv1.ErrorCode_ERROR_CODE_WRONG_NETWORK:       sign(func(d *format.Draft) { d.Genesis = successor.Hash() }),
		apiv1.ErrorCode_ERROR_CODE_EXPIRED:             sign(func(d *format.Draft) { d.Expiry = 1 }),
		apiv1.ErrorCode_ERROR_CODE_EXPIRY_TOO_FAR:      sign(func(d *format.Draft) { d.Expiry = 1 << 40 }),
		apiv1.ErrorCode_ERROR_CODE_UNKNOWN_APPLICATION: sign(func(d *format.Draft) { d.Legs = []format.Leg{client.Leg("casino", "bet")} }),
	} {
		_, err := Ask(v.Raw.Submit, &apiv1.SubmitRequest{Transaction: tx, Wait: true})
		if ErrorCode(err) != want {
			t.Errorf("Submit() = %v, want %v", err, want)
		}
	}

	// ZIP-215 alone would take zeros as the signature of the zero address.
	draft := format.Draft{Genesis: n.Genesis.Hash(), Expiry: height + n.Genesis.Window/2, Legs: Tip().Legs}
	fromNobody := append(draft.Unsigned(format.Address{}), make([]byte, ed25519.SignatureSize)...)
	if _, err := Ask(v.Raw.Submit, &apiv1.SubmitRequest{Transaction: fromNobody}); ErrorCode(err) != apiv1.ErrorCode_ERROR_CODE_BAD_SIGNATURE {
		t.Errorf("Submit() from the zero address = %v", err)
	}

	for _, v := range n.Nodes {
		for _, address := range []string{v.Mesh, v.API, v.Admin} {
			sendGarbage(t, address)
		}
	}
	reply, err := http.Post("http://"+v.API+"/megablock.api.v1.NodeService/Submit", "application/json", strings.NewReader("{"))
	Check(t, err)
	reply.Body.Close()
	if reply.StatusCode != http.StatusBadRequest {
		t.Errorf("broken JSON got %s", reply.Status)
	}

	b.AwaitMore(10)
	stop()
	b.CheckNewest(n.Nodes...)
}

// sendGarbage expects the other side to hang up.
func sendGarbage(t *testing.T, address string) {
	conn, err := net.Dial("tcp", address)
	Check(t, err)
	defer conn.Close()
	Check(t, conn.SetDeadline(time.Now().Add(Patience)))
	garbage := make([]byte, 64<<10)
	rand.Read(garbage)
	_, _ = conn.Write(garbage) // it may hang up sooner
	if _, err := io.Copy(io.Discard, conn); os.IsTimeout(err) {
		t.Errorf("%s kept a connection that sent garbage", address)
	}
}

func TestStartNamesTheRemedy(t *testing.T) {
	n := StartNetwork(t, 1)
	v := n.Nodes[0]
	b := &Books{Network: n}
	b.Pay(n.Client)
	startFails := func(why string) {
		t.Helper()
		RunFailing(t, why, "start", "--home", string(v.Home))
	}
	withEdit := func(file, from, to, why string) {
		t.Helper()
		good, err := os.ReadFile(file)
		Check(t, err)
		Check(t, os.WriteFile(file, bytes.Replace(good, []byte(from), []byte(to), 1), 0o600))
		startFails(why)
		Check(t, os.WriteFile(file, good, 0o600))
	}

	startFails("another node is using")
	withEdit(v.Home.ConfigFile(), "data = 'data'", "data = 'other'", "another node is using")
	b.Pay(n.Client)
	v.Process.Stop()

	for key, address := range map[string]string{"mesh.listen": v.Mesh, "api.listen": v.API, "admin.listen": v.Admin} {
		squatter, err := net.Listen("tcp", address)
		Check(t, err)
		startFails("already in use: stop the program that holds it, or change " + key)
		squatter.Close()
	}
	withEdit(v.Home.ConfigFile(), "archive =", "archiv =", `unknown key "history.archiv"`)
	withEdit(v.Home.ConfigFile(), "record = 'signer'", "record = 'data/signer'", "which a repair may delete")
	withEdit(v.Home.GenesisFile(), `"testnet"`, `"another"`, "belongs to genesis")
	withEdit(v.Home.GenesisFile(), n.Genesis.Validators[0].NodeKey.String(), Payee.String(), "no validator with this home's keys")
	Check(t, os.Chmod(v.Home.ConsensusKeyFile(), 0o644))
	startFails("chmod 600")
	Check(t, os.Chmod(v.Home.ConsensusKeyFile(), 0o600))
	RunFailing(t, "megablock init", "start", "--home", t.TempDir())

	Start(v)
	AwaitReady(v)
	b.CheckNewest(v)
}
