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
		return parseGroup("acme", fmt.Appendf(nil, "address,Member_Since,member_until\n%v,%s\n", account, times), time.Now())
	}
	for times, isMember := range map[string]bool{",": true, "2020-01-01 09:00:00+01:00,": true, ",2020-01-01T09:00:00Z": false, ",2999-01-01T00:00:00Z": true, "2999-01-01T00:00:00Z,": false} {
		if group, err := parse(times); err != nil || group.Has(account) != isMember {
			t.Errorf("%s gives %v, %v", times, group, err)
		}
	}
	for times, want := range map[string]string{
		"01/02/2020,": "with its zone", ",2020-01-01T09:00:00": "with its zone", "2020-01-02T00:00:00Z,2020-01-01T00:00:00Z": "before",
	} {
		if _, err := parse(times); err == nil || !strings.Contains(err.Error(), "line 2") || !strings.Contains(err.Error(), want) {
			t.Errorf("%s gives %v", times, err)
		}
	}
}

func TestAMoveThatIsDatedAheadCountsFromItsVeryTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		folder, account, date := t.TempDir(), chain.Address{1}, time.Now().Add(time.Hour).Format(time.RFC3339)
		writeFile(t, filepath.Join(folder, "new.csv"), fmt.Sprintf("address,member_since\n%v,%s\n", account, date))
		writeFile(t, filepath.Join(folder, "old.csv"), fmt.Sprintf("address,member_until\n%v,%s\n", account, date))
		groups, err := OpenGroups(folder)
		if err != nil {
			t.Fatal(err)
		}
		writeFile(t, filepath.Join(folder, "old.csv"), "address\n0x12\n")
		time.Sleep(time.Hour - 2*time.Millisecond)
		for _, moved := range []bool{false, true} {
			time.Sleep(time.Millisecond)
			if groups.latestOf("new"); groups.Find("new").Has(account) != moved || groups.Find("old").Has(account) == moved {
				t.Errorf("at %v the groups are %v and %v", time.Now(), groups.Find("old"), groups.Find("new"))
			}
		}
	})
}
