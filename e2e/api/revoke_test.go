package api

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"os"
	"strings"
	"testing"

	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/node/config"
)

// Each member has one token, which is its name. The operator deletes the shop's hash, and leaves its heading.
func TestDeletingAMembersLastTokenRevokesIt(t *testing.T) {
	v := NewNetwork(t, 1).Nodes[0]
	member := func(token string) config.Member {
		return config.Member{Tokens: []format.Hash{sha256.Sum256([]byte(token))}}
	}
	served := func(token string) bool {
		request := must.Get(http.NewRequestWithContext(Patient(t), http.MethodGet, "http://"+v.API+"/", nil))
		request.Header.Set("Authorization", "Bearer "+token)
		response, err := http.DefaultClient.Do(request)
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	}
	v.Configure(func(c *config.Config) {
		c.API.Members = map[string]config.Member{"bank": member("bank"), "shop": member("shop")}
	})
	Start(v)
	Await(t, "the shop to be served", func() bool { return served("shop") })

	emptied := strings.Replace(ReadFile(t, v.Home.ConfigFile()), fmt.Sprintf("'%v'", member("shop").Tokens[0]), "", 1)
	Check(t, os.WriteFile(v.Home.ConfigFile(), []byte(emptied), 0o600))
	Await(t, "the reload", func() bool {
		return !served("shop") || strings.Contains(ReadFile(t, v.Home.Path("node.log")), "shop")
	})
	if served("shop") {
		t.Error("the shop's token is still served")
	}
	if !served("bank") {
		t.Error("the bank is not served")
	}
}
