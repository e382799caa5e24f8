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
type memberList struct {
	name  string
	stays map[chain.Address]history
	// absent are those that a half-written file may be hiding. If they come back, they are owed all that they have missed.
	absent access.Absences
	// fault is set while the file is missing or faulty. It is where the database then was.
	fault *Moment
	// compared says that it has met a sound file since it was loaded.
	compared bool
	// unsaved are the accounts whose rows are out of date.
	unsaved map[chain.Address]bool
	// grew says that the latest edits have added to some stay, and backdated has what of that lies before them.
	grew      bool
	backdated []lateStay
}

// anybody stands in the table joined for the accounts that a missing or faulty file may hide.
var anybody chain.Address

// take goes through an edit's accounts.
func (l *memberList) take(e edit, joined, left window) {
	absent := l.absent.After(nil, nil, cmp.Or(e.fault, &e.seen).noticed)
	lines := linesByAccount(e.group)
	for account := range l.stays {
		if _, listed := lines[account]; !listed {
			lines[account] = nil
		}
	}
	var gone, back []chain.Address
	for account, own := range lines {
		_, hidden := absent[account]
		was := l.stays[account]
		is := was.read(own, sighting{joined, left, hidden})
		if slices.ContainsFunc(own, func(l line) bool { return left.to.before(l.until) }) {
			back = append(back, account)
		} else if left.to.before(was.end()) && !slices.ContainsFunc(own, func(l line) bool { return l.until == is.end() }) {
			gone = append(gone, account)
		}
		if slices.Equal(is, was) {
			continue
		}
		l.stays[account], l.unsaved[account] = is, true
		gain := is.withPlansAfter(forever).gainOver(was.withPlansAfter(forever))
		l.grew = l.grew || len(gain) > 0
		for _, s := range gain.without(joined.from, forever) {
			l.backdated = append(l.backdated, lateStay{account, s.joined.Time, s.left.Time})
		}
	}
	back = slices.DeleteFunc(back, func(account chain.Address) bool { return absent[account].IsZero() })
	l.setAbsent(absent.After(gone, access.NewGroup("", back), e.seen.noticed))
}

func (l *memberList) setAbsent(absent access.Absences) {
	for account := range l.absent {
		if absent[account].IsZero() {
			l.unsaved[account] = true
		}
	}
	l.absent = absent
}

// follow takes in the edits that the list lacks. stored is where the database is, and whole the last moment at which a loaded list is known to have had no removal that it lacks.
func (l *memberList) follow(edits []edit, sound bool, stored, whole Moment) {
	l.grew, l.backdated = false, nil
	for _, e := range edits {
		if e.saved && l.compared {
			continue
		}
		joined, left := cmp.Or(e.fault, &e.seen).window, e.seen.window
		if !l.compared || joined.from == (Moment{}) {
			to := laterOf(left.to, MomentAt(max(stored.Time+1, l.lastSeenEdit(e))))
			joined, left = window{stored, to}, window{whole, to}
		} else { // The file was as before when the database last grew.
			joined = window{laterOf(joined.from, stored), laterOf(joined.to, stored)}
		}
		if left.from == (Moment{}) {
			left.to = left.from
		}
		if !l.compared {
			l.resumeAbsences(e.seen.noticed, joined.to)
		}
		l.take(e, joined, left)
		l.compared = true
	}
	if sound {
		l.setAbsent(l.absent.After(nil, nil, time.Now()))
	}
	if sound == (l.fault != nil) {
		if l.fault, l.unsaved[anybody] = nil, true; !sound {
			l.fault = &stored
		}
	}
}

// lastSeenEdit returns the chain's time at the last edit that an earlier process saw. This host's clock may be behind that.
func (l *memberList) lastSeenEdit(e edit) (last api.Timestamp) {
	for _, stays := range l.stays {
		for _, s := range stays {
			for _, m := range [...]Moment{s.joined, s.left} {
				if m.Locked < planned && !e.saved {
					last = max(last, m.Time)
				}
			}
		}
	}
	return last
}

// resumeAbsences works out how much is left of the loaded ones, at a time and a moment that are the same.
func (l *memberList) resumeAbsences(now time.Time, present Moment) {
	for account := range l.absent {
		l.absent[account] = now.Add(access.WritingTime)
		if left := l.stays[account].end(); left.Time > beforeAnyBlock {
			l.absent[account] = l.absent[account].Add(min(left.Time.Time().Sub(present.Time.Time()), 0))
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
	l := &memberList{name: name, stays: make(map[chain.Address]history, len(rows)), absent: access.Absences{}, unsaved: map[chain.Address]bool{}}
	for _, r := range rows {
		if r.over {
			l.stays[r.account] = l.stays[r.account].with(r.stay)
		}
	}
	for _, r := range rows {
		switch stays := l.stays[r.account]; {
		case r.over:
		case r.account == anybody:
			l.fault = &r.joined
		case slices.ContainsFunc(stays, func(s stay) bool { return s.joined == r.joined }):
			l.absent[r.account] = time.Now()
		default:
			l.stays[r.account] = stays.with(stay{r.joined, forever, certain})
		}
	}
	return l, err
}

// save replaces the rows of the accounts that have changed. The table joined has the stays without an end, and the start of each absent one's last.
func (l *memberList) save(ctx context.Context, db *DB, tx transaction) error {
	var keys, joined, ended [][]any
	for account := range l.unsaved {
		keys = append(keys, []any{l.name, account[:]})
		stays := l.stays[account]
		if account == anybody && l.fault != nil {
			stays = history{{*l.fault, forever, certain}}
		}
		for i, s := range stays {
			row := []any{l.name, account[:], int64(s.joined.Locked), int64(s.joined.Time)}
			if s.left == forever || i == len(stays)-1 && !l.absent[account].IsZero() {
				joined = append(joined, row)
			}
			if s.left != forever {
				ended = append(ended, append(row, int64(s.left.Locked), int64(s.left.Time), string(s.doubt)))
			}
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
func (db *DB) beginMemberList(ctx context.Context, tx transaction, name string, added Moment) error {
	if begun, err := hasMemberList(ctx, tx, name); err != nil || begun || name == "" {
		return err
	}
	l, err := loadMemberList(ctx, tx, name)
	if err != nil {
		return err
	}
	group, sound := db.groups.Latest().Find(name)
	var edits []edit
	if group != nil {
		edits = []edit{{group: group, seen: look{window{added, added}, time.Now()}}}
	}
	l.follow(edits, sound, Moment{}, Moment{})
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
			if a.lists[name].fault == nil && (a.expires.IsZero() || end.Before(a.expires)) {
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

// followGroup returns a group's list, as it is after the edits.
func (a *audience) followGroup(ctx context.Context, tx transaction, before *audience, name string, p *Progress) (list *memberList, err error) {
	stored := Moment{p.RunningSeq(p.Locked), p.Time}
	if list = before.lists[name]; list == nil || len(list.stays) == 0 && list.fault == nil {
		if begun, err := hasMemberList(ctx, tx, name); err != nil {
			return nil, err
		} else if !begun { // Those of the first reading have always been members.
			stored = Moment{}
		}
		if list, err = loadMemberList(ctx, tx, name); err != nil {
			return nil, err
		}
	}
	stored = *cmp.Or(list.fault, &stored)
	whole := stored
	if !list.compared {
		if whole, err = wholeUntil(ctx, tx, name, stored, &p.Numbering); err != nil {
			return nil, err
		}
	}
	_, sound := a.groups.Find(name)
	list.follow(a.edits[name], sound, stored, whole)
	if err := list.save(ctx, a.db, tx); err != nil || !list.compared {
		return list, err
	}
	_, err = tx.ExecContext(ctx, "UPDATE backlogs SET listed = 1 WHERE listed = 0 AND "+groupsBacklogs, subjectColumn(chain.Address{}, name))
	return list, err
}
