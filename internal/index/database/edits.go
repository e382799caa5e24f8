package database

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"kestrel/chain"
	"kestrel/internal/access"
)

// An edit adds an account to a group, or removes it.
type edit struct {
	account chain.Address
	kind    editKind
	// at is the latest moment at which it is known not to have been made yet. It is zero if no node had answered by then.
	at Moment
	// noticed is by this host's clock.
	noticed time.Time
}

type editKind int

const (
	joins editKind = iota
	leaves
	// returns is for a member that is back so soon that its file may only have been half written.
	returns
	// appears is for a newcomer that this process has never seen leave. It may have been hidden since before the start.
	appears
)

// An editLog dates the edits of the groups' files as they are made, and keeps them until a Writer has saved them.
// So it does not matter how far that is behind. A file's own time would not do: it is that of its last edit, by another clock.
// It is safe for concurrent use.
type editLog struct {
	mu     sync.Mutex
	seen   *access.GroupSet
	stood  Moment
	groups map[string]*loggedGroup
}

type loggedGroup struct {
	// members are those of the file when it was last sound. If it no longer is, that was at faultAfter.
	members    *access.Group
	faultAfter *Moment
	absent     access.Absences
	// left has the accounts that have ever left.
	left    map[chain.Address]bool
	unsaved []edit
}

// NotePresent takes a moment that the chain has reached, or zero if none is known.
func (db *DB) NotePresent(present Moment) {
	l := &db.edits
	l.mu.Lock()
	defer l.mu.Unlock()
	l.see(db.groups.Latest())
	l.stood = cmp.Or(present, l.stood)
}

// beforeAnyBlock stands for the time of a chain that has none yet. No span can be measured from it.
const beforeAnyBlock = 1

// NoteFirstAnswer is NotePresent for a moment that is known, even if it is zero because the chain has no block yet.
func (db *DB) NoteFirstAnswer(present Moment) {
	db.NotePresent(Moment{present.Locked, max(present.Time, beforeAnyBlock)})
}

func (l *editLog) see(set *access.GroupSet) {
	if set == l.seen {
		return
	} else if l.seen == nil {
		l.groups = map[string]*loggedGroup{}
	}
	l.seen = set
	for name, g := range l.groups {
		if group, sound := set.Find(name); sound {
			g.become(group, l.stood)
		} else if g.faultAfter == nil {
			g.faultAfter = new(l.stood)
		}
	}
	for _, group := range set.All() {
		if l.groups[group.Name] == nil {
			l.groups[group.Name] = &loggedGroup{members: group, left: map[chain.Address]bool{}}
		}
	}
}

func (g *loggedGroup) become(group *access.Group, at Moment) {
	was, joinedAt := g.members, at
	if g.faultAfter != nil {
		joinedAt = *g.faultAfter
	}
	if g.members, g.faultAfter = group, nil; group == was {
		return
	}
	now := time.Now()
	absent := g.absent.After(nil, nil, now)
	g.absent = absent.After(was.Members, group, now)
	for _, account := range was.Members {
		if !group.Has(account) {
			g.unsaved, g.left[account] = append(g.unsaved, edit{account, leaves, at, now}), true
		}
	}
	for _, account := range group.Members {
		if _, hidden := absent[account]; hidden {
			g.unsaved = append(g.unsaved, edit{account, returns, joinedAt, now})
		} else if !was.Has(account) && g.left[account] {
			g.unsaved = append(g.unsaved, edit{account, joins, joinedAt, now})
		} else if !was.Has(account) {
			g.unsaved = append(g.unsaved, edit{account, appears, joinedAt, now})
		}
	}
}

// read returns the groups as they are now, and by their names the unsaved edits that have led there.
func (l *editLog) read(groups *access.Groups) (_ *access.GroupSet, edits map[string][]edit) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.see(groups.Latest())
	edits = map[string][]edit{}
	for name, g := range l.groups {
		if len(g.unsaved) > 0 {
			edits[name] = slices.Clone(g.unsaved)
		}
	}
	return l.seen, edits
}

// forget takes what read has returned, once that is committed.
func (l *editLog) forget(saved map[string][]edit) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for name, edits := range saved {
		l.groups[name].unsaved = slices.Clone(l.groups[name].unsaved[len(edits):])
	}
}

// HasUnsavedEdits reports whether a Writer's next transaction, even one without events, would save an edit of a group.
func (db *DB) HasUnsavedEdits() bool {
	_, edits := db.edits.read(db.groups)
	return len(edits) > 0
}
