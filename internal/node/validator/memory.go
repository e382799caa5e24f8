package validator

import (
	"cmp"
	"crypto/sha256"
	"time"

	"kestrel/internal/protocol/chainlog"
	"kestrel/internal/protocol/seal"
)

// A recollection is what the records said when the process started, and what that showed of its disk.
type recollection struct {
	onceLocked uint64
	note       seal.Note
	unpledged  unpledged
	trust      chainlog.Trust
}

// A noteRecord has one of its two parts, so the first note puts an end to the other.
type noteRecord struct {
	Note      seal.Note
	Unpledged unpledged
}

// unpledged says since when a host has held a key without a note, and so has signed nothing with it.
// If the key's seat is younger than that, it has nothing to forget, however often its process has restarted.
type unpledged struct {
	// Holder is a hash of the key and the host's boot id, and Since a reading of HostClock.Elapsed.
	Holder [sha256.Size]byte
	Since  time.Duration
}

// continued returns the record for a process that starts without a note.
func (u unpledged) continued(config *Config) unpledged {
	boot, err := hostBootID()
	if err != nil {
		return unpledged{}
	}
	key := config.Key.Public()
	if holder := sha256.Sum256(append(boot, key[:]...)); holder != u.Holder {
		return unpledged{holder, config.Clock.Elapsed()}
	}
	return u
}

func (u unpledged) age(clock HostClock) time.Duration {
	if u == (unpledged{}) {
		return 0
	}
	return clock.Elapsed() - u.Since
}

// recollect reads the records, before anything is added to the disk.
func (n *node) recollect() (r recollection) {
	notes, disk := &n.sealing.notes, n.daemon.Replica
	saved := notes.read()
	r.note = saved.Note
	r.onceLocked = max(n.progress.read().Locked, r.note.Seq)
	r.trust = chainlog.TrustOf(n.store, disk.Head().Header.Seq, r.onceLocked)
	r.note = cmp.Or(r.note, inheritedNote(notes.path, &disk.Locked().Header, r.onceLocked > 0 && !r.trust.Lost()))
	if isRetired(n.Data) { // another host may have signed more
		r.note, saved = seal.Note{}, noteRecord{}
	}
	if r.note == (seal.Note{}) {
		r.unpledged = saved.Unpledged.continued(&n.Config)
	}
	if err := notes.write(noteRecord{r.note, r.unpledged}, true); err != nil {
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
