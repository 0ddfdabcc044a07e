package followers

import (
	"encoding/hex"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/relay/pass"
)

func passOf(f *Node) *pass.Pass {
	return must.Get(pass.Parse(f.Genesis.Hash(), must.Get(hex.DecodeString(strings.TrimSpace(ReadFile(f.T, f.Home.PassFile()))))))
}

// startWithPass starts validators whose member is the bank, and has the first give their follower a pass.
func startWithPass(t *testing.T, count int) (validators []*Node, f *Node) {
	_, validators, followers := unlisted(t, count, 1)
	f, tokens := followers[0], ""
	for _, v := range validators {
		admit(v, "bank")
		tokens += fmt.Sprintln(v.API, "bank")
	}
	Check(t, os.WriteFile(f.Home.Path("tokens"), []byte(tokens), 0o600))
	Start(validators...)
	Await(t, "a pass", func() bool {
		_, _, err := Try(t, "pass", "--home", string(f.Home), "--node", validators[0].API, "--tokens", f.Home.Path("tokens"), "--mesh", f.Mesh)
		return err == nil
	})
	return validators, f
}

func TestAMembersFollowerOutlivesItsFirstPass(t *testing.T) {
	validators, f := startWithPass(t, 1)
	expiry := time.Now().Add(10 * time.Second)
	givePass(validators[0], f, expiry)
	Start(f)
	time.Sleep(time.Until(expiry.Add(time.Second)))
	Await(t, "a seat once the first pass has expired", func() bool { return passOf(f).Expiry.After(expiry) && seated(validators...) == 1 })
	if p := passOf(f); p.Address != f.Mesh {
		t.Errorf("the new pass has the address %q", p.Address)
	}
}

// The pass is that of a key which is no validator's now, and the validator that was asked has dropped the member.
func TestAFollowerGetsItsNextPassFromAnotherValidator(t *testing.T) {
	validators, f := startWithPass(t, 2)
	StopCleanly(validators[0])
	admit(validators[0], "other")
	Start(validators[0])
	givePass(f, f, time.Now().Add(pass.Life))
	Start(f)
	sponsor := format.AddressOf(validators[1].Key(validators[1].Home.NodeKeyFile()))
	Await(t, "a seat by the second validator's pass", func() bool { return passOf(f).Sponsor == sponsor && seated(validators...) > 0 })
}

// A removed validator that still runs is cut off like this one, and knows no more. Its refusal sends a follower to the others.
func TestAValidatorThatIsCutOffGivesNoPass(t *testing.T) {
	validators, f := startWithPass(t, 2)
	says := func(method, body, text string) bool {
		url := "http://" + validators[0].API + "/megablock.api.v1.NodeService/" + method
		request := must.Get(http.NewRequestWithContext(t.Context(), http.MethodPost, url, strings.NewReader(body)))
		request.Header.Set("Authorization", "Bearer bank")
		request.Header.Set("Content-Type", "application/json")
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return false
		}
		defer response.Body.Close()
		answer, _ := io.ReadAll(response.Body)
		return strings.Contains(string(answer), text)
	}
	Await(t, "a first height", func() bool { return says("GetStatus", "{}", `"height"`) })
	Kill(validators[1])
	Await(t, "it to refuse", func() bool {
		return says("GetPass", fmt.Sprintf(`{"nodeKey": %q}`, passOf(f).Follower.String()), "CATCHING_UP")
	})
}

func TestAPassIsNotRenewedWithoutTheCredential(t *testing.T) {
	validators, f := startWithPass(t, 1)
	Check(t, os.WriteFile(f.Home.Path("tokens"), fmt.Appendln(nil, validators[0].API, "revoked"), 0o600))
	givePass(validators[0], f, time.Now().Add(time.Hour))
	first := passOf(f)
	Start(f)
	Await(t, "the warning", func() bool { return strings.Contains(f.Logs(), "renew this follower's pass") })
	if p := passOf(f); !p.Expiry.Equal(first.Expiry) {
		t.Errorf("the pass now holds until %v", p.Expiry)
	}
}
