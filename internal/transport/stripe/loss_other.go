//go:build !linux

package stripe

import "net"

// OutOfOrder returns zero: only Linux counts the packets that arrive out of order.
func OutOfOrder(net.Conn) uint32 { return 0 }
