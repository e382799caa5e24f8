//go:build !linux || race

package direct

import "net"

// Conn returns the connection as it is: only Linux lets a program make its own system calls.
func Conn(inner net.Conn) net.Conn { return inner }
