package validator

import (
	"cmp"
	"fmt"

	"kestrel/internal/protocol/chainlog"
	"kestrel/internal/protocol/seal"
	"kestrel/internal/protocol/signstate"
)

// A recollection is what the anchor or the host's records said when the process started, and what that allowed.
type recollection struct {
	signstate.State
	rights signstate.Rights
}

// recollect reads those, before anything is added to the disk.
func (n *node) recollect() (err error) {
	notes, replica := &n.sealing.notes, n.daemon.Replica
	disk, network := chainlog.ReadDisk(n.store, replica.Head().Header.Seq), replica.Network()
	if err := n.checkAnchorSetting(disk); err != nil {
		return err
	}
	memory := signstate.Memory{State: signstate.State{Locked: n.progress.read().Locked, Note: notes.read()}, Retired: n.mayHaveMoved()}
	rights, _ := memory.Judge(disk, network, n.Key.Public())
	memory.Note = cmp.Or(memory.Note, inheritedNote(notes.path, &replica.Locked().Header, memory.Locked > 0 && !rights.Vote.Lost()))
	if n.anchor != nil {
		anchored := n.anchor.State()
		if memory.State = anchored.Beside(memory.State); anchored.Stage == signstate.Fresh && memory.Stage != signstate.Fresh {
			n.Log.Warn("this host's records show votes, so the key may have run without its unused anchor, and is no longer taken for new. "+
				"If they are a removed validator's, and this key has yet to be added, begin again with another key and anchor, and an empty record-dir", "records", n.RecordPrefix+".*")
		}
		rights, _ = memory.Judge(disk, network, n.Key.Public())
	}
	memory.Note = rights.Limit(memory.Note)
	if n.recalled = (recollection{memory.State, rights}); n.anchor != nil {
		if err := n.leaveRecords(); err != nil {
			return err
		}
	} else if err := notes.write(memory.Note, true); err != nil {
		n.Log.Warn(cannotNote, "error", err)
		return nil
	}
	n.keepTenure(memory.Retired)
	return nil
}

// leaveRecords saves in the anchor what the host's records held. Those are no longer kept, so their note must never pass for the whole again.
func (n *node) leaveRecords() error {
	if err := n.updateAnchor(n.stop, func(s *signstate.State) { *s = n.recalled.State }); err != nil {
		return err
	}
	n.progress.path = ""
	if note := n.sealing.notes.read(); note != (seal.Note{}) && !note.Partial {
		note.Partial = true
		if err := n.sealing.notes.write(note, true); err != nil {
			return fmt.Errorf("the anchor replaces a note in record-dir, which must be writable once more: %w", err)
		}
	}
	return nil
}

// forgetful reports whether the validator may have helped to lock or to seal more than it can show.
func (n *node) forgetful() bool {
	lost := !n.recalled.rights.Report
	if n.running.Load() {
		lost = n.currentView().DiskLost
	}
	return lost || n.replica.Network().Protocol.Rules().Seals && !n.sealing.remembers.Load()
}

// signed returns what the core is to go by. The sealer may have added to the anchor while the validator waited for its seat.
func (n *node) signed() signstate.State {
	if n.anchor != nil {
		return n.anchor.State()
	}
	return n.recalled.State
}
