package signer

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
)

// A thin volume has been snapshotted, so that even an overwrite needs room, and its pool is full for a moment. Linux
// then reports one failed sync, and keeps the page in its cache as if it were written. The test needs root.
func TestARestartAfterAFailedSyncReleasesNoSignatureThatIsOnlyInTheCache(t *testing.T) {
	root := t.TempDir()
	shell := func(script string) error {
		cmd := exec.Command("sh", "-ec", script)
		cmd.Dir = root
		return cmd.Run()
	}
	do := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	t.Cleanup(func() { _ = shell("umount volume || true; umount -l pool") })
	if err := shell(`mkdir pool volume; mount -t tmpfs -o size=40m none pool; head -c 32M /dev/zero >pool/image
		mkfs.ext4 -q -b 4096 -E lazy_itable_init=0,lazy_journal_init=0,nodiscard pool/image
		dd if=pool/image of=pool/image bs=1M conv=notrunc; mount -o loop pool/image volume`); err != nil {
		t.Skipf("this machine cannot stage a thin volume: %v", err)
	}
	dir, image := filepath.Join(root, "volume", "signer"), filepath.Join(root, "pool", "image")
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	start := func() *Signer {
		return must.Get(Open(nil, dir, key, func(s Statement) []byte { return s.Block.Append(s.Position.Append(nil)) }))
	}
	prevote := func(height format.Height, block string) Statement {
		return Statement{Position: Position{Height: height, Step: Prevote}, Block: Block{Hash: format.Sum([]byte(block)), Parts: 1}, Time: 1}
	}
	do(Create(nil, dir))
	s := start()
	must.Get(s.Sign(prevote(1, "earlier"), false))

	// The snapshot takes the first block of each file, and keeps it as it is.
	shared, before := map[int][]byte{}, must.Get(os.ReadFile(image))
	for _, path := range must.Get(filepath.Glob(filepath.Join(dir, "record.*"))) {
		block := must.Get(os.ReadFile(path))[:4096]
		at := bytes.Index(before, block)
		shared[at] = block
		do(shell(fmt.Sprintf("fallocate --punch-hole --offset %d --length 4096 pool/image", at)))
	}
	_ = shell("dd if=/dev/zero of=pool/others bs=4k")
	_, err := s.Sign(prevote(2, "one"), false)
	if do(s.Close()); !errors.Is(err, ErrDisk) {
		t.Fatalf("the volume had no room for the record, and the signer says: %v", err)
	}
	do(os.Remove(filepath.Join(root, "pool", "others")))
	file := must.Get(os.OpenFile(image, os.O_WRONLY, 0))
	for at, block := range shared {
		must.Get(file.WriteAt(block, int64(at)))
	}
	do(file.Close())

	// The service manager starts the node again, which sends its last votes. A refusal would be sound.
	s = start()
	first, err := s.Sign(prevote(2, "one"), false)
	if do(s.Close()); err != nil {
		return
	}
	// A power loss empties the cache, and so does this.
	do(shell("umount volume; mount -o loop pool/image volume"))
	s = start()
	defer s.Close()
	if second, err := s.Sign(prevote(2, "another"), false); err == nil && second.Block != first.Block {
		t.Errorf("the key has released a %v for two blocks", first.Position)
	}
}
