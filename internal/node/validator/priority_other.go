//go:build !linux

package validator

// giveWay does nothing where threads have no priorities of their own.
func giveWay() {}
