//go:build !linux

package priority

// Lower does nothing where threads have no priorities of their own.
func Lower() {}
