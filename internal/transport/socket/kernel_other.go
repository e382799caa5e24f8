//go:build !linux

package socket

import "net"

func unsentBytes(net.Conn) int { return 0 }
