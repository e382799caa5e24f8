package consensus

import (
	"time"

	"kestrel/chain"
	"kestrel/internal/protocol/fork"
	"kestrel/internal/protocol/membership"
	"kestrel/internal/state/replica"
)

// announceInterval is how often a validator tells every other what it has locked, or the evidence that halted it.
const announceInterval = time.Second

// forkMessage carries a message of package fork.
type forkMessage struct {
	unchecked
	fork.Message
}

func encodeFork(m *fork.Message) []byte { return m.Append([]byte{kindFork}) }

// A forkWatch compares this validator's locked chain with those of the others.
type forkWatch struct {
	replica *replica.Reader
	host    Host

	announceAt time.Duration
	// What the last announcement was made for: so many live validators, and whether we had halted.
	alive     int
	wasHalted bool
	// acrossUntil says until when each peer counts as being on another side of a settled fork.
	// Such a peer proves that anew in reply to each announcement.
	acrossUntil [chain.MaxValidators]time.Duration
}

// across returns the peers that have lately proven a lock which contradicts ours, without halting us.
func (w *forkWatch) across(now time.Duration) (peers []chain.Validator) {
	for v, until := range &w.acrossUntil {
		if now < until {
			peers = append(peers, chain.Validator(v))
		}
	}
	return peers
}

// halted reports whether the validator holds evidence of a fork. It then does nothing but announce that.
func (w *forkWatch) halted() bool { return w.replica.Forks().Open() != nil }

// announce tells all peers when it is due, and at once when one has come back or we have halted.
// It returns when to call again.
func (w *forkWatch) announce(now time.Duration, r *roster) (wake time.Duration) {
	halted := w.halted()
	if now >= w.announceAt || r.Alive > w.alive || halted != w.wasHalted {
		w.announceAt = now + announceInterval
		message, class := encodeFork(fork.Announce(w.replica)), Heartbeat
		if halted {
			class = Reliable
		}
		for v := range r.others() {
			w.host.Send(v, class, message)
		}
	}
	w.alive, w.wasHalted = r.Alive, halted
	return w.announceAt
}

// hear handles a peer's message, and fails if the peer lied.
func (w *forkWatch) hear(now time.Duration, from chain.Validator, sender *membership.Credit, m *forkMessage) error {
	if sender.Overdrawn(now) {
		return nil // it will be announced again
	}
	reply, err := fork.Receive(w.replica, &m.Message)
	if err == nil && !w.halted() && m.Contradicts(w.replica) {
		w.acrossUntil[from] = now + 3*announceInterval
	}
	if reply != nil {
		w.host.Send(from, Reliable, sender.Charge(now, encodeFork(reply)))
	}
	return err
}

// checkVotes looks for a majority on a ballot that contradicts our locked chain.
func (w *forkWatch) checkVotes(votes tally, quorum int, ballot chain.Ballot) {
	var room [chain.MaxValidators]chain.Vote
	if agreeing := votes.count(ballot, room[:0]); len(agreeing) >= quorum && w.replica.Forks().Contradicts(ballot.Seq, ballot.Hash) {
		certificate := &chain.Certificate{Ballot: ballot, Votes: append([]chain.Vote{}, agreeing...)}
		_ = w.replica.Forks().CheckAnchor(chain.Anchor{Certificate: certificate}) // with a false vote, it proves nothing
	}
}
