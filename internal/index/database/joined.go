package database

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"kestrel/api"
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
	// missing has the accounts that are saved as absent.
	missing map[chain.Address]bool
	// departed is saved in the table departures. It has the end of each membership, until the database has passed that.
	departed map[stay]Moment
}

// A stay is one period in which an account is a member.
type stay struct {
	account chain.Address
	joined  Moment
}

// hasPassed reports whether every payment that is still to come is after a moment.
func (p *Progress) hasPassed(m Moment) bool {
	return m.Locked <= p.RunningSeq(p.Locked) || m.Time < p.FinalTime
}

// replay takes in the edits that have led to a reading of the file. It must come before follow, and can be repeated.
func (l *memberList) replay(ctx context.Context, db *DB, tx transaction, edits []edit, now Moment, p *Progress) error {
	saved := maps.Clone(l.departed)
	var rows [][]any
	for _, e := range edits {
		joined, known := l.joined[e.account]
		_, hasLeft := l.departed[stay{e.account, joined}]
		switch {
		case e.kind == leaves && known:
			l.departed[stay{e.account, joined}] = e.at
		case e.kind == returns && known:
			delete(l.departed, stay{e.account, joined})
		case e.kind == rejoins, e.kind != leaves && (!known || hasLeft):
			if e.kind != rejoins && p.hasPassed(e.at) { // A missing member's payments have been kept in a backlog.
				e.at = now
			}
			l.joined[e.account], rows = e.at, append(rows, []any{l.name, e.account[:], int64(e.at.Locked), int64(e.at.Time)})
		}
	}
	maps.DeleteFunc(l.departed, func(_ stay, left Moment) bool { return p.hasPassed(left) })
	if !maps.Equal(l.departed, saved) {
		if err := l.saveDepartures(ctx, db, tx); err != nil {
			return err
		}
	}
	return db.execAny(ctx, tx, `INSERT INTO joined (name, account, after_seq, after_ms) VALUES ($1, $2, $3, $4)
		ON CONFLICT (name, account) DO UPDATE SET after_seq = excluded.after_seq, after_ms = excluded.after_ms`, rows)
}

// unseenEdits returns the edits that the file dates, and that concern payments to come. It leaves out the stays that the list has ended.
func (l *memberList) unseenEdits(group *access.Group, seen []edit, p *Progress) (edits []edit) {
	ended, left, away := map[chain.Address]api.Timestamp{}, map[chain.Address]bool{}, maps.Clone(l.missing)
	for s, at := range l.departed {
		ended[s.account] = max(ended[s.account], at.Time)
	}
	for _, e := range seen {
		delete(away, e.account)
	}
	before := func(t time.Time) Moment { return MomentAt(api.Timestamp(max(t.UnixMilli()-1, 0))) }
	for _, s := range group.Stays {
		joined, known := l.joined[s.Account]
		end, hasEnded := ended[s.Account]
		since, stays := before(s.Since), s.Until.IsZero()
		if hasEnded && since.Time <= end && (known || !stays) || !stays && p.hasPassed(before(s.Until)) {
			continue
		}
		if away[s.Account] && since.Time > joined.Time {
			edits = append(edits, edit{s.Account, rejoins, since})
		}
		if delete(away, s.Account); !stays {
			edits, left[s.Account] = append(edits, edit{s.Account, joins, since}, edit{s.Account, leaves, before(s.Until)}), true
		} else if !known || left[s.Account] {
			edits = append(edits, edit{s.Account, joins, since})
		}
	}
	for account := range left {
		if group.Has(account) { // It is back, although its line may not say since when.
			edits = append(edits, edit{account, joins, Moment{p.Locked, p.Time}})
		}
	}
	return edits
}

func (l *memberList) saveDepartures(ctx context.Context, db *DB, tx transaction) error {
	if _, err := tx.ExecContext(ctx, "DELETE FROM departures WHERE name = $1", l.name); err != nil {
		return err
	}
	var rows [][]any
	for s, left := range l.departed {
		rows = append(rows, []any{l.name, s.account[:], int64(s.joined.Locked), int64(s.joined.Time), int64(left.Locked), int64(left.Time)})
	}
	return db.insertRows(ctx, tx, "departures", []string{"name", "account", "after_seq", "after_ms", "until_seq", "until_ms"}, listed(rows))
}

// anybody stands for the accounts that a missing or faulty file may hide. They count as having joined when the fault began.
var anybody chain.Address

func loadMemberList(ctx context.Context, tx transaction, name string) (*memberList, error) {
	type row struct {
		stay
		departed bool
		missing  bool
		left     Moment
	}
	rows, err := collect(ctx, tx, func(r *row) []any {
		return []any{bytesInto(r.account[:]), &r.joined.Locked, &r.joined.Time, &r.departed, &r.missing, &r.left.Locked, &r.left.Time}
	}, `SELECT account, after_seq, after_ms, FALSE, missing, 0, 0 FROM joined WHERE name = $1
		UNION ALL SELECT account, after_seq, after_ms, TRUE, 0, until_seq, until_ms FROM departures WHERE name = $1`, name)
	l := &memberList{name: name, joined: make(map[chain.Address]Moment, len(rows)), missing: map[chain.Address]bool{}, departed: map[stay]Moment{}}
	for _, r := range rows {
		if r.departed {
			l.departed[r.stay] = r.left
		} else if l.joined[r.account] = r.joined; r.missing {
			l.missing[r.account] = true
		}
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
	var removed, changed [][]any
	missing := map[chain.Address]bool{}
	for account := range l.joined {
		_, absent := l.absent[account]
		if absent {
			missing[account] = true
		}
		if !absent && !group.Has(account) {
			delete(l.joined, account)
			removed = append(removed, []any{l.name, account[:]})
		} else if absent != l.missing[account] {
			changed = append(changed, []any{l.name, account[:]})
		}
	}
	l.missing = missing
	return cmp.Or(db.execAny(ctx, tx, "DELETE FROM joined WHERE name = $1 AND account = $2", removed),
		db.execAny(ctx, tx, "UPDATE joined SET missing = 1 - missing WHERE name = $1 AND account = $2", changed))
}

// execAny is execEach for a list that is mostly empty.
func (db *DB) execAny(ctx context.Context, tx transaction, statement string, arguments [][]any) error {
	if len(arguments) == 0 {
		return nil
	}
	return db.execEach(ctx, tx, statement, arguments)
}

// followGroups brings up to date the lists of the groups that some endpoints name, and deletes the others.
func (a *audience) followGroups(ctx context.Context, tx transaction, before *audience, all []backlog, p *Progress) (err error) {
	a.lists = map[string]*memberList{}
	for i := range all {
		name := all[i].Group
		if name == "" || a.lists[name] != nil {
			continue
		}
		if a.lists[name], err = a.followGroup(ctx, tx, before, name, p); err != nil {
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
			err = execAll(ctx, tx, []any{"DELETE FROM joined WHERE name = $1", names[i]}, []any{"DELETE FROM departures WHERE name = $1", names[i]})
		}
	}
	return err
}

// followGroup counts an edit that no running index has seen from its date in the file. Without one, it fails.
func (a *audience) followGroup(ctx context.Context, tx transaction, before *audience, name string, p *Progress) (list *memberList, err error) {
	list = before.lists[name]
	resumes := list == nil
	if resumes || len(list.joined) == 0 {
		if list, err = loadMemberList(ctx, tx, name); err != nil {
			return nil, err
		}
	}
	now := Moment{p.RunningSeq(p.Locked), p.Time}
	if fault, found := list.joined[anybody]; found || len(list.joined) == 0 { // Those of the first reading have always been members.
		now = fault
	}
	if err := list.replay(ctx, a.db, tx, a.edits[name], now, p); err != nil {
		return nil, err
	}
	group, sound := a.groups.Find(name)
	if group != nil {
		if err := list.replay(ctx, a.db, tx, list.unseenEdits(group, a.edits[name], p), now, p); err != nil {
			return nil, err
		}
	}
	if resumes && sound && now != (Moment{}) {
		if err := list.refuseUndated(group, a.edits[name], min(now.Time, p.FinalTime)); err != nil {
			return nil, err
		}
	}
	return list, list.follow(ctx, a.db, tx, a.groups, now)
}
