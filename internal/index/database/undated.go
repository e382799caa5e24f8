package database

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/access"
)

// mostUndatedNamed keeps a refusal short. The next one names the rest.
const mostUndatedNamed = 20

// refuseUndated fails if the list and its file still differ, once the edits that were seen or dated have been replayed.
// Nobody can then tell which of an account's payments were the group's, and either guess would give its endpoints wrong books.
func (l *memberList) refuseUndated(group *access.Group, seen []edit, since api.Timestamp) error {
	explained := map[chain.Address]bool{anybody: true}
	for _, s := range group.Stays {
		explained[s.Account] = true
	}
	for _, e := range seen {
		explained[e.account] = true
	}
	var cures []string
	for account := range l.joined {
		if !group.Has(account) && !l.missing[account] && !explained[account] {
			cures = append(cures, fmt.Sprintf("put back the line of %v with a member_until", account))
		}
	}
	for _, account := range group.Members {
		if _, known := l.joined[account]; !known || l.missing[account] && !explained[account] {
			cures = append(cures, fmt.Sprintf("give the line of %v a member_since", account))
		}
	}
	if len(cures) == 0 {
		return nil
	}
	slices.Sort(cures)
	return fmt.Errorf("the file of the group %q was edited unseen since about %s, so its webhooks need the time of each edit (%d in all): %s",
		l.name, since.Time().UTC().Format(time.RFC3339), len(cures), strings.Join(cures[:min(len(cures), mostUndatedNamed)], "; "))
}
