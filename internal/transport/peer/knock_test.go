package peer

import (
	"context"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestAKnockDoesNotWaitForLostAttemptsAndClosesLateOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const cut = 1100 * time.Millisecond
		began := time.Now()
		late, farEnd := net.Pipe()
		var attempts atomic.Int32
		conn, err := knock(t.Context(), "", func(ctx context.Context, _, _ string) (net.Conn, error) {
			if time.Since(began) >= cut {
				return new(net.TCPConn), nil
			}
			first := attempts.Add(1) == 1
			if <-ctx.Done(); first {
				return late, nil
			}
			return nil, ctx.Err()
		})
		if took := time.Since(began); err != nil || conn == late || took > cut+knockInterval {
			t.Errorf("got %v and %v after %v", conn, err, took)
		}
		if _, err := farEnd.Read(make([]byte, 1)); err != io.EOF { //nolint:errorlint // Read returns it bare.
			t.Errorf("the late connection gave %v", err)
		}
	})
}
