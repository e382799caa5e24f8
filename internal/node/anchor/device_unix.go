//go:build unix

package anchor

import (
	"io/fs"
	"syscall"
)

func sameFileSystem(a, b fs.FileInfo) bool {
	return a.Sys().(*syscall.Stat_t).Dev == b.Sys().(*syscall.Stat_t).Dev
}
