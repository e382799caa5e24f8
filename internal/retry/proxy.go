package retry

import (
	"slices"
	"strconv"
	"time"

	"kestrel/api"
)

// laterStatuses are HTTP's "too many requests", "bad gateway", "service unavailable" and "gateway timeout".
var laterStatuses = []int{429, 502, 503, 504}

// ProxyRefusal returns the refusal that stands for an HTTP status and its Retry-After, or nil unless it says to try later.
func ProxyRefusal(status int, retryAfter, message string) *api.Error {
	if !slices.Contains(laterStatuses, status) {
		return nil
	}
	seconds, _ := strconv.ParseUint(retryAfter, 10, 16) // A date counts as no hint.
	return api.Errorf(api.CodeOverloaded, "%s", message).After(time.Duration(seconds) * time.Second)
}
