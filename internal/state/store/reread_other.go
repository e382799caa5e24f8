//go:build !linux

package store

func dropPages(uintptr, int64, int64) {}
