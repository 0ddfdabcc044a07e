package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tidewater.example/megablock/internal/base/must"
)

// paysAndSeals has a named key pay alone, and seal a file as one of two.
func (d desk) paysAndSeals(name string) {
	d.t.Helper()
	d.want(0, "applied", "tx --timeout 10m --from "+name+" notes write a b")
	d.want(0, "2 of 2", "keys join both 2 @alice @"+name)
	file := filepath.Join(d.t.TempDir(), "payment.json")
	d.want(0, "lacks", "tx --timeout 10m --from both --idempotency-key k --deadline "+fromNow(time.Hour)+" --prepare "+file+" notes write a c")
	d.want(0, "sealed by", "sign --key "+name+" "+file)
	d.want(0, "sealed by", "sign --key alice "+file)
	d.want(0, "applied", "send --timeout 10m --sponsor "+name+" "+file)
}

func deskOfNow(t *testing.T) desk {
	d := keyedDesk(t)
	d.pass(time.Hour)
	return d
}

func TestAKeyOfAnotherCurvePaysAndSeals(t *testing.T) {
	for _, kind := range []string{"p256", "secp256k1"} {
		d := deskOfNow(t)
		d.want(0, "@bank", "keys new bank --kind "+kind)
		d.paysAndSeals("bank")
	}
	old := newDesk(t)
	old.want(1, "ed25519, p256 or secp256k1", "keys new bank --kind rsa")
	old.want(0, "@bank", "keys new bank --kind p256")
	old.want(1, "format 4", "tx --timeout 10m --from bank notes write a b")
}

func TestAnEncryptedKeySignsOnlyWithItsPassphrase(t *testing.T) {
	d, passphrase := deskOfNow(t), filepath.Join(t.TempDir(), "passphrase")
	t.Setenv(passphraseVariable, passphrase)
	before := d.want(0, "@bank", "keys new bank")
	must.Do(os.WriteFile(passphrase, []byte("\n"), 0o600))
	d.want(1, "is empty", "keys encrypt bank")
	must.Do(os.WriteFile(passphrase, []byte("correct horse"), 0o600))
	d.want(0, before, "keys encrypt bank")
	d.want(1, "encrypted already", "keys encrypt bank")
	if _, err := os.Stat(d.home.AccountKeyFile("bank")); err == nil || strings.Contains(string(must.Get(os.ReadFile(signerFile(d.home, "bank")))), "secret") {
		t.Error("the plain key is still there")
	}
	must.Do(os.WriteFile(passphrase, []byte("wrong"), 0o600))
	d.want(0, "@bank", "keys")
	d.want(1, "passphrase is wrong", "tx --timeout 10m --from bank notes write a b")
	must.Do(os.WriteFile(passphrase, []byte("correct horse\r\n"), 0o600)) // as an editor saves it
	d.paysAndSeals("bank")
}

// tool runs a command line, and skips the test if its program is missing.
func tool(t *testing.T, line string) {
	words := strings.Fields(line)
	if _, err := exec.LookPath(words[0]); err != nil {
		t.Skip("it needs " + words[0])
	}
	if output, err := exec.CommandContext(t.Context(), words[0], words[1:]...).CombinedOutput(); err != nil {
		t.Fatalf("%s: %v\n%s", line, err, output)
	}
}

func TestAKeyThatOpenSSLKeepsPaysAndSeals(t *testing.T) {
	for _, curve := range []string{"P-256", "secp256k1"} {
		d, key := deskOfNow(t), filepath.Join(t.TempDir(), "key")
		for _, file := range []string{key, key + "2"} {
			tool(t, "openssl genpkey -algorithm EC -pkeyopt ec_paramgen_curve:"+curve+" -out "+file)
		}
		tool(t, "openssl pkey -pubout -in "+key+" -out "+key+".pub")
		d.want(1, "no public key", "keys external vault "+key+" -- openssl")
		d.want(1, "did not return its signature", "keys external vault "+key+".pub -- openssl pkeyutl -sign -inkey "+key+"2")
		d.want(0, "@vault", "keys external vault "+key+".pub -- openssl pkeyutl -sign -inkey "+key)
		d.paysAndSeals("vault")
	}
}

func TestAKeyInSoftHSMPaysAndSeals(t *testing.T) {
	d, dir := deskOfNow(t), t.TempDir()
	t.Setenv("SOFTHSM2_CONF", filepath.Join(dir, "conf"))
	t.Setenv("PIN", "1234")
	must.Do(os.WriteFile(filepath.Join(dir, "conf"), []byte("directories.tokendir = "+dir+"\n"), 0o600))
	const module = "pkcs11-tool --module /usr/lib/softhsm/libsofthsm2.so "
	tool(t, "softhsm2-util --init-token --free --label bank --pin 1234 --so-pin 5678")
	tool(t, module+"--pin env:PIN --keypairgen --key-type EC:prime256v1 --id 01")
	tool(t, module+"--read-object --type pubkey --id 01 --output-file "+dir+"/vault.der")
	d.want(0, "@vault", "keys external vault "+dir+"/vault.der -- "+module+"--pin env:PIN --id 01 --sign --mechanism ECDSA")
	d.paysAndSeals("vault")
}
