package store

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"kestrel/chain"
)

// largeValue is as large as a partial block at 25,000 payments a second.
var largeValue = bytes.Repeat([]byte{1}, 400<<10)

// withLargeValue returns a store whose only volume holds that, as row 1 of Wholes.
func withLargeValue(tb testing.TB) (s *Store, volume string) {
	dir := tb.TempDir()
	s, err := Open(dir, chain.Hash{1})
	if err == nil {
		s.Put(Wholes, 1, largeValue)
		s.Commit()
		err = s.Close()
	}
	s, reopening := Open(dir, chain.Hash{1})
	if err := errors.Join(err, reopening); err != nil {
		tb.Fatal(err)
	}
	tb.Cleanup(func() { _ = s.Close() })
	volumes, _ := filepath.Glob(filepath.Join(dir, volumesName, "*"))
	return s, volumes[0]
}

func bytesFromDisk(during func()) int {
	var before, after syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &before)
	during()
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &after)
	return 512 * int(after.Inblock-before.Inblock)
}

func TestRereadingGoesPastTheKernelsCache(t *testing.T) {
	s, volume := withLargeValue(t)
	file, err := os.Open(volume)
	check(t, err)
	check(t, errors.Join(unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED), file.Close()))
	if bytesFromDisk(func() { _, _ = os.ReadFile(volume) }) < len(largeValue) {
		t.Skip("this file system has no disk, or does not count its reads")
	}
	for name, read := range map[string]func(){
		"Reread": func() { _, _ = s.Reread(Wholes, 1) },
		"a scrub": func() {
			scrub := s.Scrub()
			scrub.FromDisk = true
			scrub.Step()
		},
	} {
		if got := bytesFromDisk(read); got < len(largeValue) {
			t.Errorf("%s has read %d of %d bytes from the disk", name, got, len(largeValue))
		}
	}
}

func BenchmarkReread(b *testing.B) {
	s, _ := withLargeValue(b)
	for name, read := range map[string]func(Table, uint64) ([]byte, error){"cache": s.GetCommitted, "disk": s.Reread} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if got, err := read(Wholes, 1); !bytes.Equal(got, largeValue) {
					b.Fatal(err)
				}
			}
		})
	}
}
