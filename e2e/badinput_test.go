package e2e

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
	"tidewater.example/megablock/format"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

func TestBadRequestsDisturbNothing(t *testing.T) {
	n := startNetwork(t, 1, 1, 1, 1)
	b := &books{network: n}
	v, height := n.nodes[0], b.pay(n.client)
	v.awaitHeight(height)
	stop := b.keepPaying()

	sign := func(change func(*format.Draft)) []byte {
		draft := format.Draft{Genesis: n.genesis.Hash(), Expiry: height + n.genesis.Window/2, Legs: tip().Legs}
		change(&draft)
		tx, err := draft.Sign(alice)
		check(t, err)
		return slices.Clone(tx.Bytes)
	}
	successor := *n.genesis // the same in all but its time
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
		_, err := ask(v.raw.Submit, &apiv1.SubmitRequest{Transaction: tx, Wait: true})
		if errorCode(err) != want {
			t.Errorf("Submit() = %v, want %v", err, want)
		}
	}

	// ZIP-215 alone would take zeros as the signature of the zero address.
	draft := format.Draft{Genesis: n.genesis.Hash(), Expiry: height + n.genesis.Window/2, Legs: tip().Legs}
	fromNobody := append(draft.Unsigned(format.Address{}), make([]byte, ed25519.SignatureSize)...)
	if _, err := ask(v.raw.Submit, &apiv1.SubmitRequest{Transaction: fromNobody}); errorCode(err) != apiv1.ErrorCode_ERROR_CODE_BAD_SIGNATURE {
		t.Errorf("Submit() from the zero address = %v", err)
	}

	for _, v := range n.nodes {
		for _, address := range []string{v.Mesh, v.API, v.Admin} {
			sendGarbage(t, address)
		}
	}
	reply, err := http.Post("http://"+v.API+"/megablock.api.v1.NodeService/Submit", "application/json", strings.NewReader("{"))
	check(t, err)
	reply.Body.Close()
	if reply.StatusCode != http.StatusBadRequest {
		t.Errorf("broken JSON got %s", reply.Status)
	}

	b.awaitMore(10)
	stop()
	b.checkNewest(n.nodes...)
}

// sendGarbage expects the other side to hang up.
func sendGarbage(t *testing.T, address string) {
	conn, err := net.Dial("tcp", address)
	check(t, err)
	defer conn.Close()
	check(t, conn.SetDeadline(time.Now().Add(patience)))
	garbage := make([]byte, 64<<10)
	rand.Read(garbage)
	_, _ = conn.Write(garbage) // it may hang up sooner
	if _, err := io.Copy(io.Discard, conn); os.IsTimeout(err) {
		t.Errorf("%s kept a connection that sent garbage", address)
	}
}

func TestStartNamesTheRemedy(t *testing.T) {
	n := startNetwork(t, 1)
	v := n.nodes[0]
	b := &books{network: n}
	b.pay(n.client)
	startFails := func(why string) {
		t.Helper()
		runFailing(t, why, "start", "--home", string(v.home))
	}
	withEdit := func(file, from, to, why string) {
		t.Helper()
		good, err := os.ReadFile(file)
		check(t, err)
		check(t, os.WriteFile(file, bytes.Replace(good, []byte(from), []byte(to), 1), 0o600))
		startFails(why)
		check(t, os.WriteFile(file, good, 0o600))
	}

	startFails("another node is using")
	withEdit(v.home.ConfigFile(), "data = 'data'", "data = 'other'", "another node is using")
	b.pay(n.client)
	v.process.stop()

	for key, address := range map[string]string{"mesh.listen": v.Mesh, "api.listen": v.API, "admin.listen": v.Admin} {
		squatter, err := net.Listen("tcp", address)
		check(t, err)
		startFails("already in use: stop the program that holds it, or change " + key)
		squatter.Close()
	}
	withEdit(v.home.ConfigFile(), "archive =", "archiv =", `unknown key "history.archiv"`)
	withEdit(v.home.ConfigFile(), "record = 'signer'", "record = 'data/signer'", "which a repair may delete")
	withEdit(v.home.GenesisFile(), `"testnet"`, `"another"`, "belongs to genesis")
	withEdit(v.home.GenesisFile(), n.genesis.Validators[0].NodeKey.String(), payee.String(), "no validator with this home's keys")
	check(t, os.Chmod(v.home.ConsensusKeyFile(), 0o644))
	startFails("chmod 600")
	check(t, os.Chmod(v.home.ConsensusKeyFile(), 0o600))
	runFailing(t, "megablock init", "start", "--home", t.TempDir())

	start(v)
	awaitReady(v)
	b.checkNewest(v)
}
