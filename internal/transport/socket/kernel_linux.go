package socket

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// unsentBytes returns how many the kernel holds for a connection, for want of room at the other end or on the way. It is 0 if that is unknown.
func unsentBytes(conn net.Conn) (unsent int) {
	WithDescriptor(conn, func(descriptor int) { unsent, _ = unix.IoctlGetInt(descriptor, unix.SIOCOUTQNSD) })
	return unsent
}

// WithDescriptor calls use with the kernel's socket beneath a connection. It does nothing if that is closed, or there is none.
func WithDescriptor(conn net.Conn, use func(descriptor int)) {
	switch conn := conn.(type) {
	case interface{ NetConn() net.Conn }:
		WithDescriptor(conn.NetConn(), use)
	case syscall.Conn:
		if raw, err := conn.SyscallConn(); err == nil {
			_ = raw.Control(func(descriptor uintptr) { use(int(descriptor)) })
		}
	}
}
