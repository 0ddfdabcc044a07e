//go:build !linux

package volatile

// place finds no directory for notes: only Linux is known to have one in memory.
func place() (dir string, boot []byte) { return "", nil }

func commonPlace() string { return "" }
