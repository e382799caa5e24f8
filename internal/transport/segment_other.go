//go:build !linux

package transport

import "syscall"

// clampSegments leaves the size of segments to the system.
func clampSegments(string, syscall.RawConn, bool) {}
