package doors

import (
	"flag"
	"os"
	"path/filepath"
	"testing"

	. "tidewater.example/megablock/e2e/harness"
)

var debianPackage = flag.String("package", "", "the Debian package to test, as .ci/run release builds it")

func TestTheDebianPackageInstallsANodeThatSettlesABundle(t *testing.T) {
	if *debianPackage == "" || os.Geteuid() != 0 {
		t.Skip("it needs -package, and root to add a user")
	}
	TakeSlot(t)
	root := t.TempDir()
	tool(t, "sh", "-ec", `cd "$0"; mkdir -p etc var/lib/dpkg; touch etc/passwd etc/group var/lib/dpkg/status`, root)
	dpkg := func(args ...string) {
		tool(t, "dpkg", append([]string{"--root", root, "--log", os.DevNull, "--force-script-chrootless", "--force-depends"}, args...)...)
	}
	dpkg("--install", *debianPackage)
	dpkg("--install", *debianPackage) // as an upgrade does
	WantText(t, ReadFile(t, filepath.Join(root, "etc/passwd")), "megablock:", "/var/lib/megablock")
	WantText(t, ReadFile(t, filepath.Join(root, "usr/lib/systemd/system/megablock.service")), "User=megablock")
	WantText(t, tool(t, filepath.Join(root, "usr/bin/megablock"), "dev", "--once", "--validators", "2"), "applied")
	WantText(t, tool(t, filepath.Join(root, "usr/bin/megablock"), "dev", "--once", "--validators", "1", "--evm", "1", "--json"), "chain_id")
	WantText(t, ReadFile(t, filepath.Join(root, "usr/share/doc/megablock/evm/COPYING.LESSER")), "LESSER GENERAL PUBLIC LICENSE")
	WantText(t, ReadFile(t, filepath.Join(root, "usr/share/doc/megablock/evm/LIBRARIES")), "==== github.com/cockroachdb/pebble", "==== gitlab.com/yawning/secp256k1-voi")

	dpkg("--purge", "megablock")
	if home, err := os.Stat(filepath.Join(root, "var/lib/megablock")); err != nil || home.Mode().Perm() != 0o700 {
		t.Errorf("the home, which holds keys, should stay and be private: %v, %v", home, err)
	}
}
