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

// A memberList is the history of one group's members. It follows the group's file, and is saved in the tables joined and departures.
// It tells a newcomer, which is owed only what comes next, from a member that a half-written file has hidden, which is owed all that it has missed.
type memberList struct {
	name string
	// joined has the start of the latest stay of the members and the absent ones. While the file is missing or faulty, it also has anybody.
	joined map[chain.Address]Moment
	absent access.Absences
	// ended has each account's stays that are over.
	ended map[chain.Address][]stay
	// compared says that it has met a sound file since it was loaded.
	compared bool
	// unsaved are the accounts whose rows are out of date.
	unsaved map[chain.Address]bool
}

// A stay is a period in which an account was a member, or may have been.
type stay struct {
	joined, left Moment
	doubt        doubt
}

// anybody stands for the accounts that a missing or faulty file may hide. They count as having joined when the fault began.
var anybody chain.Address

// hasPassed reports whether every payment that is still to come is after a moment.
func (p *Progress) hasPassed(m Moment) bool {
	return m.Locked <= p.RunningSeq(p.Locked) || m.Time < p.FinalTime
}

// latest returns an account's latest stay, if it is a member or an absent one, and whether that is over.
func (l *memberList) latest(account chain.Address) (_ stay, known, over bool) {
	joined, known := l.joined[account]
	if at := slices.IndexFunc(l.ended[account], func(s stay) bool { return s.joined == joined }); known && at >= 0 {
		return l.ended[account][at], true, true
	}
	return stay{joined: joined}, known, false
}

func (l *memberList) isMember(account chain.Address) bool {
	_, known, over := l.latest(account)
	return known && !over
}

// begin makes an account a member from a moment on. That may reopen a stay.
func (l *memberList) begin(account chain.Address, at Moment) {
	l.forget(account, at)
	l.joined[account] = at
}

func (l *memberList) end(account chain.Address, s stay) {
	l.forget(account, s.joined)
	l.ended[account] = append(l.ended[account], s)
}

func (l *memberList) forget(account chain.Address, joined Moment) {
	l.unsaved[account] = true
	if l.ended[account] = slices.DeleteFunc(l.ended[account], func(s stay) bool { return s.joined == joined }); len(l.ended[account]) == 0 {
		delete(l.ended, account)
	}
}

// replay takes in the edits that this process has seen being made. One from before any node's answer has no place on the chain, and leaves a doubt.
func (l *memberList) replay(edits []edit, group *access.Group, now Moment, p *Progress) {
	for _, e := range edits {
		s, known, over := l.latest(e.account)
		unplaced := e.at == (Moment{}) && now != (Moment{})
		switch {
		case e.kind == leaves && (!known || over):
		case e.kind == leaves && unplaced:
			l.doubtLeaving(e.account, now, upTo(e.noticed, now))
		case e.kind == leaves:
			l.end(e.account, stay{joined: s.joined, left: e.at})
		case over && (e.kind == returns || e.kind == appears && l.wasOnlyHidden(e, s, group)):
			l.reopen(e.account, s)
		case known && !over:
		case unplaced:
			l.doubtJoining(e.account, now, upTo(e.noticed, now))
		case p.hasPassed(e.at): // A missing member's payments have been kept in a backlog.
			l.begin(e.account, now)
		default:
			l.begin(e.account, e.at)
		}
	}
}

// wasOnlyHidden reports whether an account appears so soon after a stay that its file may have been half written, and no line says otherwise.
// That goes by the stay's saved end, since the absences begin again at each start.
func (l *memberList) wasOnlyHidden(e edit, s stay, group *access.Group) bool {
	if removed, isAbsent := l.absent[e.account]; isAbsent && !time.Now().Before(removed) {
		return false
	}
	missed := s.left.Time
	for _, later := range l.ended[e.account] {
		if later.doubt == leftUnseen && later.joined == s.left {
			missed = later.left.Time
		}
	}
	back := cmp.Or(e.at.Time, api.Timestamp(e.noticed.UnixMilli()))
	soon := back.Time().Sub(missed.Time()) < access.WritingTime || missed <= beforeAnyBlock
	return soon && (group == nil || !slices.ContainsFunc(group.Stays, func(line access.Stay) bool {
		return line.Account == e.account && justBefore(line.Since).Time > s.left.Time
	}))
}

// reopen is for a member that was only hidden, and so has not left at all.
func (l *memberList) reopen(account chain.Address, s stay) {
	for _, later := range slices.Clone(l.ended[account]) {
		if later.doubt == leftUnseen && later.joined == s.left {
			l.forget(account, later.joined)
		}
	}
	l.begin(account, s.joined)
}

// follow takes in a reading of the file, whose edits may have been replayed.
func (l *memberList) follow(group *access.Group, sound bool, now Moment) {
	var accounts []chain.Address
	if group != nil {
		accounts = slices.Clip(group.Members)
	}
	if sound {
		l.forgetRemoved(group)
	} else { // The absent ones' time begins again once the file is mended.
		l.absent, accounts = nil, append(accounts, anybody)
	}
	for _, account := range accounts {
		if s, known, over := l.latest(account); !known {
			l.begin(account, now)
		} else if over {
			l.begin(account, s.left)
		}
	}
}

func (l *memberList) forgetRemoved(group *access.Group) {
	l.absent = l.absent.After(slices.Collect(maps.Keys(l.joined)), group, time.Now())
	delete(l.absent, anybody)
	for account := range l.joined {
		if _, absent := l.absent[account]; !absent && !group.Has(account) {
			delete(l.joined, account)
			l.unsaved[account] = true
		}
	}
}

func loadMemberList(ctx context.Context, tx transaction, name string) (*memberList, error) {
	type row struct {
		account chain.Address
		over    bool
		stay
	}
	rows, err := collect(ctx, tx, func(r *row) []any {
		return []any{bytesInto(r.account[:]), &r.over, &r.joined.Locked, &r.joined.Time, &r.left.Locked, &r.left.Time, &r.doubt}
	}, `SELECT account, FALSE, after_seq, after_ms, 0, 0, '' FROM joined WHERE name = $1
		UNION ALL SELECT account, TRUE, after_seq, after_ms, until_seq, until_ms, doubt FROM departures WHERE name = $1`, name)
	l := &memberList{name: name, joined: make(map[chain.Address]Moment, len(rows)), ended: map[chain.Address][]stay{}, unsaved: map[chain.Address]bool{}}
	for _, r := range rows {
		if r.over {
			l.ended[r.account] = append(l.ended[r.account], r.stay)
		} else {
			l.joined[r.account] = r.joined
		}
	}
	return l, err
}

// save replaces the rows of the accounts that have changed.
func (l *memberList) save(ctx context.Context, db *DB, tx transaction) error {
	var keys, joined, ended [][]any
	for account := range l.unsaved {
		keys = append(keys, []any{l.name, account[:]})
		if at, known := l.joined[account]; known {
			joined = append(joined, []any{l.name, account[:], int64(at.Locked), int64(at.Time)})
		}
		for _, s := range l.ended[account] {
			ended = append(ended, []any{l.name, account[:], int64(s.joined.Locked), int64(s.joined.Time), int64(s.left.Locked), int64(s.left.Time), string(s.doubt)})
		}
	}
	clear(l.unsaved)
	columns := []string{"name", "account", "after_seq", "after_ms", "until_seq", "until_ms", "doubt"}
	return cmp.Or(db.execAny(ctx, tx, "DELETE FROM joined WHERE name = $1 AND account = $2", keys),
		db.execAny(ctx, tx, "DELETE FROM departures WHERE name = $1 AND account = $2", keys),
		db.insertRows(ctx, tx, "joined", columns[:4], listed(joined)), db.insertRows(ctx, tx, "departures", columns, listed(ended)))
}

// execAny is execEach for a list that is mostly empty.
func (db *DB) execAny(ctx context.Context, tx transaction, statement string, arguments [][]any) error {
	if len(arguments) == 0 {
		return nil
	}
	return db.execEach(ctx, tx, statement, arguments)
}

// groupsBacklogs is the condition for the rows of backlogs whose endpoints have a subjectColumn.
const groupsBacklogs = "endpoint IN (SELECT id FROM endpoints WHERE account = $1)"

// hasMemberList reports whether a group's list has begun. It may be empty.
func hasMemberList(ctx context.Context, tx transaction, name string) (begun bool, err error) {
	err = tx.QueryRowContext(ctx, "SELECT EXISTS (SELECT 1 FROM backlogs WHERE listed = 1 AND "+groupsBacklogs+") OR EXISTS (SELECT 1 FROM joined WHERE name = $2)",
		subjectColumn(chain.Address{}, name), name).Scan(&begun)
	return begun, err
}

// wholeUntil returns the last moment at which a saved list is known to have had no removal that it lacks.
// A list of schema 13 keeps a leaver for a minute as if it were a member, and shows that only by an open backlog.
func wholeUntil(ctx context.Context, tx transaction, name string, leftOff Moment, n *Numbering) (Moment, error) {
	opened, err := collect(ctx, tx, func(m *Moment) []any { return []any{&m.Locked, &m.Time} },
		`SELECT owed_from / $2 - 1, COALESCE((SELECT time_ms FROM partials WHERE seq < owed_from / $2 ORDER BY seq DESC LIMIT 1), 0)
		FROM backlogs WHERE listed = 0 AND owed_to = $3 AND owed_from >= $2 AND `+groupsBacklogs+" ORDER BY owed_from LIMIT 1",
		subjectColumn(chain.Address{}, name), positionsPerPartial, openEnd)
	if err != nil || len(opened) == 0 {
		return leftOff, err
	}
	return Moment{min(n.RunningSeq(opened[0].Locked), leftOff.Locked), min(opened[0].Time, leftOff.Time)}, nil
}

// beginMemberList saves the present members of a new endpoint's group, unless it has a list. The file may be half written by the Writer's next transaction.
func (db *DB) beginMemberList(ctx context.Context, tx transaction, name string) error {
	if begun, err := hasMemberList(ctx, tx, name); err != nil || begun || name == "" {
		return err
	}
	l, err := loadMemberList(ctx, tx, name)
	if err != nil {
		return err
	}
	group, sound := db.groups.Latest().Find(name)
	l.applyDates(group)
	l.follow(group, sound, Moment{})
	return l.save(ctx, db, tx)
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
		names, err = collect(ctx, tx, func(name *string) []any { return []any{name} }, "SELECT name FROM joined UNION SELECT name FROM departures")
	}
	for i := 0; i < len(names) && err == nil; i++ {
		if a.lists[names[i]] == nil {
			err = execAll(ctx, tx, []any{"DELETE FROM joined WHERE name = $1", names[i]}, []any{"DELETE FROM departures WHERE name = $1", names[i]})
		}
	}
	return err
}

// followGroup counts an edit from when this process saw it, or else from its date in the file. Any other leaves a doubt.
func (a *audience) followGroup(ctx context.Context, tx transaction, before *audience, name string, p *Progress) (list *memberList, err error) {
	list = before.lists[name]
	begun := true
	if list == nil || len(list.joined) == 0 {
		if begun, err = hasMemberList(ctx, tx, name); err != nil {
			return nil, err
		}
		if list, err = loadMemberList(ctx, tx, name); err != nil {
			return nil, err
		}
	}
	now := Moment{p.RunningSeq(p.Locked), p.Time}
	if fault, found := list.joined[anybody]; found || !begun { // Those of the first reading have always been members.
		now = fault
	}
	group, sound := a.groups.Find(name)
	list.replay(a.edits[name], group, now, p)
	list.settleDoubts(group)
	if list.applyDates(group); !list.compared && sound && begun && now != (Moment{}) {
		whole, err := wholeUntil(ctx, tx, name, now, &p.Numbering)
		if err != nil {
			return nil, err
		}
		list.doubtUndated(group, now, whole)
	}
	list.compared = list.compared || sound
	list.follow(group, sound, now)
	if err := list.save(ctx, a.db, tx); err != nil || !list.compared {
		return list, err
	}
	_, err = tx.ExecContext(ctx, "UPDATE backlogs SET listed = 1 WHERE listed = 0 AND "+groupsBacklogs, subjectColumn(chain.Address{}, name))
	return list, err
}
