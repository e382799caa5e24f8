package database

import (
	"slices"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/access"
)

// A doubt marks a stay in which the file was edited unseen, and without a date. Nobody can tell which of the account's payments in it were the group's.
// It names the column that would tell.
type doubt string

const (
	certain      doubt = ""
	joinedUnseen doubt = "member_since"
	leftUnseen   doubt = "member_until"
)

func justBefore(t time.Time) Moment { return MomentAt(api.Timestamp(max(t.UnixMilli()-1, 0))) }

// applyDates takes in the stays that the file dates, where the list knows no better. The group may be nil.
func (l *memberList) applyDates(group *access.Group) {
	if group == nil {
		return
	}
	for _, line := range group.Stays {
		since, until := justBefore(line.Since), justBefore(line.Until)
		s, known, over := l.latest(line.Account)
		switch open := known && !over; {
		case line.Until.IsZero() && over && since.Time < s.left.Time: // It was only hidden.
			l.begin(line.Account, s.joined)
		case line.Until.IsZero():
			if !open {
				l.begin(line.Account, since)
			}
		case open && s.joined.Time < until.Time:
			l.end(line.Account, stay{joined: s.joined, left: until})
		case !slices.ContainsFunc(l.ended[line.Account], func(s stay) bool { return s.joined.Time <= until.Time && since.Time < s.left.Time }) && since.Time < until.Time:
			if l.end(line.Account, stay{joined: since, left: until}); !open && group.Has(line.Account) {
				l.joined[line.Account] = since // Its present stay comes after this one.
			}
		}
	}
}

// doubtUndated deals with all in which the list still differs from a sound file. Each such edit was made between the moment when the database left off and the present.
// A removal may go back to whole, the last moment at which the list is known to have had none.
func (l *memberList) doubtUndated(group *access.Group, leftOff, whole Moment) {
	for account := range l.joined {
		if account != anybody && !group.Has(account) && l.isMember(account) {
			l.doubtLeaving(account, whole, upTo(time.Now(), leftOff))
		}
	}
	for _, account := range group.Members {
		if !l.isMember(account) {
			l.doubtJoining(account, leftOff, upTo(time.Now(), leftOff))
		}
	}
}

// upTo returns the end of a doubt about an edit that was noticed at some time.
func upTo(noticed time.Time, leftOff Moment) Moment {
	return MomentAt(max(api.Timestamp(noticed.UnixMilli()), leftOff.Time+1))
}

func laterOf(a, b Moment) Moment {
	if a.Time > b.Time {
		return a
	}
	return b
}

func (l *memberList) doubtLeaving(account chain.Address, from, to Moment) {
	joined := l.joined[account]
	l.end(account, stay{joined: joined, left: laterOf(joined, from)})
	l.end(account, stay{laterOf(joined, from), to, leftUnseen})
}

func (l *memberList) doubtJoining(account chain.Address, from, to Moment) {
	s, _, _ := l.latest(account)
	l.end(account, stay{laterOf(s.left, from), to, joinedUnseen})
	l.begin(account, to)
}

// settleDoubts replaces each doubtful stay whose edit the file now dates by the parts in which the account was a member. The group may be nil.
func (l *memberList) settleDoubts(group *access.Group) {
	lines := map[chain.Address][]access.Stay{}
	for i := 0; group != nil && i < len(group.Stays); i++ {
		if line := group.Stays[i]; len(l.ended[line.Account]) > 0 {
			lines[line.Account] = append(lines[line.Account], line)
		}
	}
	for account, dated := range lines {
		for _, s := range slices.Clone(l.ended[account]) {
			if s.doubt != certain && slices.ContainsFunc(dated, func(line access.Stay) bool { return l.settles(line, s) }) {
				l.settle(account, s, dated)
			}
		}
	}
}

// settles reports whether a line dates the edit that a stay is in doubt about, and not some earlier one.
func (l *memberList) settles(line access.Stay, s stay) bool {
	until := justBefore(line.Until).Time
	switch {
	case s.doubt == joinedUnseen:
		return !line.Since.IsZero() && (line.Until.IsZero() || until > s.joined.Time)
	case line.Until.IsZero():
		return justBefore(line.Since).Time <= s.joined.Time
	}
	began := s.joined.Time
	for _, before := range l.ended[line.Account] {
		if before.left == s.joined {
			began = before.joined.Time
		}
	}
	return until > began
}

func (l *memberList) settle(account chain.Address, s stay, dated []access.Stay) {
	l.end(account, stay{joined: s.joined, left: s.joined})
	for _, line := range dated {
		part := stay{joined: s.joined, left: s.left}
		if since := justBefore(line.Since); since.Time > part.joined.Time {
			part.joined = since
		}
		if until := justBefore(line.Until); !line.Until.IsZero() && until.Time < part.left.Time {
			part.left = until
		}
		if part.joined.Time < part.left.Time {
			l.end(account, part)
		}
	}
}
