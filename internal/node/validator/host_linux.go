package validator

import (
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// DefaultRuntimeDir returns a folder in the host's memory that any user can make.
func DefaultRuntimeDir() string { return fmt.Sprint("/dev/shm/kestrel-", os.Getuid()) }

// Elapsed reads a clock that only counts. Go's own monotonic clock would not do: a time
// service that is correcting a wrong wall clock speeds that up or slows it down, by up to 8%.
func (osClock) Elapsed() time.Duration { return readClock(unix.CLOCK_MONOTONIC_RAW) }

func (osClock) Uptime() time.Duration { return readClock(unix.CLOCK_BOOTTIME) }

func readClock(id int32) time.Duration {
	var t unix.Timespec
	if err := unix.ClockGettime(id, &t); err != nil {
		panic(fmt.Errorf("reading clock %d: %w", id, err))
	}
	return time.Duration(t.Nano())
}

// hostBootID returns a text that changes whenever the host boots.
func hostBootID() ([]byte, error) { return os.ReadFile("/proc/sys/kernel/random/boot_id") }

// checkOwnFolder fails if another user could put files in the folder.
func checkOwnFolder(dir string) error {
	var stat unix.Stat_t
	if err := unix.Lstat(dir, &stat); err != nil {
		return err
	}
	if int(stat.Uid) != os.Geteuid() || stat.Mode&unix.S_IFMT != unix.S_IFDIR || stat.Mode&0o022 != 0 {
		return fmt.Errorf("%s is not a folder that only this user can write to", dir)
	}
	return nil
}

// inMemory reports whether a folder is on a file system that a reboot empties.
func inMemory(dir string) bool {
	var volume unix.Statfs_t
	return unix.Statfs(dir, &volume) == nil && (volume.Type == unix.TMPFS_MAGIC || uint32(volume.Type) == unix.RAMFS_MAGIC)
}
