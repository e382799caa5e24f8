package heap

import "golang.org/x/sys/unix"

// preferHugePages marks memory that has not been touched yet. The mark stays when the heap uses it again.
func preferHugePages(memory []byte) {
	_ = unix.Madvise(memory, unix.MADV_HUGEPAGE) // Small pages are only slower.
}
