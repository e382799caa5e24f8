package store

import "golang.org/x/sys/unix"

// largestFolio is the most that Linux caches as one piece. It keeps any piece that a range covers only in part.
const largestFolio = 2 << 20

func dropPages(file uintptr, offset, size int64) {
	first, end := offset&^(largestFolio-1), (offset+size+largestFolio-1)&^(largestFolio-1)
	_ = unix.Fadvise(int(file), first, end-first, unix.FADV_DONTNEED) // It is only advice, which some file systems do not take.
}
