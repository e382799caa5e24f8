package validator

import (
	"bytes"
	"net/http"
	"runtime/debug"
	"sync/atomic"
	"testing"
	"time"

	"kestrel/internal/lab/memnet"
)

func TestLivenessFailsWhileTheLoopIsStuck(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		var stuck atomic.Bool
		n := newNetworkIn(t, t.TempDir(), 1, func(_ int, config *Config) {
			config.WallClock = func() time.Time {
				for stuck.Load() && bytes.Contains(debug.Stack(), []byte("(*node).loop")) {
					time.Sleep(time.Second)
				}
				return time.Now()
			}
		})
		defer stuck.Store(false)
		livez := n.members[0].url + "/livez"
		n.expectPage(livez, http.StatusOK, "alive")
		stuck.Store(true)
		time.Sleep(time.Minute + time.Second)
		n.expectPage(livez, http.StatusServiceUnavailable, "stuck")
		stuck.Store(false)
		n.expectPage(livez, http.StatusOK, "alive")
	})
}
