package index_test

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel/chain"
	"kestrel/internal/access"
	"kestrel/internal/index"
	"kestrel/internal/lab/memnet"
)

// withLongMembers is withAcme with a file that dates each line long ago.
func (f *fixture) withLongMembers(members ...int) func(*index.Config) {
	folder, text := f.t.TempDir(), []byte("address,member_since\n")
	for _, member := range members {
		text = fmt.Appendf(text, "%v,1999-01-01T00:00:00Z\n", f.Address(member))
	}
	must(0, os.WriteFile(filepath.Join(folder, "acme.csv"), text, 0o600))
	return func(c *index.Config) { f.withAcme(members...)(c); c.Groups = must(access.OpenGroups(folder)) }
}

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

func TestAnIndexWaitsForTheDateOfAnEditThatItDidNotSee(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f, folder := newFixture(t, "sqlite", memnet.New()), t.TempDir()
		write := func(lines string, values ...any) {
			must(0, os.WriteFile(filepath.Join(folder, "acme.csv"), fmt.Appendf(nil, "address,member_since,member_until\n"+lines, values...), 0o600))
		}
		withAcme := func(c *index.Config) { f.withAcme(1)(c); c.Groups = must(access.OpenGroups(folder)) }
		leaver, newcomer := f.Address(1), f.Address(2)
		write("%v,,\n", leaver)
		f.node.Finalize()
		s := f.start(withAcme).catchUp()
		acme := s.addAcmesEndpoint(chain.Final)
		must(0, s.stop())
		sell := func(amount chain.Amount) {
			time.Sleep(10 * time.Second)
			f.Slot = chain.SlotAt(time.Now())
			f.node.Finalize(f.Purchase(0, 1, amount), f.Purchase(0, 2, amount))
			time.Sleep(10 * time.Second)
		}
		sell(1)
		write("%v,,\n", newcomer)
		edited := time.Now().Format(time.RFC3339)
		sell(2)
		for range 2 { // A restart does not make it guess.
			s = f.start(withAcme)
			time.Sleep(10 * time.Second)
			problem := must(s.client(token).Status(insisting(t.Context()))).Problem
			if !strings.Contains(problem, leaver.String()+" with a member_until") || !strings.Contains(problem, newcomer.String()+" a member_since") || len(acme.all()) > 0 {
				t.Fatalf("it has sent %d messages, and its problem is %q", len(acme.all()), problem)
			}
			must(0, s.stop())
		}
		s = f.start(withAcme)
		time.Sleep(10 * time.Second)
		write("%v,,%s\n%v,%[2]s,\n", leaver, edited, newcomer)
		heard := map[chain.Amount]chain.Address{}
		for _, m := range s.heardInOrder(acme, 2) {
			heard[m.Payment.Amount] = m.Account
		}
		if s.drain(acme); len(acme.all()) != 2 || !maps.Equal(heard, map[chain.Amount]chain.Address{1: leaver, 2: newcomer}) {
			t.Errorf("it hears of %v in %d messages", heard, len(acme.all()))
		}
	})
}

func TestAMemberThatLeftJustBeforeAStopIsBackOnlyFromItsDate(t *testing.T) {
	// In each round the leaver is paid its number. It leaves after the first, and the index stops before or after the second.
	for name, c := range map[string]struct {
		lines, want string
		stopsAfter  int
	}{
		"at once":               {"%[1]v,%[3]s,", "[1 4 5]", 1},
		"after a block":         {"%[1]v,%[3]s,", "[1 4 5]", 2},
		"for a while":           {"%[1]v,%[3]s,%[4]s", "[1 4]", 1},
		"for a while, later":    {"%[1]v,%[3]s,%[4]s", "[1 4]", 2},
		"only hidden":           {"%[1]v,%[2]s,", "[1 2 3 4 5]", 1},
		"only hidden, and paid": {"%[1]v,%[2]s,", "[1 2 3 4 5]", 2},
	} {
		t.Run(name, func(t *testing.T) {
			memnet.Test(t, func(t *testing.T) {
				f, folder := newFixture(t, "sqlite", memnet.New()), t.TempDir()
				write := func(line string) {
					must(0, os.WriteFile(filepath.Join(folder, "acme.csv"), fmt.Appendf(nil, "address,member_since,member_until\n%v,,\n%s\n", f.Address(2), line), 0o600))
				}
				withAcme := func(c *index.Config) { f.withAcme(1)(c); c.Groups = must(access.OpenGroups(folder)) }
				dates := []any{f.Address(1), time.Now().Format(time.RFC3339)}
				write(fmt.Sprintf("%v,%s,", dates...))
				f.Slot = chain.SlotAt(time.Now())
				f.node.Finalize()
				s := f.start(withAcme).catchUp()
				acme := s.addAcmesEndpoint(chain.Final)
				for round := 1; round <= 5; round++ {
					time.Sleep(5 * time.Second)
					f.Slot = chain.SlotAt(time.Now())
					f.node.Finalize(f.Purchase(0, 1, chain.Amount(round)))
					if time.Sleep(5 * time.Second); round == 1 {
						write("")
						time.Sleep(5 * time.Second)
					} else if round == 3 || round == 4 {
						dates = append(dates, time.Now().Format(time.RFC3339))
					}
					if round == c.stopsAfter {
						must(0, s.catchUp().stop())
					}
				}
				write(fmt.Sprintf(c.lines, dates...))
				s = f.start(withAcme).catchUp()
				time.Sleep(2 * time.Minute)
				s.drain(acme)
				var got []uint64
				for _, m := range acme.messages() {
					got = append(got, uint64(m.Payment.Amount))
				}
				if slices.Sort(got); fmt.Sprint(got) != c.want {
					t.Errorf("it hears of the rounds %v, not %s", got, c.want)
				}
			})
		})
	}
}
