package appkit

import (
	"os"

	"golang.org/x/sys/unix"
)

// A mappedFile is a file's content in memory that the system shares among all applications, and
// can drop whenever it is short. The accounts of a large genesis would otherwise take gigabytes in each.
type mappedFile []byte

func (m *mappedFile) read(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil || info.Size() == 0 {
		return nil, err
	}
	*m, err = unix.Mmap(int(file.Fd()), 0, int(info.Size()), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE)
	return *m, err
}

// evict gives the memory back. The mapping stays, since the author's code may have kept the slice.
func (m *mappedFile) evict() {
	if len(*m) > 0 {
		_ = unix.Madvise(*m, unix.MADV_DONTNEED) // It is only advice.
	}
}

// unmap ends the mapping. Nobody may have kept the slice.
func (m *mappedFile) unmap() {
	if len(*m) > 0 {
		_ = unix.Munmap(*m) // It fails only for a slice that is no mapping.
	}
}
