package sim

import (
	"bytes"
	"context"
	"io"
	"iter"
	"net"
	"time"

	"kestrel/chain"
	"kestrel/internal/node/epochsync"
	"kestrel/internal/protocol/chainlog"
)

// These are as in packages validator and peer. They hold only in a run that makes real calls.
const (
	callInterval = time.Second
	callTime     = 2 * time.Second
	pauseGrace   = 4 * time.Second
)

// keepCalling has every validator call the others when the real mesh would. The calls themselves are the code that ships.
func (w *world) keepCalling() {
	for _, caller := range w.validators {
		w.every(time.Second, time.Second, caller.noteProgress)
		for _, called := range w.validators {
			if caller != called {
				w.every(callInterval-100*ms, callInterval+100*ms, func() { caller.mayCall(called) })
			}
		}
	}
}

func (v *validator) mayCall(other *validator) {
	n := &v.w.network
	if v.replica == nil || other.replica == nil || v.isPaused() || other.isPaused() || !n.isOpen(v, other) || !n.isOpen(other, v) {
		return
	}
	ours, desk := v.replica.Network(), v.desk()
	if other.hasHeld(ours.Key(other.index)) {
		if v.process == nil || other.process == nil || !links(v.process, other.process, leaseGrace) || desk.Urgent() {
			v.call(other, func(conn net.Conn) error { return desk.Exchange(context.Background(), conn, other.callingKey(), true) })
		}
		return
	}
	for before, seat := range ours.LeftBehind() {
		if seat == other.index && other.hasHeld(before.Key(seat)) && v.holds(ours.Key(v.index)) {
			v.call(other, func(conn net.Conn) error { return desk.Notify(context.Background(), conn, other.callingKey()) })
			return
		}
	}
}

func (v *validator) isPaused() bool { return v.process != nil && v.w.now < v.process.pausedUntil }

// call takes no time. Calls may fail, as when one side refuses the other's proofs, and are simply made again.
func (v *validator) call(other *validator, speak func(net.Conn) error) {
	key, desk := v.callingKey(), other.desk()
	converse(speak, func(conn net.Conn) error { return desk.Exchange(context.Background(), conn, key, false) })
	v.noteWarning(other)
	other.noteWarning(v)
	v.actOnNews()
	other.actOnNews()
}

func (v *validator) desk() *epochsync.Desk {
	return epochsync.New(v.replica.Reader, v.store, v, v.w.logger(v.name))
}

// callingKey returns the key of the validator's seat, or else its first.
func (v *validator) callingKey() chain.PublicKey {
	if key := v.replica.Network().Key(v.index); v.holds(key) {
		return key
	}
	return v.keys[0].Public()
}

func (v *validator) actOnNews() {
	switch {
	case v.process != nil:
		v.process.wakeIn(0)
	case v.survives(v.store.Err()):
		v.takeSeat()
	default:
		v.stop(v.downtime, true)
	}
}

// Stranded implements epochsync.Chain.
func (v *validator) Stranded() bool { return v.process != nil && v.process.view.Stranded }

// TurnedAway implements epochsync.Chain. There is only ever one call at a time.
func (v *validator) TurnedAway() {}

// TakeHistory implements epochsync.Chain. The caller does not wait for the loop, so a run that it refuses does not end the call.
func (v *validator) TakeHistory(run []chainlog.Fetched, certificate *chain.Certificate) error {
	p := v.process
	p.post(func() { _ = p.core.TakeHistory(run, certificate) })
	return nil
}

// converse runs both ends of a connection in turn, each until it has to wait, so that the run stays determined by its seed.
func converse(dialler, listener func(net.Conn) error) {
	ends := [2]*callEnd{{}, {}}
	ends[0].other, ends[1].other = ends[1], ends[0]
	var resume [2]func() (struct{}, bool)
	for i, talk := range []func(net.Conn) error{dialler, listener} {
		next, stop := iter.Pull(func(wait func(struct{}) bool) {
			ends[i].wait = wait
			_ = talk(ends[i])
			ends[i].closed = true
		})
		defer stop()
		resume[i] = next
	}
	resume[0]()
	for turn := 1; ends[0].wait == nil || ends[1].wait == nil || ends[0].canGoOn() || ends[1].canGoOn(); turn = 1 - turn {
		resume[turn]()
	}
}

// A callEnd is one end of a connection in memory, which has no deadlines.
type callEnd struct {
	net.Conn
	other  *callEnd
	unread bytes.Buffer
	wait   func(struct{}) bool
	closed bool
}

func (c *callEnd) canGoOn() bool { return !c.closed && (c.unread.Len() > 0 || c.other.closed) }

func (c *callEnd) Read(p []byte) (int, error) {
	for c.unread.Len() == 0 {
		if c.closed || c.other.closed || !c.wait(struct{}{}) {
			return 0, io.EOF
		}
	}
	return c.unread.Read(p)
}

func (c *callEnd) Write(p []byte) (int, error) { return c.other.unread.Write(p) }
func (c *callEnd) Close() error                { c.closed = true; return nil }
func (c *callEnd) SetDeadline(time.Time) error { return nil }
func (c *callEnd) RemoteAddr() net.Addr        { return &net.TCPAddr{} }
