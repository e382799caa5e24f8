package database

import (
	"cmp"
	"math"
	"slices"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/access"
)

// A stay is a period in which an account was a member of a group, or may have been.
type stay struct {
	joined, left Moment
	doubt        doubt
}

// A doubt marks a stay in which the file was edited unseen, and without a date. Nobody can tell which of the account's payments in it were the group's.
// It names the column that would tell.
type doubt string

const (
	certain      doubt = ""
	joinedUnseen doubt = "member_since"
	leftUnseen   doubt = "member_until"
)

// forever is the end of a stay that has none yet.
var forever = MomentAt(math.MaxInt64)

func (m Moment) compare(other Moment) int {
	return cmp.Or(cmp.Compare(m.Time, other.Time), cmp.Compare(m.Locked, other.Locked))
}

func (m Moment) before(other Moment) bool { return m.compare(other) < 0 }

// planned is the Locked of a date that was still ahead when it was last read. No chain reaches it, so such a moment too goes by its time alone.
const planned = math.MaxInt64 - 1

func earlierOf(a, b Moment) Moment { return slices.MinFunc([]Moment{a, b}, Moment.compare) }
func laterOf(a, b Moment) Moment   { return slices.MaxFunc([]Moment{a, b}, Moment.compare) }

func justBefore(t time.Time) Moment { return MomentAt(api.Timestamp(max(t.UnixMilli()-1, 0))) }

// A line is one of an account's in a group's file. If it has no member_since, since is the end of the line before it, or zero.
type line struct {
	since, until Moment
	hasSince     bool
}

func (l line) covers(m Moment) bool { return !m.before(l.since) && m.before(l.until) }

// linesByAccount returns each account's lines in the order of their ends.
func linesByAccount(group *access.Group) map[chain.Address][]line {
	all, undated := make(map[chain.Address][]line, len(group.Members)), []line{{until: forever}}
	for _, s := range group.Stays {
		l := line{until: forever, hasSince: !s.Since.IsZero()}
		if l.hasSince {
			l.since = justBefore(s.Since)
		}
		if !s.Until.IsZero() {
			l.until = justBefore(s.Until)
		}
		all[s.Account] = append(all[s.Account], l)
	}
	for _, lines := range all {
		slices.SortFunc(lines, func(a, b line) int { return a.until.compare(b.until) })
		for i := range lines {
			for j := 0; !lines[i].hasSince && lines[j].until.before(lines[i].until); j++ {
				lines[i].since = lines[j].until
			}
		}
	}
	for _, account := range group.Members {
		if all[account] == nil {
			all[account] = undated
		}
	}
	return all
}

// A window is when an undated edit may have been made. It is one moment if the index saw that, and begins at zero if the index has no earlier list.
type window struct{ from, to Moment }

// A sighting is what the index knows of the edits that have led to a reading of a file, apart from their dates.
type sighting struct {
	joined, left window
	// hidden says that the account's line went missing so lately that the file may only have been half written.
	hidden bool
}

// A history is an account's stays in a group, in order. They do not overlap. It never changes.
type history []stay

// read returns the history after a reading of the file. Nothing else decides who was a member when.
//
// A date always counts, whether it is past or ahead, and whenever the index reads it.
// The sighting serves only for the ends of stays that have no date. To read the same lines again changes nothing.
func (h history) read(lines []line, seen sighting) history {
	h = h.rescheduled(lines, seen.left)
	joined, left := h.narrow(seen.joined), h.narrow(seen.left)
	if s, found := h.lastBy(laterOf(joined.to, left.to)); found && left.to != (Moment{}) && !s.joined.before(left.to) && s.left == forever {
		left.to = Moment{s.joined.Locked, s.joined.Time + 1} // However brief it was, a line that comes back may go on with it.
		left.from = left.to
	}
	for _, l := range lines {
		if !slices.ContainsFunc(lines, func(other line) bool { return other.hasSince && other.covers(l.until) }) {
			h = h.endAt(l.until, slices.ContainsFunc(lines, func(other line) bool { return other.covers(l.until) }))
		}
	}
	known := h
	if s, found := h.lastBy(left.from); found && s.doubt == certain && !slices.ContainsFunc(lines, func(l line) bool { return l.covers(left.from) }) {
		h = h.with(stay{left.from, earlierOf(left.to, s.left), leftUnseen})
	}
	h = h.without(left.to, forever)
	for _, l := range lines {
		if !l.hasSince {
			h = h.withUndated(l, known, joined, seen.hidden)
			continue
		}
		if !slices.ContainsFunc(lines, func(other line) bool { return other.since.before(l.since) && !other.until.before(l.since) }) {
			h = h.beginAt(l.since)
		}
		h = h.with(stay{l.since, l.until, certain})
	}
	return h.withPlansAfter(laterOf(joined.to, left.to))
}

// withPlansAfter marks the dates after a moment as planned, and no others.
func (h history) withPlansAfter(now Moment) history {
	h = slices.Clone(h)
	for i := range h {
		for _, m := range [...]*Moment{&h[i].joined, &h[i].left} {
			if now.Time < m.Time && *m != forever && m.Locked >= planned {
				m.Locked = planned
			} else if m.Locked == planned {
				*m = MomentAt(m.Time)
			}
		}
	}
	return h
}

// rescheduled takes back the planned dates that were still ahead when a window began, and that the lines no longer have. The result has no marks.
func (h history) rescheduled(lines []line, w window) history {
	marked, h := h, h.withPlansAfter(forever)
	isPlan := func(m Moment) bool { return m.Locked == planned && w.from.before(m) }
	rest := h
	for i, s := range h {
		if s.doubt != certain {
			continue
		}
		movesStart := func(l line) bool {
			isNew := !slices.ContainsFunc(h, func(other stay) bool { return other.joined == l.since })
			return l.hasSince && isNew && s.joined.before(l.since) || !l.hasSince && l.covers(s.joined)
		}
		if isPlan(marked[i].joined) && !h.adjoins(i) && !slices.ContainsFunc(lines, func(l line) bool { return l.since == s.joined }) && slices.ContainsFunc(lines, movesStart) {
			rest = rest.without(s.joined, s.left)
			continue
		}
		if !isPlan(marked[i].left) || h.adjoins(i+1) || slices.ContainsFunc(lines, func(l line) bool { return l.until == s.left }) {
			continue
		}
		from := laterOf(w.from, s.joined)
		switch own := slices.IndexFunc(lines, func(l line) bool { return l.covers(from) }); {
		case own < 0 && !w.to.before(s.left): // Its line was deleted, perhaps before the date.
			rest = rest.with(stay{from, s.left, leftUnseen})
		case own >= 0 && (i == len(h)-1 || !h[i+1].joined.before(lines[own].until)):
			rest = rest.with(stay{s.joined, laterOf(s.left, lines[own].until), certain})
		}
	}
	return rest
}

// withUndated adds the stay of a line that has no member_since. It goes on with a known stay, or else begins in a window.
func (h history) withUndated(l line, known history, w window, hidden bool) history {
	from := laterOf(w.from, l.since)
	s, found := known.without(l.until, forever).lastBy(from)
	found = found && l.since.before(s.left)
	isOver := !from.before(l.until)
	switch {
	case from == Moment{}:
		return h.with(stay{from, l.until, certain})
	case !found || !hidden && !isOver && !from.before(s.left):
		to := earlierOf(laterOf(w.to, from), l.until)
		return h.with(stay{from, to, joinedUnseen}).with(stay{to, l.until, certain})
	case s.doubt == leftUnseen && (isOver || s.left == l.until || w.to.Time.Time().Sub(s.joined.Time.Time()) < access.WritingTime):
		if earlier, _ := known.without(s.joined, forever).lastBy(s.joined); earlier.left == s.joined && earlier.doubt == certain {
			s.joined = laterOf(earlier.joined, l.since)
		}
	case s.doubt != certain:
		return h.with(s).with(stay{s.left, l.until, certain})
	}
	return h.with(stay{laterOf(s.joined, l.since), l.until, certain})
}

// narrow leaves out the part of a window that lies before a change which is known already.
func (h history) narrow(w window) window {
	if s, found := h.lastBy(w.to); found && w.to.before(s.left) {
		w.from = laterOf(w.from, s.joined)
	} else if found {
		w.from = laterOf(w.from, s.left)
	}
	return w
}

// lastBy returns the last stay that has begun by a moment.
func (h history) lastBy(m Moment) (stay, bool) {
	for _, s := range slices.Backward(h) {
		if !m.before(s.joined) {
			return s, true
		}
	}
	return stay{}, false
}

// around returns the index of the stay that begins before a moment and does not end before it, or -1.
func (h history) around(m Moment) int {
	return slices.IndexFunc(h, func(s stay) bool { return s.joined.before(m) && !s.left.before(m) })
}

// adjoins reports whether a stay begins where the one before it ends.
func (h history) adjoins(i int) bool { return i > 0 && i < len(h) && h[i-1].left == h[i].joined }

// endAt ends the stay that goes on at a member_until, with any doubt about its end. cameBack says that an undated line follows.
func (h history) endAt(until Moment, cameBack bool) history {
	last := h.around(until)
	if last < 0 { // It may say that a planned stay never began.
		last = slices.IndexFunc(h, func(s stay) bool { return s.joined == until && s.doubt == leftUnseen })
	}
	if last < 0 || h[last].doubt == joinedUnseen && cameBack {
		return h
	}
	if h[last].doubt == joinedUnseen && h.adjoins(last+1) {
		last++
	}
	if h.adjoins(last+1) && h[last+1].doubt == leftUnseen {
		last++
	}
	return h.without(until, h[last].left)
}

// beginAt removes what the stay that goes on at a member_since has before that, with any doubt about its beginning.
func (h history) beginAt(since Moment) history {
	first := h.around(since)
	if first < 0 || h[first].doubt == leftUnseen || h[first].doubt == certain && h[first].left == since {
		return h
	}
	if h.adjoins(first) && h[first-1].doubt == joinedUnseen {
		first--
	}
	return h.without(h[first].joined, since)
}

func (h history) without(from, to Moment) (rest history) {
	if !from.before(to) {
		return h
	}
	for _, s := range h {
		if s.joined.before(from) {
			rest = append(rest, stay{s.joined, earlierOf(s.left, from), s.doubt})
		}
		if to.before(s.left) {
			rest = append(rest, stay{laterOf(s.joined, to), s.left, s.doubt})
		}
	}
	return rest
}

// with puts a stay in the place of whatever it overlaps.
func (h history) with(s stay) history {
	if !s.joined.before(s.left) {
		return h
	}
	h = append(h.without(s.joined, s.left), s)
	slices.SortFunc(h, func(a, b stay) int { return a.joined.compare(b.joined) })
	return h
}

// gainOver returns what this history has and another lacks.
func (h history) gainOver(other history) history {
	for _, s := range other {
		h = h.without(s.joined, s.left)
	}
	return h
}

// end returns that of the last stay, or zero.
func (h history) end() Moment {
	s, _ := h.lastBy(forever)
	return s.left
}
