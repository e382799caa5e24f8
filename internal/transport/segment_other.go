//go:build !linux

package transport

import (
	"context"
	"syscall"
)

// clampSegments leaves the size of segments to the system.
func clampSegments(context.Context, string, syscall.RawConn) {}
