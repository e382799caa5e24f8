package access

import (
	"time"

	"kestrel/chain"
)

// WritingTime is how long a program may pause while it rewrites a group's file.
const WritingTime = time.Minute

// Absences are the accounts that a group has just lost, each with the time from which it counts as removed.
// Until then its line may only be missing because the file is being rewritten. An account that the group never had is no absence, however new the file is.
type Absences map[chain.Address]time.Time

// After returns the absences once a group, which may be nil, has taken the place of some members.
// A member's return shows that the file is still being written, so the others' time begins again.
func (a Absences) After(members []chain.Address, group *Group, now time.Time) Absences {
	next, returned := Absences{}, false
	for account := range a {
		returned = returned || group.Has(account)
	}
	for account, end := range a {
		if returned {
			end = now.Add(WritingTime)
		}
		if now.Before(end) && !group.Has(account) {
			next[account] = end
		}
	}
	for _, account := range members {
		if _, known := a[account]; !known && !group.Has(account) {
			next[account] = now.Add(WritingTime)
		}
	}
	return next
}
