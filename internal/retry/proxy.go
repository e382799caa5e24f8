package retry

import (
	"math"
	"slices"
	"strconv"
	"time"

	"kestrel/api"
)

// laterStatuses are HTTP's "too many requests", "bad gateway", "service unavailable" and "gateway timeout".
var laterStatuses = []int{429, 502, 503, 504}

// ProxyRefusal returns the refusal that stands for an HTTP status and its Retry-After, or nil unless it says to try later.
func ProxyRefusal(status int, retryAfter time.Duration, message string) *api.Error {
	if !slices.Contains(laterStatuses, status) {
		return nil
	}
	return api.Errorf(api.CodeOverloaded, "%s", message).After(retryAfter)
}

// CrowdedRefusal returns the refusal that stands for a TLS handshake which a node has turned away.
func CrowdedRefusal() *api.Error {
	return api.Errorf(api.CodeOverloaded, "the TLS handshake was refused with internal_error, as it is while a node is crowded").After(250 * time.Millisecond)
}

// ParseAfter returns the pause that a Retry-After header asks for, in seconds or by a date. It is zero for any other text.
func ParseAfter(header string, now time.Time) time.Duration {
	if date, err := time.Parse(time.RFC1123, header); err == nil {
		return min(max(date.Sub(now), 0), math.MaxUint16*time.Second)
	}
	seconds, _ := strconv.ParseUint(header, 10, 16) // A larger number gives the largest.
	return time.Duration(seconds) * time.Second
}
