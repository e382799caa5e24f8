package validator

import (
	"cmp"

	"kestrel/internal/protocol/chainlog"
	"kestrel/internal/protocol/seal"
)

// A recollection is what the records said when the process started, and what that showed of its disk.
type recollection struct {
	onceLocked uint64
	note       seal.Note
	trust      chainlog.Trust
}

// recollect reads the records, before anything is added to the disk.
func (n *node) recollect() (r recollection) {
	notes, disk := &n.sealing.notes, n.daemon.Replica
	r.note = notes.read()
	r.onceLocked = max(n.progress.read().Locked, r.note.Seq)
	r.trust = chainlog.TrustOf(n.store, disk.Head().Header.Seq, r.onceLocked)
	r.note = cmp.Or(r.note, inheritedNote(notes.path, &disk.Locked().Header, r.onceLocked > 0 && !r.trust.Lost()))
	if isRetired(n.Data) { // another host may have signed more
		r.note.Partial = true
	}
	if err := notes.write(r.note, true); err != nil {
		n.Log.Warn(cannotNote, "error", err)
	}
	return r
}

// forgetful reports whether the validator may have helped to lock or to seal more than it can show.
func (n *node) forgetful() bool {
	lost := n.recalled.trust.Lost()
	if n.running.Load() {
		lost = n.currentView().DiskLost
	}
	return lost || n.replica.Network().Protocol.Rules().Seals && !n.sealing.remembers.Load()
}
