// Package signstate is what a validator remembers of its signatures apart from its disk, and the table that says what it may do with that disk.
//
// A disk may be lost, or go back to an image, and cannot tell. An anchor can: it is synced before each vote, is in no image, and moves with its key.
// A validator without one has only what its host remembers. The package is pure, so the simulator runs it. docs/consensus.md explains why it is safe.
package signstate

import (
	"math"

	"kestrel/chain"
	"kestrel/internal/protocol/chainlog"
	"kestrel/internal/protocol/seal"
)

// A Stage says how much a State is worth.
type Stage uint8

// The stages. Anchors store these numbers.
const (
	// Unanchored means that the State is in its host's own files, which go back with an image.
	Unanchored Stage = iota
	// Adopting means that it is in an anchor, but that the key may have voted without that. It proves nothing until the validator has rejoined.
	Adopting
	// Fresh means that the anchor was made with its key, which has had no seat on this chain.
	Fresh
	// Anchored means that every vote has waited for it since.
	Anchored
)

// A State is a validator's last signed state on one chain. It has a fixed size, and anchors store its fields in this order.
type State struct {
	Stage Stage
	// Born is the key that the anchor was made with, unless that may have signed without it.
	Born chain.PublicKey
	// Synced is the latest sync of the disk, and Kept the latest of a disk that was not lost. They count only when Anchored.
	Synced, Kept chainlog.SyncMarker
	// Locked is a seq that the validator has locked and synced.
	Locked uint64
	Note   seal.Note
}

// OnceLocked returns a seq that a current disk must have.
func (s State) OnceLocked() uint64 { return max(s.Locked, s.Note.Seq) }

// NeverPledged reports whether the key Born has signed nothing that counts towards a seal. A note is saved before any such signature.
func (s State) NeverPledged() bool { return s.Born != chain.PublicKey{} && s.Note == seal.Note{} }

// NeverVoted reports whether the key Born has had no disk that could vote, as before a founder's first order.
func (s State) NeverVoted() bool {
	return s.Born != chain.PublicKey{} && s.Kept == chainlog.SyncMarker{} && s.OnceLocked() == 0
}

// Progress is what a core says of itself for its State.
type Progress struct {
	// Binds says that the anchor speaks for this process: it has judged its disk, or the process has rejoined and synced that.
	Binds bool
	// Lost is as in chainlog.Trust.
	Lost bool
	// Locked is as in State, or 0 while the validator does not vote.
	Locked uint64
}

// Advance notes a sync of the disk. The driver saves the State before it sends anything that the sync allows.
func (s *State) Advance(synced chainlog.SyncMarker, p Progress) {
	s.Locked = max(s.Locked, p.Locked)
	if s.Stage == Fresh {
		s.Stage = Adopting
	}
	if s.Stage == Adopting && p.Binds {
		s.Stage = Anchored
	}
	if s.Stage != Anchored {
		return
	}
	if s.Synced = synced; !p.Lost {
		s.Kept = synced
	}
}

// ForHost returns the marker to leave in the host's memory. Beside an anchor it matches no disk: a key that moves with its anchor
// begins no incarnation, so nobody could tell the host that it left that its disk is old, were the anchor then lost.
func (s State) ForHost(synced chainlog.SyncMarker) chainlog.SyncMarker {
	if s.Stage == Anchored {
		synced.Ticket = math.MaxUint64
	}
	return synced
}

// Beside returns an anchor's State, given what its host's own files hold. If those have come further, the key has voted without the anchor,
// which must be adopted anew.
func (s State) Beside(host State) State {
	if host.OnceLocked() <= s.OnceLocked() {
		return s
	}
	if s.Note.Seq > host.Note.Seq || s.Note.Ended() {
		host.Note = s.Note
		host.Note.Partial = true
	}
	return State{Stage: Adopting, Locked: host.OnceLocked(), Note: host.Note}
}
