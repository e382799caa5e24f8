//go:build !unix

package limit

import "math"

// OpenFiles returns how many files the process may have open.
func OpenFiles() uint64 { return math.MaxUint64 }
