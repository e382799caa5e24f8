//go:build !unix

package daemon

import "math"

func fileLimit() uint64 { return math.MaxUint64 }
