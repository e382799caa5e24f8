package reader

import (
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"kestrel/chain"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/node/verify"
)

// delayed copies one way of a connection after a delay, and drops what is due once cut is set.
func delayed(to, from net.Conn, delay time.Duration, cut *atomic.Bool) {
	type part struct {
		due  time.Time
		data []byte
	}
	parts := make(chan part, 1<<10)
	defer close(parts)
	go func() {
		defer to.Close()
		for p := range parts {
			if time.Sleep(time.Until(p.due)); !cut.Load() {
				_, _ = to.Write(p.data) // The other way meets the error too.
			}
		}
	}()
	for err := error(nil); err == nil; {
		var n int
		data := make([]byte, 8<<10)
		n, err = from.Read(data)
		parts <- part{time.Now().Add(delay), data[:n]}
	}
}

// farValidator returns a URL at which the validator is a round trip of 300 ms away.
func (a *archiving) farValidator(cut *atomic.Bool) string {
	listener := a.net.Listener()
	a.Cleanup(func() { _ = listener.Close() })
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			if far, err := a.net.DialContext(a.Context(), "tcp", strings.TrimPrefix(a.validator, "http://")); err == nil {
				go delayed(far, near, 150*time.Millisecond, cut)
				go delayed(near, far, 150*time.Millisecond, cut)
			}
		}
	}()
	return "http://" + listener.Addr().String()
}

func TestAFarArchiveHasTheSignedPaymentsOfAllThatItHasLocked(t *testing.T) {
	for seed, mayLack := range map[string]uint64{"of this release": 0, "of the previous release": 6} {
		memnet.Run(t, "a seed "+seed, func(t *testing.T) {
			a, data, cut := newArchiving(t), t.TempDir(), new(atomic.Bool)
			a.refusesAhead.Store(mayLack > 0)
			_, stop := a.start(data, true, a.farValidator(cut))
			const blocks = 60
			for range blocks {
				time.Sleep(chain.PartialInterval * 7 / 10)
				seq := a.source.Seal(true, nil, a.network.Signed(a.network.Purchase(0, 1, 1))...).Seq
				time.Sleep(chain.PartialInterval * 3 / 10)
				a.source.LockAt(seq)
			}
			time.Sleep(155 * time.Millisecond) // The validators were lost 5 ms after that lock.
			cut.Store(true)
			time.Sleep(time.Second)
			check(t, stop())
			_, err := verify.Folder(t.Context(), a.network.Genesis, data, verify.Range{Last: blocks - mayLack})
			check(t, err)
		})
	}
}
