package store

import (
	"bytes"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// BenchmarkReread also reports how much of each value came from the disk, and not from the kernel's cache.
func BenchmarkReread(b *testing.B) {
	dir, value := b.TempDir(), bytes.Repeat([]byte{1}, 400<<10) // a partial block at 25,000 payments a second
	reopen := func() *Store {
		s, err := open(dir, [32]byte{1}, vfs.Default, usualSizes)
		if err != nil {
			b.Fatal(err)
		}
		return s
	}
	s := reopen()
	s.Put(Wholes, 1, value)
	if s.Commit(); s.Close() != nil {
		b.Fatal(s.Err())
	}
	s = reopen()
	defer s.Close()
	for name, read := range map[string]func(Table, uint64) ([]byte, error){"get": s.GetCommitted, "reread": s.Reread} {
		b.Run(name, func(b *testing.B) {
			var before, after syscall.Rusage
			_ = syscall.Getrusage(syscall.RUSAGE_SELF, &before)
			for b.Loop() {
				if got, err := read(Wholes, 1); !bytes.Equal(got, value) {
					b.Fatal(err)
				}
			}
			_ = syscall.Getrusage(syscall.RUSAGE_SELF, &after)
			b.ReportMetric(float64(after.Inblock-before.Inblock)/2/float64(b.N), "disk-KiB/op")
		})
	}
}
