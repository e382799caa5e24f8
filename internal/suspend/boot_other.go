//go:build !linux

package suspend

import "time"

func monotonic() time.Duration { return 0 }

func sinceBoot() time.Duration { return 0 }
