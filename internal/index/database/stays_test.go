package database

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/access"
	"kestrel/internal/lab/knownissue"
)

// A groupStory is a random story of one group and its index. Each round has a sale of every account, and then perhaps an edit and a fault.
// Its model is plain: a sale is the group's if the operator meant its account to be a member.
type groupStory struct {
	t      *testing.T
	random *rand.Rand
	folder string
	log    []string

	// lines are the file's, and spans the truth, for each account.
	lines, spans [storyAccounts][]access.Stay
	faulty       bool
	blocks       []api.Event

	db     *DB
	groups *access.Groups
	writer *Writer
	paused bool
	backup []byte
	// heard has the sales of which a message has ever been made, and blind the accounts with an undated edit that the index cannot have seen or kept.
	heard map[storySale]bool
	blind [storyAccounts]bool
	// read has the accounts whose lines the index has read since they were edited.
	read [storyAccounts]bool
	// undated has the accounts with an undated edit since the backup.
	undated [storyAccounts]bool
}

type storySale struct{ account, seq int }

// storyRound is longer than access.WritingTime, so that no absence counts as a half-written file.
const storyAccounts, storyRound = 4, 80 * time.Second

func storyAccount(i int) chain.Address { return chain.Address{byte(1 + i)} }

func (s *groupStory) note(format string, args ...any) {
	s.log = append(s.log, fmt.Sprintf("after sale %d: ", len(s.blocks))+fmt.Sprintf(format, args...))
}

func (s *groupStory) write() {
	date := func(t time.Time) string {
		return strings.TrimPrefix(t.Format(time.RFC3339), time.Time{}.Format(time.RFC3339))
	}
	text := "address,member_since,member_until\n"
	for account, lines := range s.lines {
		for _, l := range lines {
			text += fmt.Sprintf("%v,%s,%s\n", storyAccount(account), date(l.Since), date(l.Until))
		}
	}
	if s.faulty {
		text += "0x12,,\n"
	}
	check(s.t, os.WriteFile(filepath.Join(s.folder, "acme.csv"), []byte(text), 0o600))
}

func (s *groupStory) present() Moment {
	return Moment{uint64(len(s.blocks)), api.Timestamp(time.Now().UnixMilli())}
}

func (s *groupStory) path() string { return filepath.Join(s.folder, "index.db") }

func (s *groupStory) open() {
	var err error
	s.db, err = Open(Config{Source: s.path(), Groups: s.groups})
	check(s.t, err)
	check(s.t, s.db.Migrate(s.t.Context()))
}

func (s *groupStory) start() {
	s.groups, _ = access.OpenGroups(s.folder)
	s.open()
	s.db.NoteFirstAnswer(s.present())
}

func (s *groupStory) stop() {
	check(s.t, s.db.Close())
	s.db, s.writer, s.paused = nil, nil, false
}

func (s *groupStory) isWatching() bool { return s.db != nil && !s.paused }

// pass lets time go by. An index that is watching looks at the file, and stores the chain unless it is to fall behind.
func (s *groupStory) pass(d time.Duration, stores bool) {
	for _, step := range []time.Duration{0, d - time.Second, time.Second} {
		if time.Sleep(step); s.isWatching() {
			s.db.NotePresent(s.present())
		}
	}
	if s.isWatching() {
		s.store(stores)
		for account := range s.read {
			s.read[account] = s.read[account] || !s.faulty
		}
	}
}

func (s *groupStory) store(blocks bool) {
	var err error
	if s.writer == nil {
		s.writer, err = s.db.NewWriter(s.t.Context(), chain.Hash{1}, Scope{})
		check(s.t, err)
	}
	var events []api.Event
	for _, block := range s.blocks[s.writer.progress.Head.Seq:] {
		if blocks {
			events = append(events, block, api.Event{Type: api.EventFinal, Position: block.Position})
		}
	}
	for more := true; more; more, events = s.writer.outbox.owing, nil {
		_, err = s.writer.Apply(s.t.Context(), events)
		check(s.t, err)
	}
	for _, sale := range s.sales("messages") {
		s.heard[sale] = true
	}
}

func (s *groupStory) sales(table string) []storySale {
	rows, err := s.db.reads.Query("SELECT member, seq FROM " + table + " WHERE type = '" + api.WebhookReceived + "' ORDER BY seq, member")
	check(s.t, err)
	defer rows.Close()
	var sales []storySale
	for rows.Next() {
		var member []byte
		var seq int
		check(s.t, rows.Scan(&member, &seq))
		sales = append(sales, storySale{int(member[0]) - 1, seq})
	}
	check(s.t, rows.Err())
	return sales
}

func (s *groupStory) sell() {
	seq, slot := uint64(len(s.blocks)+1), chain.SlotAt(time.Now())
	block := api.Event{Type: api.EventPartial, Position: chain.Position{Seq: seq, Block: seq}, Header: &chain.Header{Slot: slot}}
	for i := range storyAccounts {
		p := chain.Purchase{Payer: chain.Address{99}, Payee: storyAccount(i), Amount: chain.Amount(seq)}
		block.Receipts = append(block.Receipts, api.Receipt{Receipt: chain.Receipt{ID: p.ID(chain.Hash{1}), Purchase: p, Outcome: chain.Paid}, Seq: seq, Index: uint32(i), Time: api.TimeOf(slot)})
	}
	s.blocks = append(s.blocks, block)
}

// edit makes an account join or leave: undated, dated now, or dated one or two rounds ahead.
func (s *groupStory) edit(account int, dates bool) {
	lines, spans, now := &s.lines[account], &s.spans[account], time.Now()
	var last *access.Stay
	if len(*spans) > 0 {
		last = &(*spans)[len(*spans)-1]
	}
	leaves := last != nil && last.Until.IsZero()
	switch {
	case last != nil && (!last.Since.Before(now) || !last.Until.Before(now)): // A date is still ahead.
		s.reschedule(account, dates)
		return
	case s.faulty && (leaves || !dates): // The earlier members are served, and an undated newcomer counts from the fault's start.
		return
	case s.blind[account], !dates && !s.read[account]: // Such edits can undo each other without a trace.
		return
	}
	s.read[account] = false
	at, date := now, time.Time{}
	if dates {
		at = now.Add(time.Duration(max(s.random.IntN(4)-1, 0)) * storyRound)
		date = at
	} else {
		s.blind[account], s.undated[account] = !s.isWatching(), true
	}
	switch {
	case !leaves:
		*lines, *spans = append(*lines, access.Stay{Since: date}), append(*spans, access.Stay{Since: at})
	case dates:
		(*lines)[len(*lines)-1].Until, last.Until = date, at
	default:
		*lines, last.Until = (*lines)[:len(*lines)-1], at
	}
	s.note("account %d leaves: %v, dated: %v, in %v", account, leaves, dates, at.Sub(now))
	s.write()
}

// reschedule changes a date that is still ahead. Without dates, the move is made at once or called off.
func (s *groupStory) reschedule(account int, dates bool) {
	lines, span, now := &s.lines[account], &s.spans[account][len(s.spans[account])-1], time.Now()
	if s.faulty || s.blind[account] || span.Since.Equal(span.Until) || !dates && !s.read[account] {
		return
	}
	last, joins, at := &(*lines)[len(*lines)-1], span.Until.IsZero(), now.Add(time.Duration(s.random.IntN(5))*storyRound)
	if s.read[account] = false; !dates {
		s.blind[account], s.undated[account] = !s.isWatching(), true
	}
	switch {
	case dates && joins:
		last.Since, span.Since = at, at
	case dates:
		last.Until, span.Until = at, at
	case joins && s.random.IntN(2) == 0:
		last.Since, span.Since = time.Time{}, now
	case joins:
		*lines, span.Until = (*lines)[:len(*lines)-1], span.Since
	case s.random.IntN(2) == 0 && span.Since.Before(now):
		*lines, span.Until = (*lines)[:len(*lines)-1], now
	default:
		last.Until, span.Until = time.Time{}, time.Time{}
	}
	s.note("account %d is rescheduled, dated: %v, to %v", account, dates, *span)
	s.write()
}

func (s *groupStory) fault() {
	switch kind := s.random.IntN(9); {
	case s.db == nil:
		if kind < 5 {
			s.note("start")
			s.start()
		}
	case s.paused:
		s.paused = kind < 4
		s.note("paused: %v", s.paused)
	case kind == 0:
		s.note("stop")
		s.stop()
	case kind == 1:
		s.note("pause")
		s.paused = true
	case kind == 2 || s.faulty:
		s.faulty = !s.faulty
		s.note("faulty: %v", s.faulty)
		s.write()
	case kind == 3:
		s.backUp()
	case kind == 4 && s.backup != nil && !slices.Contains(s.undated[:], true):
		s.restore()
		s.edit(s.random.IntN(storyAccounts), true)
	}
}

func (s *groupStory) backUp() {
	s.note("backup")
	s.store(true)
	s.swapDatabase(func() {
		var err error
		s.backup, err = os.ReadFile(s.path())
		check(s.t, err)
	})
	s.undated = s.blind
}

func (s *groupStory) restore() {
	s.note("restore")
	s.swapDatabase(func() { check(s.t, os.WriteFile(s.path(), s.backup, 0o600)) })
}

// swapDatabase lets the process run on while something happens to its database.
func (s *groupStory) swapDatabase(happen func()) {
	old := &s.db.edits
	s.stop()
	happen()
	s.open()
	l := &s.db.edits
	l.seen, l.stood, l.stoodAt, l.groups = old.seen, old.stood, old.stoodAt, old.groups
}

func (s *groupStory) isMeant(sale storySale) bool {
	at := s.blocks[sale.seq-1].Receipts[0].Time.Time()
	return slices.ContainsFunc(s.spans[sale.account], func(span access.Stay) bool {
		return span.Since.Before(at) && (span.Until.IsZero() || at.Before(span.Until))
	})
}

// compare demands that the group has heard of no sale but its own, and of all those. Only an account with an unseen, undated edit may have any that wait.
func (s *groupStory) compare() {
	withheld := s.sales("withheld")
	for account := range storyAccounts {
		for seq := 2; seq <= len(s.blocks); seq++ {
			sale := storySale{account, seq}
			waits := slices.Contains(withheld, sale)
			if s.heard[sale] != s.isMeant(sale) && (s.heard[sale] || !waits) || waits && !s.blind[account] {
				s.t.Fatalf("%+v is the group's: %v, heard: %v, withheld: %v\n%s\n%v", sale, s.isMeant(sale), s.heard[sale], waits, strings.Join(s.log, "\n"), s.lines[account])
			}
		}
	}
}

// tellStory begins one in which the first account has always been a member, and the group has an endpoint after the first sale.
func tellStory(t *testing.T, seed uint64, rest func(*groupStory)) {
	synctest.Test(t, func(t *testing.T) {
		s := &groupStory{t: t, random: rand.New(rand.NewPCG(seed, 0)), folder: t.TempDir(), heard: map[storySale]bool{}}
		s.lines[0], s.spans[0] = []access.Stay{{}}, []access.Stay{{}}
		s.write()
		s.start()
		defer s.stop()
		s.sell()
		s.pass(storyRound, true)
		endpoint := Endpoint{WebhookEndpoint: api.WebhookEndpoint{ID: "ep", Group: "acme", Level: chain.Final}, Added: s.present()}
		check(t, s.db.AddEndpoint(t.Context(), endpoint, func(Endpoint) bool { return false }))
		s.pass(storyRound, true)
		rest(s)
	})
}

// run leaves so many edits in four undated.
func (s *groupStory) run(undatedOdds int) {
	previous := 0
	for range 16 {
		s.pass(storyRound/4, false)
		s.sell()
		s.pass(storyRound/4, s.random.IntN(3) > 0)
		account := s.random.IntN(storyAccounts)
		if s.random.IntN(3) == 0 { // Its date may still be ahead.
			account = previous
		}
		s.edit(account, s.random.IntN(4) >= undatedOdds)
		previous = account
		s.pass(storyRound/4, false)
		s.fault()
		s.pass(storyRound/4, false)
	}
	if s.faulty, s.paused = false, false; s.db == nil {
		s.start()
	}
	s.write()
	s.pass(storyRound, true)
	s.compare()

	s.note("every line gets its dates")
	s.lines, s.blind = s.spans, [storyAccounts]bool{}
	s.write()
	s.pass(storyRound, true)
	s.compare()
}

func TestAGroupHearsOfItsMembersSalesAndNoOthersWhateverBefallsItsFileAndIndex(t *testing.T) {
	for seed := range uint64(45) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			tellStory(t, seed, func(s *groupStory) { s.run(int(seed % 3)) })
		})
	}
}

func (s *groupStory) sellAndWait() {
	s.pass(storyRound/2, true)
	s.sell()
	s.pass(storyRound/2, true)
}

func TestADateThatComesLateBringsTheSalesSince(t *testing.T) {
	tellStory(t, 0, func(s *groupStory) {
		s.sellAndWait()
		s.spans[1] = []access.Stay{{Since: time.Now()}}
		s.spans[2] = []access.Stay{{Since: time.Now(), Until: time.Now().Add(storyRound)}}
		s.sellAndWait()
		s.sellAndWait()
		s.lines = s.spans
		s.write()
		s.sellAndWait()
		s.compare()
		if got := len(s.sales("messages")); got != len(s.heard) {
			s.t.Errorf("%d messages tell of %d sales", got, len(s.heard))
		}
	})
}

// A backlog reads everybody's payments, and the ends of the group's holds and requests wait for it.
func TestALateDateMakesTheIndexReadOnlyWhatItAdds(t *testing.T) {
	tellStory(t, 0, func(s *groupStory) {
		joined := time.Now()
		s.sellAndWait()
		s.lines[1] = []access.Stay{{}}
		s.write()
		for range 3 {
			s.sellAndWait()
		}
		s.lines[1][0].Since = joined
		s.write()
		_, err := s.db.writes.Exec("DELETE FROM messages WHERE seq > 2")
		check(s.t, err)
		s.store(true)
		if got := s.sales("messages"); !slices.Equal(got, []storySale{{0, 2}, {1, 2}}) {
			s.t.Errorf("there are messages about %v", got)
		}
	})
}

func TestAMemberThatIsPutBackJustAfterALongStopIsInDoubtForIt(t *testing.T) {
	tellStory(t, 0, func(s *groupStory) {
		s.sellAndWait()
		s.stop()
		s.edit(0, false)
		s.sellAndWait()
		s.start()
		s.pass(10*time.Second, true)
		s.blind[0] = false
		s.edit(0, false)
		s.sellAndWait()
		s.blind[0] = true
		s.compare()
	})
}

func TestADatedAbsenceCountsBesideAnEditDuringARestore(t *testing.T) {
	tellStory(t, 0, func(s *groupStory) {
		s.backUp()
		left := time.Now()
		s.lines[0] = []access.Stay{{Until: left}}
		s.write()
		s.sellAndWait()
		s.lines[0] = append(s.lines[0], access.Stay{Since: time.Now()})
		s.write()
		s.sellAndWait()
		s.restore()
		s.lines[0][1].Until = time.Now()
		s.write()
		s.sellAndWait()
		s.spans = s.lines
		s.compare()
	})
}

// Accounts 0 and 1 are due to leave and to join. That is changed while the index is stopped, and it starts after the first date.
func TestADateThatIsChangedUnseenBeforeItComes(t *testing.T) {
	for name, c := range map[string]struct {
		// change returns the new lines and the truth.
		change func(now, due time.Time) (lines, spans [2][]access.Stay)
		// waits has the accounts whose sales may wait for a date.
		waits [storyAccounts]bool
	}{
		"postponed": {change: func(_, due time.Time) (lines, spans [2][]access.Stay) {
			lines = [2][]access.Stay{{{Until: due.Add(time.Hour)}}, {{Since: due.Add(time.Hour)}}}
			return lines, lines
		}},
		"postponed a little": {change: func(_, due time.Time) (lines, spans [2][]access.Stay) {
			lines = [2][]access.Stay{{{Until: due.Add(storyRound)}}, {{Since: due.Add(storyRound)}}}
			return lines, lines
		}},
		"called off": {waits: [storyAccounts]bool{1: true}, change: func(_, due time.Time) (lines, spans [2][]access.Stay) {
			return [2][]access.Stay{{{}}, nil}, [2][]access.Stay{{{}}, {{Since: due, Until: due}}}
		}},
		"made at once": {waits: [storyAccounts]bool{true, true}, change: func(now, _ time.Time) (lines, spans [2][]access.Stay) {
			return [2][]access.Stay{nil, {{}}}, [2][]access.Stay{{{Until: now}}, {{Since: now}}}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			tellStory(t, 0, func(s *groupStory) {
				due := time.Now().Add(2 * storyRound)
				s.lines[0], s.lines[1] = []access.Stay{{Until: due}}, []access.Stay{{Since: due}}
				s.write()
				s.sellAndWait()
				s.stop()
				lines, spans := c.change(time.Now(), due)
				copy(s.lines[:], lines[:])
				copy(s.spans[:], spans[:])
				s.blind = c.waits
				s.write()
				for range 3 {
					s.sellAndWait()
				}
				s.start()
				s.sellAndWait()
				s.compare()
				s.lines, s.blind = s.spans, [storyAccounts]bool{}
				s.write()
				s.sellAndWait()
				s.compare()
			})
		})
	}
}

func TestKnownIssueAMemberThatLeavesAndIsPutBackWithinOneStopHasStayed(t *testing.T) {
	for name, leave := range map[string]func() []access.Stay{
		"by deleting its line": func() []access.Stay { return nil },
		"by a date":            func() []access.Stay { return []access.Stay{{Until: time.Now().Add(storyRound / 4)}} },
	} {
		t.Run(name, func(t *testing.T) {
			tellStory(t, 0, func(s *groupStory) {
				s.stop()
				s.lines[0] = leave()
				s.write()
				s.sellAndWait()
				whileAway := storySale{0, len(s.blocks)}
				s.lines[0] = []access.Stay{{}}
				s.write()
				s.start()
				s.sellAndWait()
				knownissue.Expect(s.t, "the group hears of a sale from the absence", s.heard[whileAway])
			})
		})
	}
}
