package database

import (
	"context"
	"maps"
	"slices"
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
func (a *audience) followGroups(ctx context.Context, tx transaction, before *audience, all []backlog, now Moment) (err error) {
	a.lists = map[string]*memberList{}
	for i := range all {
		name := all[i].Group
		if name == "" || a.lists[name] != nil {
			continue
		}
		if a.lists[name] = before.lists[name]; a.lists[name] == nil || len(a.lists[name].joined) == 0 {
			if a.lists[name], err = loadMemberList(ctx, tx, name); err != nil {
				return err
			}
		}
		if err := a.lists[name].follow(ctx, a.db, tx, a.groups, now); err != nil {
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
