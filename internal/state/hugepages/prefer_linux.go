// Package hugepages asks the system for large pages, so that a look-up in a large table misses only the caches, and not the map of pages too.
package hugepages

import "golang.org/x/sys/unix"

// Prefer marks memory that has not been touched yet. The mark stays when the heap uses it again.
func Prefer(memory []byte) {
	_ = unix.Madvise(memory, unix.MADV_HUGEPAGE) // Small pages are only slower.
}
