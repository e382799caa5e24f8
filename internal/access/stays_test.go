package access

import (
	"fmt"
	"strings"
	"testing"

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
