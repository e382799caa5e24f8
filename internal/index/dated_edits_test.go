package index_test

import (
	"context"
	"fmt"
	"maps"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"kestrel/chain"
	"kestrel/internal/access"
	"kestrel/internal/index"
	"kestrel/internal/lab/memnet"
)

// withLongMembers is withAcme with a file that dates each line long ago.
func (f *fixture) withLongMembers(members ...int) func(*index.Config) {
	var lines string
	for _, member := range members {
		lines += fmt.Sprintf("%v,1999-01-01T00:00:00Z\n", f.Address(member))
	}
	return f.withLines(members[0], lines)
}

// withLines is withAcme with a file of addresses and their member_since.
func (f *fixture) withLines(member int, lines string) func(*index.Config) {
	folder := f.t.TempDir()
	must(0, os.WriteFile(filepath.Join(folder, "acme.csv"), []byte("address,member_since\n"+lines), 0o600))
	return func(c *index.Config) { f.withAcme(member)(c); c.Groups = must(access.OpenGroups(folder)) }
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

// A swap is a group's edit while its index is stopped. The leaver and the newcomer each have a sale, a paid request and an
// expired hold before it, of the amount 1, and the same after it, of 2.
type swap struct {
	*fixture
	folder, at string
	acme       *receiver
}

const leaver, newcomer, stayer = 1, 2, 3

func (w *swap) write(lines string) {
	text := strings.NewReplacer("LEAVER", w.Address(leaver).String(), "NEWCOMER", w.Address(newcomer).String(), "STAYER", w.Address(stayer).String(), "AT", w.at).Replace(lines)
	must(0, os.WriteFile(filepath.Join(w.folder, "acme.csv"), []byte("address,member_since,member_until\n"+text), 0o600))
}

func (w *swap) startIndex() *service {
	s := w.start(w.withAcme(stayer), func(c *index.Config) { c.Groups, _ = access.OpenGroups(w.folder) }).catchUp()
	w.pass()
	return s
}

func (w *swap) pass(purchases ...chain.Purchase) {
	w.node.Finalize(purchases...)
	for range 4 {
		time.Sleep(2 * time.Second)
		w.Slot = chain.SlotAt(time.Now())
		w.node.Finalize()
	}
}

func newSwap(t *testing.T, first string) *swap {
	w := &swap{fixture: newFixture(t, "sqlite", memnet.New()), folder: t.TempDir()}
	w.inLatestProtocol()
	w.pass()
	w.write(first)
	s := w.startIndex()
	w.acme = s.addAcmesEndpoint(chain.Final)
	var rounds [2][]chain.Purchase
	for _, shop := range []int{leaver, newcomer} {
		s.addEndpoint(w.newReceiver(), w.Address(shop), chain.Final)
		for round := range rounds {
			bill := w.request(byte(1 + round))
			bill.Payee, bill.Amount, bill.Expiry = w.Address(shop), chain.Amount(1+round), w.Slot.Second()+50
			must(0, s.client(token).WatchRequest(insisting(t.Context()), bill))
			rounds[round] = append(rounds[round], bill.Purchase(w.Address(0)))
		}
	}
	w.pass()
	must(0, s.catchUp().stop())
	for round, purchases := range rounds {
		w.at = time.Now().Format(time.RFC3339)
		w.pass()
		for _, shop := range []int{leaver, newcomer} {
			hold := w.Purchase(0, shop, chain.Amount(1+round))
			hold.Expiry = w.Slot.Second() + 2
			purchases = append(purchases, must(hold.WithSale(chain.Sale{HoldUntil: w.Slot.Second() + 3})))
		}
		w.pass(purchases...)
	}
	return w
}

// expect checks the rounds of which the group has heard all, by account. A round from 3 on has only a sale.
func (w *swap) expect(s *service, want string) {
	w.t.Helper()
	w.pass()
	s.catchUp().drain(w.acme)
	heard := map[string][]string{}
	for _, m := range w.acme.messages() {
		payment := m.Payment
		if m.Request != nil {
			payment = m.Request.Payment
		}
		round := fmt.Sprint(slices.Index([]chain.Address{{}, w.Address(leaver), w.Address(newcomer), w.Address(stayer)}, m.Account), ":", uint64(payment.Total()))
		heard[round] = append(heard[round], m.Type)
	}
	for round, kinds := range heard {
		if slices.Sort(kinds); fmt.Sprint(kinds) != map[bool]string{true: "[payment.received]", false: "[hold.expired hold.placed payment.received request.paid]"}[round[2] >= '3'] {
			w.t.Errorf("of %s it has heard %v", round, kinds)
		}
	}
	if got := fmt.Sprint(slices.Sorted(maps.Keys(heard))); got != want {
		w.t.Errorf("it has heard of these accounts and rounds: %s, not %s", got, want)
	}
}

const datedSwap = "STAYER,,\nLEAVER,,AT\nNEWCOMER,AT,\n"

func TestAGroupHearsOfEachEndOnlyWithinADatedStay(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		w := newSwap(t, "STAYER,,\nLEAVER,,\n")
		w.write(datedSwap)
		w.expect(w.startIndex(), "[1:1 2:2]")
	})
}

func TestAnEndpointThatIsLoadedLaterGoesByTheDatesOfItsGroup(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		w := newSwap(t, "STAYER,,\nLEAVER,,\n")
		must(w.sql().Exec("CREATE TABLE backup AS SELECT * FROM endpoints; DELETE FROM endpoints"))
		w.write(datedSwap)
		s := w.startIndex()
		must(w.sql().Exec("INSERT INTO endpoints SELECT * FROM backup"))
		w.pass()
		s.drain(w.acme)
		var heard []string
		for _, m := range w.acme.messages() {
			heard = append(heard, fmt.Sprint(m.Account == w.Address(leaver), " ", uint64(m.Payment.Total()), " ", m.Type))
		}
		const want = "[false 2 hold.expired false 2 hold.placed false 2 payment.received true 1 hold.expired true 1 hold.placed true 1 payment.received]"
		if slices.Sort(heard); fmt.Sprint(heard) != want {
			t.Errorf("it has heard %v", heard)
		}
	})
}

func TestOnlyWhatAnUnseenEditLeavesInDoubtWaitsForItsDate(t *testing.T) {
	for name, c := range map[string]struct {
		first, atStart, before, after string
		restarts                      bool
	}{
		"dated while it runs":   {"STAYER,,\nLEAVER,,\n", "STAYER,,\nNEWCOMER,,\n", "[2:3 3:3]", "[1:1 2:2 2:3 3:3]", false},
		"dated during a stop":   {"STAYER,,\nLEAVER,,\n", "STAYER,,\nNEWCOMER,,\n", "[2:3 3:3]", "[1:1 2:2 2:3 3:3]", true},
		"faulty at the start":   {"STAYER,,\nLEAVER,,\n", "0x12,,\n", "[2:3 3:3]", "[1:1 2:2 2:3 3:3]", false},
		"a group without lines": {"", "NEWCOMER,,\n", "[2:3]", "[2:2 2:3]", false},
	} {
		t.Run(name, func(t *testing.T) {
			memnet.Test(t, func(t *testing.T) {
				w := newSwap(t, c.first)
				w.write(c.atStart)
				s := w.startIndex()
				if c.first != "" {
					w.write("STAYER,,\nNEWCOMER,,\n")
				}
				w.pass()
				w.pass(w.Purchase(0, leaver, 3), w.Purchase(0, newcomer, 3), w.Purchase(0, stayer, 3))
				w.expect(s, c.before)
				problem := func() string { return must(s.client(token).Status(insisting(t.Context()))).Problem }
				if got := problem(); !strings.Contains(got, w.Address(newcomer).String()+" with a member_since") ||
					strings.Contains(got, w.Address(leaver).String()+" with a member_until") != (c.first != "") {
					t.Errorf("its problem is %q", got)
				}
				if c.restarts {
					must(0, s.stop())
				}
				if w.write(map[bool]string{true: "NEWCOMER,AT,\n", false: datedSwap}[c.first == ""]); c.restarts {
					s = w.startIndex()
				}
				if w.expect(s, c.after); strings.Contains(problem(), "member_") {
					t.Errorf("its problem is still %q", problem())
				}
			})
		})
	}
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

// leave has the index see the leaver go, between its sales of 3 and 4, and then stops it.
func leave(t *testing.T) *swap {
	w := &swap{fixture: newFixture(t, "sqlite", memnet.New()), folder: t.TempDir()}
	w.pass()
	w.write("STAYER,,\nLEAVER,,\n")
	s := w.startIndex()
	w.acme = s.addAcmesEndpoint(chain.Final)
	w.pass(w.Purchase(0, leaver, 3))
	w.write("STAYER,,\n")
	w.pass()
	w.pass(w.Purchase(0, leaver, 4))
	w.expect(s, "[1:3]")
	must(0, s.stop())
	return w
}

func TestALeaverThatSchema13StillListsIsInDoubtFromItsRemoval(t *testing.T) {
	for name, atStart := range map[string]string{"a sound file": "STAYER,,\n", "faulty at the start": "0x12,,\n"} {
		memnet.Run(t, name, func(t *testing.T) {
			w := leave(t)
			must(w.sql().Exec("DELETE FROM departures; UPDATE backlogs SET listed = 0"))
			w.write(atStart)
			s := w.startIndex()
			w.write("STAYER,,\n")
			w.pass()
			w.expect(s, "[1:3]")
			if got := must(s.client(token).Status(insisting(t.Context()))).Problem; !strings.Contains(got, w.Address(leaver).String()+" with a member_until") {
				t.Errorf("its problem is %q", got)
			}
		})
	}
}

func TestAnEditBeforeAnyNodeHasAnsweredCountsAsUnseen(t *testing.T) {
	for name, c := range map[string]struct {
		edits []string
		want  string
	}{
		"undated":      {[]string{"STAYER,,\nNEWCOMER,,\n"}, "[]"},
		"dated":        {[]string{datedSwap}, "[1:1 2:2]"},
		"half written": {[]string{"STAYER,,\n", "STAYER,,\nLEAVER,,\n"}, "[1:1 1:2]"},
	} {
		memnet.Run(t, name, func(t *testing.T) {
			w := newSwap(t, "STAYER,,\nLEAVER,,\n")
			var reachable atomic.Bool
			s := w.start(w.withAcme(stayer), func(c *index.Config) {
				c.Groups = must(access.OpenGroups(w.folder))
				c.Nodes.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
					if !reachable.Load() {
						return nil, net.ErrClosed
					}
					return w.memory.DialContext(ctx, network, address)
				}
			})
			for _, lines := range c.edits {
				w.pass()
				w.write(lines)
			}
			w.pass()
			reachable.Store(true)
			w.pass()
			if w.expect(s, c.want); name == "undated" {
				w.write(datedSwap)
				w.expect(s, "[1:1 2:2]")
			}
		})
	}
}

func TestARestartDoesNotReviveALeaver(t *testing.T) {
	for name, c := range map[string]struct {
		down       time.Duration
		line, want string
	}{
		"long gone":   {2 * time.Minute, "LEAVER,,\n", "[1:3 1:5]"},
		"dated":       {0, "LEAVER,AT,\n", "[1:3 1:5]"},
		"only hidden": {0, "LEAVER,,\n", "[1:3 1:4 1:5]"},
	} {
		memnet.Run(t, name, func(t *testing.T) {
			w := leave(t)
			time.Sleep(c.down)
			w.pass()
			s := w.startIndex()
			w.at = time.Now().Format(time.RFC3339)
			w.write("STAYER,,\n" + c.line)
			w.pass()
			w.pass(w.Purchase(0, leaver, 5))
			w.expect(s, c.want)
		})
	}
}
