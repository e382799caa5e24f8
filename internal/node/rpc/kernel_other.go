//go:build !linux

package rpc

import (
	"net"
	"time"
)

func limitUnacknowledged(net.Conn, time.Duration) {}

func unreadBytes(net.Conn) int { return 0 }

func hasHungUp(net.Conn) bool { return false }
