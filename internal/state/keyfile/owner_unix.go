//go:build unix

package keyfile

import (
	"io/fs"
	"syscall"
)

func isPrivate(file fs.FileInfo) bool {
	owner := file.Sys().(*syscall.Stat_t)
	return thisProcess().isPrivate(file.Mode(), int(owner.Uid), int(owner.Gid))
}
