// Package fork lets two nodes find out that they are on different sides of a fork, whichever is ahead.
// Validators use it with each other, and read nodes with their neighbours in the tree.
//
// Each node keeps announcing its latest lock, as a seq and a hash. A node that has locked
// something else at that seq answers with proof of that. The first node now holds two conflicting
// certificates, so it halts, and from then on announces the evidence, which halts all who hear it.
// Announced locks are not signed, and a false one only earns its sender a proof.
//
// The package is pure, and any goroutine may use it.
package fork

import (
	"encoding/binary"
	"errors"

	"kestrel/chain"
	"kestrel/internal/state/replica"
)

// The first byte of a message.
const (
	kindLock = iota + 1
	kindProof
	kindEvidence
)

// A Message is exactly one of an announced lock, a proof, and evidence.
type Message struct {
	lock     *lock
	proof    *chain.LockProof
	evidence *chain.Fork
}

type lock struct {
	seq  uint64
	hash chain.Hash
}

// Announce returns what a node tells each of its peers, about once a second.
func Announce(r *replica.Chain) *Message {
	if evidence := r.Forks().Open(); evidence != nil {
		return &Message{evidence: evidence}
	}
	locked := r.Tips().Locked
	return &Message{lock: &lock{seq: locked.Seq, hash: locked.Hash}}
}

// Receive handles a peer's message, and returns the reply, or nil. It fails only if the peer lied.
func Receive(r *replica.Chain, m *Message) (reply *Message, err error) {
	forks := r.Forks()
	switch {
	case forks.Open() != nil:
	case m.evidence != nil:
		err = forks.Record(m.evidence)
	case m.proof != nil:
		forks.NoteAhead(m.proof.Certificate)
		if err = forks.Check(m.proof); errors.Is(err, replica.ErrFork) {
			err = nil
		}
	case forks.Contradicts(m.lock.seq, m.lock.hash):
		if proof, ok := forks.Prove(m.lock.seq); ok {
			reply = &Message{proof: proof}
		}
	}
	return reply, err
}

// A Reminder shows one neighbour what it lacks, if it is behind this node and is new or stands still. It may be a validator that has lost its disk, and is about to be resumed.
type Reminder struct {
	last     *lock
	reminded bool
}

// Hear takes each of the neighbour's messages, and returns a proof to send it, or nil.
func (m *Reminder) Hear(r *replica.Chain, theirs *Message) *Message {
	switch {
	case theirs.lock == nil:
	case m.last != nil && *m.last != *theirs.lock:
		*m = Reminder{last: theirs.lock}
	case !m.reminded:
		m.last = theirs.lock
		if c := certificateAfter(r, theirs.lock.seq); c != nil {
			m.reminded = true
			return &Message{proof: &chain.LockProof{Ancestor: chain.Ancestor{Seq: c.Seq, Hash: c.Hash}, Anchor: chain.Anchor{Certificate: c}}}
		}
	}
	return nil
}

// certificateAfter returns the furthest that a node can verify which has locked up to a seq, and knows of no later epoch. It is nil unless it is beyond that seq.
func certificateAfter(r *replica.Chain, seq uint64) *chain.Certificate {
	for _, proof := range r.Network().ProofsAfter(0) {
		if c := proof.Certificate; c.Seq > seq && !c.ByRestart() {
			return c
		}
	}
	if lock := r.LatestLock(); lock != nil && lock.Certificate.Seq > seq {
		return lock.Certificate
	}
	return nil
}

// IsLock reports whether the message only announces a lock.
func (m *Message) IsLock() bool { return m.lock != nil }

// Append appends the message.
func (m *Message) Append(b []byte) []byte {
	switch {
	case m.evidence != nil:
		return m.evidence.Append(append(b, kindEvidence))
	case m.proof != nil:
		return m.proof.Append(append(b, kindProof))
	}
	return append(binary.BigEndian.AppendUint64(append(b, kindLock), m.lock.seq), m.lock.hash[:]...)
}

// Read reads what Append wrote. Signatures are checked later, and only if they matter.
func (m *Message) Read(d *chain.Decoder) {
	switch d.Uint8() {
	case kindLock:
		m.lock = &lock{seq: d.Uint64()}
		d.Fill(m.lock.hash[:])
	case kindProof:
		m.proof = new(chain.LockProof)
		m.proof.Read(d)
	case kindEvidence:
		m.evidence = new(chain.Fork)
		m.evidence.Read(d)
	default:
		d.Require(false, "unknown kind of message about forks")
	}
}
