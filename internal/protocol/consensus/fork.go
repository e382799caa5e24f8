package consensus

import (
	"time"

	"kestrel/chain"
	"kestrel/internal/protocol/env"
	"kestrel/internal/protocol/fork"
	"kestrel/internal/protocol/health"
	"kestrel/internal/protocol/wire"
	"kestrel/internal/state/replica"
)

// announceInterval is how often a validator tells every other what it has locked, or the evidence that halted it.
const announceInterval = time.Second

func encodeFork(m *fork.Message) []byte { return m.Append([]byte{wire.KindFork}) }

// A forkWatch compares this validator's locked chain with those of the others.
type forkWatch struct {
	*env.Env
	replica *replica.Reader

	announceAt time.Duration
	// What the last announcement was made for: so many live validators, and whether we had halted.
	alive     int
	wasHalted bool
}

// halted reports whether the validator holds evidence of a fork. It then does nothing but announce that.
func (w *forkWatch) halted() bool { return w.replica.Forks().Open() != nil }

// announce tells all peers when it is due, and at once when one has come back or we have halted.
// It returns when to call again.
func (w *forkWatch) announce(r *health.Detector) (wake time.Duration) {
	halted := w.halted()
	if w.Now >= w.announceAt || r.Alive > w.alive || halted != w.wasHalted {
		w.announceAt = w.Now + announceInterval
		message, class := encodeFork(fork.Announce(w.replica)), wire.Heartbeat
		if halted {
			class = wire.Reliable
		}
		for v := range r.Others() {
			w.Send(v, class, message)
		}
	}
	w.alive, w.wasHalted = r.Alive, halted
	return w.announceAt
}

// hear handles a peer's message, and fails if the peer lied.
func (w *forkWatch) hear(from chain.Validator, sender *health.Credit, m *fork.Message) error {
	if sender.Overdrawn(w.Now) {
		return nil // it will be announced again
	}
	reply, err := fork.Receive(w.replica, m)
	if reply != nil {
		w.Send(from, wire.Reliable, sender.Charge(w.Now, encodeFork(reply)))
	}
	return err
}
