package engine

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/disktest"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/consensus/certificate"
	"tidewater.example/megablock/internal/consensus/certificate/certificatetest"
	"tidewater.example/megablock/internal/consensus/engine/wire"
)

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func certificateAt(height format.Height) *certificate.Certificate {
	m := &format.Manifest{Height: height}
	m.Root = m.CombinedRoot()
	return must.Get(certificate.Parse(certificatetest.Sign(testGenesis(1), m, 1)))
}

func TestStoreSurvivesTornWrite(t *testing.T) {
	first, second := certificateAt(1), certificateAt(900)
	whole := 2*recordHeaderBytes + len(first.Bytes) + len(second.Bytes)
	for size := 0; size < whole; size += 53 {
		dir := filepath.Join(t.TempDir(), "store")
		s := must.Get(openStore(vfs.Default, dir))
		check(t, s.append(first))
		check(t, s.append(second))
		check(t, s.close())
		check(t, os.Truncate(s.files[0].path, int64(size)))

		s = must.Get(openStore(vfs.Default, dir))
		if intact := size >= recordHeaderBytes+len(first.Bytes); (s.get(1) != nil) != intact || s.height() > 1 {
			t.Fatalf("cut to %d bytes, the store is at height %d", size, s.height())
		}
		check(t, s.append(second))
		check(t, s.close())
		if tip := must.Get(openStore(vfs.Default, dir)).tip(); !bytes.Equal(tip.Bytes, second.Bytes) {
			t.Fatalf("cut to %d bytes and written again, the store is at height %d", size, tip.Height)
		}
	}
}

func TestADamagedFileCostsTheStoreNoCertificateOfAnother(t *testing.T) {
	const runs, perRun = 3, 3
	sound, files := vfs.NewCrashableMem(), map[format.Height]string{}
	for range runs {
		s := must.Get(openStore(sound, "/store"))
		for range perRun {
			check(t, s.append(certificateAt(s.height()+1)))
			files[s.height()] = s.files[len(s.files)-1].path
		}
		check(t, s.close())
	}
	for damage, disk := range disktest.Damaged(sound, "/store") {
		s := must.Get(openStore(disk, "/store"))
		for height, path := range files {
			if c := s.get(height); c == nil && path != damage.Path || c != nil && !bytes.Equal(c.Bytes, certificateAt(height).Bytes) {
				t.Errorf("%v, and the certificate of height %d is gone or wrong", damage, height)
			}
		}
	}
}

func TestStoreKeepsWhatIsNotReleased(t *testing.T) {
	s := must.Get(openStore(vfs.Default, filepath.Join(t.TempDir(), "store")))
	defer s.close()
	expect := func(tip, oldest, gone format.Height) {
		t.Helper()
		check(t, s.append(certificateAt(tip)))
		check(t, s.sync())
		if s.get(oldest) == nil || s.get(gone) != nil {
			t.Errorf("at %d: holds %d is %v, holds %d is %v", tip, oldest, s.get(oldest) != nil, gone, s.get(gone) != nil)
		}
	}
	for height := range format.Height(fileRecords) {
		check(t, s.append(certificateAt(1+height)))
	}
	expect(300, 1, 0)
	s.release(100)
	expect(301, 100, 99)
	s.release(302)
	expect(302, 303-minKept, 302-minKept)
	expect(301+maxKept+1, 301+maxKept+1, 302)
	if files := must.Get(os.ReadDir(s.dir)); len(files) != 1 {
		t.Errorf("%d files are left", len(files))
	}
}

func TestAheadFillsSmallGapsAndJumpsLargeOnes(t *testing.T) {
	s := must.Get(openStore(vfs.Default, filepath.Join(t.TempDir(), "store")))
	defer s.close()
	a, now := newAhead(s), time.Now()
	expect := func(want format.Height) {
		t.Helper()
		if c, _ := a.next(now); c != nil {
			check(t, s.append(c))
		}
		if s.height() != want {
			t.Fatalf("at height %d, want %d", s.height(), want)
		}
	}
	a.add(certificateAt(3), now)
	expect(0)
	a.add(certificateAt(1), now)
	expect(1)
	expect(1)
	now = now.Add(gapPatience)
	expect(3)
	a.add(certificateAt(4), now)
	a.add(certificateAt(4+wire.MaxCertificates), now)
	expect(4 + wire.MaxCertificates)
}
