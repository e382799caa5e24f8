package chainlog

import "kestrel/internal/state/store"

// Trust says how far a validator can rely on its disk for what it has promised.
type Trust uint8

const (
	// DiskEmpty means that the validator started without data, or with less than it once had, and has not caught up since.
	DiskEmpty Trust = iota
	_               // an empty disk that 0.1.0 had prepared for a first start
	// DiskUnproven means that it started on a disk that may be an old copy, and has not caught up since.
	DiskUnproven
	// DiskProven means that it started on a disk that has forgotten nothing, and has not caught up since.
	DiskProven
	// DiskRejoined means that it has caught up since it started, and votes.
	DiskRejoined
)

// Lost reports whether the disk is no witness: in a cold start, for a restart of the chain, or for the export of a successor.
// What it has fetched meanwhile changes nothing, since those who gave it that may be behind too.
func (t Trust) Lost() bool { return t < DiskUnproven }

// A Disk is what a store says of itself. Package signstate judges it.
type Disk struct {
	// Trust is that of the process which wrote it last, and Head the seq at the end of its log.
	Trust Trust
	Head  uint64
	// Written is that last write, and Inherited the marker that the disk matched when that process started.
	Written, Inherited SyncMarker
}

// Covers reports whether the disk holds all that was synced at a marker, which is zero if there is none.
// A process that was killed before it saved a marker of its own has promised nothing, so the one that it inherited still counts.
func (d Disk) Covers(m SyncMarker) bool {
	return m != SyncMarker{} && (d.Written.Boot == m.Boot && d.Written.Ticket >= m.Ticket || d.Inherited == m)
}

// ReadDisk describes a store whose log ends at head. One that cannot be read is empty.
func ReadDisk(s *store.Store, head uint64) Disk {
	saved, err := readLog(s)
	if err != nil {
		return Disk{}
	}
	return saved.describe(head)
}

func (s *savedLog) describe(head uint64) Disk {
	return Disk{Trust: s.trust, Head: head, Written: s.marker, Inherited: s.inherited}
}

// A Verdict says how far a process may rely on the disk that it has started on.
type Verdict struct {
	Trust Trust
	// Inherits is the marker that the disk has matched, if any.
	Inherits SyncMarker
	// Anchored says that the verdict is an anchor's, so that no other host can have had the key.
	Anchored bool
	// Unused says that the key has never voted, so that there is nothing to remember, whoever has written the disk.
	Unused bool
}
