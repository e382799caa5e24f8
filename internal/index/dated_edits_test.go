package index_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"kestrel/chain"
	"kestrel/internal/access"
	"kestrel/internal/index"
	"kestrel/internal/lab/memnet"
)

func TestADatedEditCountsFromItsDateAlthoughTheIndexWasStopped(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f, folder := newFixture(t, "sqlite", memnet.New()), t.TempDir()
		write := func(lines string) {
			must(0, os.WriteFile(filepath.Join(folder, "acme.csv"), []byte("address,member_since,member_until\n"+lines), 0o600))
		}
		withAcme := func(c *index.Config) { f.withAcme(1)(c); c.Groups = must(access.OpenGroups(folder)) }
		write(fmt.Sprintf("%v,,\n", f.Address(1)))
		f.node.Finalize()
		s := f.start(withAcme).catchUp()
		acme := s.addAcmesEndpoint(chain.Final)
		must(0, s.stop())
		// In each round the three accounts are paid its number.
		round := func(number chain.Amount) (over string) {
			time.Sleep(10 * time.Second)
			f.Slot = chain.SlotAt(time.Now())
			f.node.Finalize(f.Purchase(0, 1, number), f.Purchase(0, 2, number), f.Purchase(0, 3, number))
			time.Sleep(10 * time.Second)
			return time.Now().Format(time.RFC3339)
		}
		first, second, _ := round(1), round(2), round(3)
		write(fmt.Sprintf("%[1]v,%[5]s,\n%[1]v,,%[4]s\n%[2]v,%[4]s,\n%[3]v,%[4]s,%[5]s\n", f.Address(1), f.Address(2), f.Address(3), first, second))
		var got []string
		for _, m := range f.start(withAcme).heardInOrder(acme, 6) {
			got = append(got, fmt.Sprintf("%d:%d", slices.Index([]chain.Address{{}, f.Address(1), f.Address(2), f.Address(3)}, m.Account), uint64(m.Payment.Amount)))
		}
		if slices.Sort(got); fmt.Sprint(got) != "[1:1 1:3 2:2 2:3 3:2]" {
			t.Errorf("it hears of these accounts and rounds: %v", got)
		}
	})
}
