package command

import (
	"os"
	"testing"

	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/internal/node/config"
)

func TestStatusDoesNotWaitForARemovedValidator(t *testing.T) {
	n := StartNetwork(t, 5, 1)
	home := config.Home(t.TempDir()) // It has run no other command.
	Check(t, n.Genesis.Save(home.GenesisFile()))
	n.AwaitCharter(HasEveryOperator)
	n.Enact("remove validator1")
	n.Nodes[1].Process.Stop()
	Run(t, "status", "--wait", "--home", string(home), "--timeout", Patience.String())
}

func TestStatusReadsItsNodesCertificateAsTheNodeDoes(t *testing.T) {
	v := NewNetwork(t, 1).Nodes[0]
	WriteCertificate(t, v.Home, "validator.example")
	file := v.Home.Path("api.pem")
	Check(t, os.WriteFile(file, []byte("\ufeff"+ReadFile(t, file)), 0o600))
	v.Configure(func(c *config.Config) { c.API.TLSCertificate, c.API.TLSKey = "api.pem", "api.key" })
	Start(v)
	Run(t, "status", "--wait", "--home", string(v.Home), "--ca", file, "--timeout", Patience.String())
}
