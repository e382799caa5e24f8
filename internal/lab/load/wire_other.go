//go:build !linux

package load

import (
	"net"
	"time"
)

func stampedReader(net.Conn) func([]byte) (int, time.Time, error) { return nil }
