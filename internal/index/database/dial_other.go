//go:build !linux

package database

import "syscall"

func limitUnacknowledged(string, string, syscall.RawConn) error { return nil }
