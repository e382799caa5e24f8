//go:build !unix

package keyfile

import "io/fs"

// isPrivate cannot tell here: Windows reports the same mode for every file that can be written.
func isPrivate(fs.FileInfo) bool { return true }
