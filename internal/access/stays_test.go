package access

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"kestrel/chain"
)

func TestALineWithAnEndIsNoMemberAndADoubtfulTimeIsRefused(t *testing.T) {
	account := chain.Address{1}
	parse := func(times string) (*Group, error) {
		return parseGroup("acme", fmt.Appendf(nil, "address,Member_Since,member_until\n%v,%s\n", account, times))
	}
	for times, isMember := range map[string]bool{",": true, "2020-01-01 09:00:00+01:00,": true, ",2020-01-01T09:00:00Z": false} {
		if group, err := parse(times); err != nil || group.Has(account) != isMember {
			t.Errorf("%s gives %v, %v", times, group, err)
		}
	}
	for times, want := range map[string]string{
		"01/02/2020,": "with its zone", ",2020-01-01T09:00:00": "with its zone", ",2999-01-01T00:00:00Z": "future", "2020-01-02T00:00:00Z,2020-01-01T00:00:00Z": "before",
	} {
		if _, err := parse(times); err == nil || !strings.Contains(err.Error(), "line 2") || !strings.Contains(err.Error(), want) {
			t.Errorf("%s gives %v", times, err)
		}
	}
}

func TestAnEditThatIsDatedAheadCountsOnceItsTimeHasCome(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		folder, account := t.TempDir(), chain.Address{1}
		writeFile(t, filepath.Join(folder, "acme.csv"), fmt.Sprintf("address,member_since\n%v,%s\n", account, time.Now().Add(time.Hour).Format(time.RFC3339)))
		groups, _ := OpenGroups(folder)
		for _, counts := range []bool{false, true} {
			time.Sleep(31 * time.Minute)
			if _, err := groups.Reload(); groups.Find("acme").Has(account) != counts || groups.Refused() == counts {
				t.Errorf("at %v the group is %v, with the error %v", time.Now(), groups.Find("acme"), err)
			}
		}
	})
}
