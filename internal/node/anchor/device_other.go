//go:build !unix

package anchor

import "io/fs"

// sameFileSystem cannot tell here, and so assumes the worst.
func sameFileSystem(_, _ fs.FileInfo) bool { return true }
