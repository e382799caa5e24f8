package database

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"kestrel/api"
	"kestrel/internal/access"
)

// An edit is a sound reading of a group's file that differs from the one before.
type edit struct {
	group *access.Group
	seen  look
	// fault is when the file was last sound before, unless that was at the look before this one.
	fault *look
	saved bool
}

// A look is when the index found a file changed.
type look struct {
	// window begins at the latest moment at which the file is known to have been as before. It is zero if no node had answered by then.
	window
	// noticed is by this host's clock.
	noticed time.Time
}

// longestBlink is how long the index may go without a look at the files, and still count an edit as seen.
const longestBlink = 2 * time.Second

// An editLog notes the edits of the groups' files as they are made, and keeps them until a Writer has saved them.
// So it does not matter how far that is behind. A file's own time would not do: it is that of its last edit, by another clock.
// It is safe for concurrent use.
type editLog struct {
	mu   sync.Mutex
	seen *access.GroupSet
	// stood is where the chain was at stoodAt. That is by the wall clock, which runs on while a host is suspended.
	stood   Moment
	stoodAt time.Time
	groups  map[string]*loggedGroup
}

type loggedGroup struct {
	// edits begin with the last that was saved, if any. A restored database may lack it.
	edits []edit
	fault *look
}

// NotePresent takes a moment that the chain has reached, or zero if none is known.
func (db *DB) NotePresent(present Moment) {
	l := &db.edits
	l.mu.Lock()
	defer l.mu.Unlock()
	l.see(db.groups.Latest())
	l.stood, l.stoodAt = cmp.Or(present, l.stood), time.Now().Round(0)
}

// beforeAnyBlock stands for the time of a chain that has none yet. No span can be measured from it.
const beforeAnyBlock = 1

// NoteFirstAnswer is NotePresent for a moment that is known, even if it is zero because the chain has no block yet.
func (db *DB) NoteFirstAnswer(present Moment) {
	db.NotePresent(Moment{present.Locked, max(present.Time, beforeAnyBlock)})
}

func (l *editLog) look() look {
	now := look{window{l.stood, l.stood}, time.Now()}
	if pause := now.noticed.Sub(l.stoodAt); l.stood == (Moment{}) {
		now.to = MomentAt(api.Timestamp(now.noticed.UnixMilli()))
	} else if pause > longestBlink {
		now.to = MomentAt(l.stood.Time + api.Timestamp(pause.Milliseconds()))
	}
	return now
}

func (l *editLog) see(set *access.GroupSet) {
	if set == l.seen {
		return
	} else if l.seen == nil {
		l.groups = map[string]*loggedGroup{}
	}
	l.seen = set
	now := l.look()
	for name, g := range l.groups {
		group, sound := set.Find(name)
		if !sound {
			g.fault = cmp.Or(g.fault, &now)
			continue
		}
		if group != g.edits[len(g.edits)-1].group {
			g.edits = append(g.edits, edit{group: group, seen: now, fault: g.fault})
		}
		g.fault = nil
	}
	for _, group := range set.All() {
		if l.groups[group.Name] == nil {
			l.groups[group.Name] = &loggedGroup{edits: []edit{{group: group, seen: now}}}
		}
	}
}

// read returns the groups as they are now, and by their names the edits that have led there.
func (l *editLog) read(groups *access.Groups) (_ *access.GroupSet, edits map[string][]edit) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.see(groups.Latest())
	edits = make(map[string][]edit, len(l.groups))
	for name, g := range l.groups {
		edits[name] = g.edits
	}
	return l.seen, edits
}

// forget takes what read has returned, once that is committed.
func (l *editLog) forget(saved map[string][]edit) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for name, edits := range saved {
		g := l.groups[name]
		g.edits = slices.Clone(g.edits[len(edits)-1:])
		g.edits[0].saved = true
	}
}

// HasUnsavedEdits reports whether a Writer's next transaction, even one without events, would save an edit of a group.
func (db *DB) HasUnsavedEdits() bool {
	_, all := db.edits.read(db.groups)
	for _, edits := range all {
		if len(edits) > 1 {
			return true
		}
	}
	return false
}
