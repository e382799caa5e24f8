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
	replica *replica.Chain

	announceAt time.Duration
	// What the last announcement was made for: who was live, and whether we had halted.
	wasLive   [chain.MaxValidators]bool
	wasHalted bool
}

// halted reports whether the validator holds evidence of a fork. It then does nothing but announce that.
func (w *forkWatch) halted() bool { return w.replica.Forks().Open() != nil }

// announce tells all peers when it is due or we have just halted, and at once any that has come back.
// It returns when to call again.
func (w *forkWatch) announce(r *health.Detector) (wake time.Duration) {
	halted := w.halted()
	due, class := w.Now >= w.announceAt || halted != w.wasHalted, wire.Heartbeat
	if w.wasHalted = halted; halted {
		class = wire.Reliable
	}
	if due {
		w.announceAt = w.Now + announceInterval
	}
	var message []byte
	for v, p := range r.Others() {
		if due || p.Live && !w.wasLive[v] {
			if message == nil {
				message = encodeFork(fork.Announce(w.replica))
			}
			w.Send(v, class, message)
		}
		w.wasLive[v] = p.Live
	}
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
