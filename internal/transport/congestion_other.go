//go:build !linux

package transport

import "syscall"

func avoidBBR(syscall.RawConn) {}
