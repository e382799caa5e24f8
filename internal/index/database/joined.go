package database

import (
	"context"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"kestrel/chain"
	"kestrel/internal/access"
)

// A memberList follows one group's file, and is saved in the table joined. It tells a newcomer, which is owed only what comes next,
// from a member that a half-written file has hidden, which is owed all that it has missed.
type memberList struct {
	name string
	// joined has the members and the absent ones. While the file is missing or faulty, it also has anybody.
	joined map[chain.Address]Moment
	absent access.Absences
	// departed are the members that left at a moment which the database had not reached. They are not saved.
	departed []departure
}

type departure struct {
	account      chain.Address
	joined, left Moment
}

// A reading is a state of the groups' files, and the latest moment at which they are known to have been in it.
// That dates the next edit for a Writer that is behind. A file's own time could not: it is that of its last edit, by another clock.
type reading struct {
	groups *access.GroupSet
	stood  atomic.Pointer[Moment]
}

// NotePresent takes a moment that the chain has reached.
func (db *DB) NotePresent(present Moment) {
	if r := db.reading.Load(); r != nil && r.groups == db.groups.Latest() {
		r.stood.Store(&present)
	}
}

// end returns the moment from which the next edit counts. A nil reading has stood as far as the database has got.
func (r *reading) end(p *Progress) Moment {
	if r != nil && r.stood.Load().Locked > p.Head.Seq {
		return *r.stood.Load()
	}
	return Moment{p.Locked, p.Time}
}

// noteDepartures must come before follow, which may forget when they joined.
func (l *memberList) noteDepartures(before, after *access.GroupSet, now Moment, locked uint64) {
	was, _ := before.Find(l.name)
	is, _ := after.Find(l.name)
	l.departed = slices.DeleteFunc(l.departed, func(d departure) bool { return d.left.Locked <= locked || l.isUndone(d, was) })
	for account, joined := range l.joined {
		if now.Locked > locked && was.Has(account) && !is.Has(account) {
			l.departed = append(l.departed, departure{account, joined, now})
		}
	}
}

// isUndone reports whether a member is back in a group as if it had never left.
func (l *memberList) isUndone(d departure, group *access.Group) bool {
	return group.Has(d.account) && (l.joined[d.account] == d.joined || l.joined[d.account].Locked < d.left.Locked)
}

// anybody stands for the accounts that a missing or faulty file may hide. They count as having joined when the fault began.
var anybody chain.Address

func loadMemberList(ctx context.Context, tx transaction, name string) (*memberList, error) {
	type row struct {
		account chain.Address
		Moment
	}
	rows, err := collect(ctx, tx, func(r *row) []any { return []any{bytesInto(r.account[:]), &r.Locked, &r.Time} },
		"SELECT account, after_seq, after_ms FROM joined WHERE name = $1", name)
	l := &memberList{name: name, joined: make(map[chain.Address]Moment, len(rows))}
	for _, r := range rows {
		l.joined[r.account] = r.Moment
	}
	return l, err
}

// beginMemberList saves the present members of a new endpoint's group, unless it has a list. The file may be half written by the Writer's next transaction.
func (db *DB) beginMemberList(ctx context.Context, tx transaction, name string) error {
	var begun bool
	if err := tx.QueryRowContext(ctx, "SELECT EXISTS (SELECT 1 FROM joined WHERE name = $1)", name).Scan(&begun); err != nil || begun || name == "" {
		return err
	}
	l := memberList{name: name, joined: map[chain.Address]Moment{}}
	return l.follow(ctx, db, tx, db.groups.Latest(), Moment{})
}

// follow takes in a reading of the file.
func (l *memberList) follow(ctx context.Context, db *DB, tx transaction, groups *access.GroupSet, now Moment) error {
	if fault, found := l.joined[anybody]; found || len(l.joined) == 0 { // Those of the first reading have always been members.
		now = fault
	}
	accounts := []chain.Address{anybody}
	if group, sound := groups.Find(l.name); sound {
		accounts = group.Members
		if err := l.forgetRemoved(ctx, db, tx, group); err != nil {
			return err
		}
	} else if l.absent = nil; group != nil { // Their time begins again once the file is mended.
		accounts = append(accounts, group.Members...)
	}
	return l.add(ctx, db, tx, accounts, now)
}

func (l *memberList) add(ctx context.Context, db *DB, tx transaction, accounts []chain.Address, at Moment) error {
	var rows [][]any
	for _, account := range accounts {
		if _, known := l.joined[account]; !known {
			l.joined[account], rows = at, append(rows, []any{l.name, account[:], int64(at.Locked), int64(at.Time)})
		}
	}
	return db.insertRows(ctx, tx, "joined", []string{"name", "account", "after_seq", "after_ms"}, listed(rows))
}

func (l *memberList) forgetRemoved(ctx context.Context, db *DB, tx transaction, group *access.Group) error {
	l.absent = l.absent.After(slices.Collect(maps.Keys(l.joined)), group, time.Now())
	delete(l.absent, anybody)
	var rows [][]any
	for account := range l.joined {
		if _, absent := l.absent[account]; !absent && !group.Has(account) {
			delete(l.joined, account)
			rows = append(rows, []any{l.name, account[:]})
		}
	}
	if len(rows) == 0 {
		return nil
	}
	return db.execEach(ctx, tx, "DELETE FROM joined WHERE name = $1 AND account = $2", rows)
}

// followGroups brings up to date the lists of the groups that some endpoints name, and deletes the others.
func (a *audience) followGroups(ctx context.Context, tx transaction, before *audience, all []backlog, p *Progress) (err error) {
	now := before.reading.end(p)
	a.lists, a.reading = map[string]*memberList{}, &reading{groups: a.groups}
	a.reading.stood.Store(&now)
	a.db.reading.Store(a.reading)
	for i := range all {
		name := all[i].Group
		if name == "" || a.lists[name] != nil {
			continue
		}
		if a.lists[name], err = a.followGroup(ctx, tx, before, name, now, p); err != nil {
			return err
		}
		for _, end := range a.lists[name].absent {
			if a.expires.IsZero() || end.Before(a.expires) {
				a.expires = end
			}
		}
	}
	names := slices.Collect(maps.Keys(before.lists))
	if before.lists == nil {
		names, err = collect(ctx, tx, func(name *string) []any { return []any{name} }, "SELECT DISTINCT name FROM joined")
	}
	for i := 0; i < len(names) && err == nil; i++ {
		if a.lists[names[i]] == nil {
			_, err = tx.ExecContext(ctx, "DELETE FROM joined WHERE name = $1", names[i])
		}
	}
	return err
}

func (a *audience) followGroup(ctx context.Context, tx transaction, before *audience, name string, now Moment, p *Progress) (*memberList, error) {
	if list := before.lists[name]; list != nil && len(list.joined) > 0 {
		list.noteDepartures(before.groups, a.groups, now, p.Locked)
		return list, list.follow(ctx, a.db, tx, a.groups, now)
	}
	list, err := loadMemberList(ctx, tx, name)
	if err != nil {
		return nil, err
	}
	return list, list.follow(ctx, a.db, tx, a.groups, Moment{p.Locked, p.Time}) // A saved list may be older than any reading.
}
