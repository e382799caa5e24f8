package chainlog

import "kestrel/internal/state/store"

// Trust says how far a validator can rely on its disk for what it has promised.
type Trust uint8

const (
	// DiskEmpty means that the validator started without data, or with less than it once had, and has not caught up since.
	DiskEmpty Trust = iota
	_               // an empty disk that the previous release had prepared for a first start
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

// unprovenTrust judges a disk without its marker. Its log ends at head, and onceLocked is a lock that the validator is known to have synced.
//
// A disk that lacks that lock is an old copy. The note of it may lag, so nothing says how much more the copy has forgotten.
func (s *savedLog) unprovenTrust(head, onceLocked uint64) Trust {
	if s.trust.Lost() || head < onceLocked {
		return DiskEmpty
	}
	return DiskUnproven
}

// TrustOf is the trust with which Open would begin if it had no marker.
func TrustOf(s *store.Store, head, onceLocked uint64) Trust {
	saved, err := readLog(s)
	if err != nil {
		return DiskEmpty
	}
	return saved.unprovenTrust(head, onceLocked)
}
