package dial

import (
	"context"
	"errors"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

// names is a system's resolver, which takes so long to give its answer.
type names struct {
	delay time.Duration
	ips   []string
}

func (n *names) ask(ctx context.Context, _ string) ([]string, error) {
	select {
	case <-time.After(n.delay):
		return n.ips, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func TestCallersWithShortDeadlinesGetPastASilentNameServer(t *testing.T) {
	for _, pause := range []time.Duration{3 * time.Second, 20 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			r := resolver{ask: (&names{5 * time.Second, []string{"127.0.0.9"}}).ask}
			attempt := func() ([]string, error) {
				ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
				defer cancel()
				return r.lookup(ctx, "node.test")
			}
			if _, err := attempt(); !errors.Is(err, context.DeadlineExceeded) {
				t.Fatalf("the first attempt ended with %v", err)
			}
			time.Sleep(pause)
			if ips, err := attempt(); !slices.Equal(ips, []string{"127.0.0.9"}) {
				t.Errorf("after a pause of %v the second got %v, %v", pause, ips, err)
			}
		})
	}
}

func TestASlowAnswerIsWaitedForAndThenForgotten(t *testing.T) {
	for delay, kept := range map[time.Duration]time.Duration{time.Millisecond: time.Second, 400 * time.Millisecond: 2 * time.Second, 20 * time.Second: 30 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			system := &names{delay: delay}
			r := resolver{ask: system.ask}
			for _, want := range []string{"127.0.0.1", "127.0.0.2"} {
				system.ips = []string{want}
				if ips, err := r.lookup(t.Context(), "node.test"); !slices.Equal(ips, system.ips) {
					t.Errorf("with a delay of %v: got %v, %v, and the system says %s", delay, ips, err, want)
				}
				time.Sleep(kept + time.Millisecond)
			}
		})
	}
}

func TestDeadAddressesOfOneFamilyCostTheOtherOneHeadStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		connections.remember("both.test:1", "")
		r := resolver{ask: (&names{ips: []string{"fd00::1", "fd00::2", "fd00::3", "fd00::4", "127.0.0.1"}}).ask}
		dial := through(r.lookup, func(ctx context.Context, _, address string) (net.Conn, error) {
			if address != "127.0.0.1:1" {
				<-ctx.Done()
				return nil, ctx.Err()
			}
			conn, _ := net.Pipe()
			return conn, nil
		})
		began := time.Now()
		if _, err := dial(t.Context(), "tcp", "both.test:1"); err != nil || time.Since(began) != headStart {
			t.Fatalf("got %v after %v", err, time.Since(began))
		}
	})
}
