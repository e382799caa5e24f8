//go:build !linux

package suspend

import "time"

func sinceBoot() time.Duration { return monotonic() }
