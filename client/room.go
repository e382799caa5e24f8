package client

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"kestrel/internal/retry"
	"kestrel/internal/wait"
)

// lookInterval is how often the first in a connection's line looks for room.
const lookInterval = 25 * time.Millisecond

// A noRoomError says that a payment was not sent, because its connection had no room.
type noRoomError retry.Room

func (noRoomError) Error() string { return "the connection has no room for another payment" }

// findRoom is recover for a payment that was not sent.
func (t *tour) findRoom(ctx context.Context, err noRoomError) error {
	room := retry.Room(err)
	pause := t.NoRoom(room, uptime(), rand.Float64())
	if t.nodes.isClosed() {
		return ErrClosed
	}
	if room != retry.Busy {
		wait.For(ctx, pause)
	}
	if l := t.nodes.openLink(t.Node); l != nil && room != retry.Shut && pause > 0 && t.mustWaitFor(l) {
		t.waitInLine(ctx, l)
	}
	if ctx.Err() != nil {
		return errors.Join(ctx.Err(), err)
	}
	return nil
}

// waitInLine returns once there may be room, or the purchase has expired. Only the first in line
// looks. If all did, the looks of a large crowd would take the processors that its sends need.
func (t *tour) waitInLine(ctx context.Context, l *link) {
	if t.Expires != 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, max(t.Expires-uptime(), lookInterval))
		defer cancel()
	}
	select {
	case l.line <- struct{}{}:
		for t.mustWaitFor(l) && wait.For(ctx, lookInterval) {
		}
		<-l.line
	case <-ctx.Done():
	}
}

// mustWaitFor reports whether a link has no room, and [retry.Course.NoRoom] would find none elsewhere.
func (t *tour) mustWaitFor(l *link) bool {
	repeat := t.Failures > 0
	if room := l.room(repeat); room != retry.BackedUp || t.nodes.advisor.IsQuiet(uptime()) {
		return room != retry.Free
	}
	for node := range t.nodes.config.URLs {
		if other := t.nodes.openLink(node); other == nil || other.room(repeat) != retry.BackedUp {
			return false
		}
	}
	return true
}
