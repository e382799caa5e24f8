package database

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/access"
)

// Books keeps the table flows, so that a group's totals take no longer for 50,000 members than for one. It is safe for concurrent use.
//
// It reads final rows back, well behind the Writer, which therefore does no work for groups. A group's past is that of its present
// members. So when they change, the payments of those who came or went are recounted: taken back under their former labels, and added anew.
type Books struct {
	db     *DB
	scope  Scope
	cached atomic.Pointer[membership]
}

// NewBooks returns the database's books. Something must keep calling Count.
func NewBooks(db *DB, scope Scope) *Books { return &Books{db: db, scope: scope} }

// ErrCounting means that the books have yet to catch up with the payments, or with a change to a group.
var ErrCounting = errors.New("the index is still adding up the payments of a new or changed group, or waits for the seals that you asked for")

// ErrLongEdge means that a period begins or ends within a busy quarter of an hour.
var ErrLongEdge = errors.New("the index keeps sums by the quarter of an hour, and has too many payments to add up a part of this one: begin and end at :00, :15, :30 or :45")

// One step reads a segment's rows in so many batches. A query adds up to batchesOfTail batches that have yet to be counted.
const batchesPerSegment, batchesOfTail = 16, 4

func (b *Books) batch() int { return max(int(b.db.segmentRows/batchesPerSegment), 4) }

// A bookmark is the one row of the table books.
type bookmark struct {
	version int64
	// The payments before counted are in flows. Those in recount still have the labels of the former roster.
	counted         Position
	recount         Span
	present, former roster
}

func (m *bookmark) recounting() bool { return m.recount.From < m.recount.To }

func (b *Books) open(ctx context.Context, v *View) (m bookmark, members *membership, err error) {
	err = v.tx.QueryRowContext(ctx, "SELECT version, counted_to, recount_from, recount_to, roster, former_roster FROM books").
		Scan(&m.version, &m.counted, &m.recount.From, &m.recount.To, &m.present, &m.former)
	rosters := [2]roster{m.present, m.former}
	if members = b.cached.Load(); err == nil && (members == nil || members.rosters != rosters) {
		if members, err = loadMembership(ctx, v.tx, rosters); err == nil {
			b.cached.Store(members)
		}
	}
	return m, members, err
}

// A countingStep is what one transaction changes in the books.
type countingStep struct {
	*View
	bookmark
	members *membership
	scope   Scope
	batch   int
	sums    flowSums
	changes [][]any
}

// Count takes the books one step towards the groups and the final payments, and reports whether more is waiting.
func (b *Books) Count(ctx context.Context, groups []*access.Group) (more bool, err error) {
	var before bookmark
	var step countingStep
	err = b.db.View(ctx, func(ctx context.Context, v *View) (err error) {
		step = countingStep{View: v, scope: b.scope, batch: b.batch(), sums: flowSums{}}
		if before, step.members, err = b.open(ctx, v); err == nil {
			step.bookmark = before
			more, err = step.plan(ctx, groups)
		}
		return err
	})
	if err != nil || step.bookmark == before {
		return false, err
	}
	return more, b.db.update(ctx, func(tx transaction) error {
		changed, err := execCount(ctx, tx, `UPDATE books SET version = version + 1, counted_to = $1, recount_from = $2, recount_to = $3, roster = $4, former_roster = $5
			WHERE version = $6 AND (SELECT final_seq FROM progress) >= $7`,
			int64(step.counted), int64(step.recount.From), int64(step.recount.To), string(step.present), string(step.former), before.version, step.Final)
		if err == nil && changed == 0 {
			err = ErrOvertaken
		}
		if err == nil && step.present != before.present {
			err = b.db.saveMembers(ctx, tx, step.changes)
		}
		if err != nil {
			return err
		}
		return b.db.saveFlows(ctx, tx, step.sums)
	})
}

func (s *countingStep) plan(ctx context.Context, groups []*access.Group) (more bool, err error) {
	if groups, err = withIssuers(ctx, s.tx, groups); err != nil {
		return false, err
	}
	final, recounting := s.AtLevel(chain.Final), s.recounting()
	if wanted := rosterOf(groups); wanted != s.present && !recounting {
		s.present, s.former, s.changes, s.recount = wanted, s.present, s.members.changesTo(groups), Span{final.From, s.counted}
		return true, nil
	}
	if recounting {
		if s.recount.From, err = s.recountSome(ctx, s.recount.Within(final)); err != nil {
			return false, err
		}
	}
	fresh := Span{s.counted, final.To}.Within(final)
	reached, err := s.scan(ctx, fresh, func(m *movement) {
		s.sums.add(m, s.members.labelOf, 1)
		s.counted = m.position + 1
	})
	return recounting || reached < fresh.To, err
}

// scan visits a batch of payments from the start of a span, and returns how far it got.
func (s *countingStep) scan(ctx context.Context, span Span, visit func(*movement)) (reached Position, _ error) {
	count, err := eachMovement(ctx, s.tx, func(m *movement) { visit(m); reached = m.position + 1 },
		"position >= $1 AND position < $2 ORDER BY position LIMIT $3", int64(span.From), int64(span.To), s.batch)
	if count < s.batch {
		return span.To, err
	}
	return reached, err
}

// mostKeys is how many keys one query looks up.
const mostKeys = 10_000

// recountSome is like scan. It finds the changed accounts' payments by their keys, in as many segments as hold one batch of them.
// If even one segment holds more, or very many accounts have changed, it is quicker to read all payments.
func (s *countingStep) recountSome(ctx context.Context, span Span) (reached Position, _ error) {
	move := func(m *movement) {
		s.sums.add(m, s.members.formerLabelOf, -1)
		s.sums.add(m, s.members.labelOf, 1)
	}
	byKeys := true
	for account := range s.members.former {
		byKeys = byKeys && s.scope.findsAllOf(account)
	}
	later := slices.DeleteFunc(slices.Clone(s.segments), func(in segment) bool { return in.firstSeq <= span.From.seq() })
	for count := min(mostKeys/max(len(s.members.former), 1), len(later)+1); count > 0 && byKeys; count /= 2 {
		some := span
		if count <= len(later) {
			some.To = min(span.To, PositionOf(later[count-1].firstSeq, 0))
		}
		positions, err := s.positionsOfChanged(ctx, some)
		if err != nil {
			return 0, err
		} else if len(positions) < s.batch {
			query := &statement{dialect: s.dialect}
			where := oneOf(query, "position", positions)
			_, err := eachMovement(ctx, s.tx, move, where, query.args...)
			return some.To, err
		}
	}
	return s.scan(ctx, span, move)
}

// positionsOfChanged stops after a batch. It may repeat a position, and include some of other accounts.
func (s *countingStep) positionsOfChanged(ctx context.Context, span Span) (positions []int64, _ error) {
	var keys []int64
	for account := range s.members.former {
		keys = append(keys, s.segments.keys(hashOf(&account, ""), span)...)
	}
	for _, side := range []Side{Payee, Payer} {
		for _, in := range side.sources() {
			query := &statement{dialect: s.dialect}
			text := "SELECT position FROM " + in.table + " WHERE " + in.only + " AND " + oneOf(query, in.key, keys) +
				" AND position + 0 >= " + query.arg(int64(span.From)) + " AND position + 0 < " + query.arg(int64(span.To)) + " LIMIT " + query.arg(s.batch-len(positions))
			found, err := collect(ctx, s.tx, func(position *int64) []any { return []any{position} }, text, query.args...)
			if err != nil {
				return nil, err
			}
			positions = append(positions, found...)
		}
	}
	return positions, nil
}

// flows returns those of the final payments between two times. They are right as far as they concern the groups.
func (b *Books) flows(ctx context.Context, v *View, groups []*access.Group, from, to api.Timestamp) ([]Flow, error) {
	mark, members, err := b.open(ctx, v)
	if err != nil {
		return nil, err
	} else if !mark.present.has(groups) || mark.recounting() && !mark.former.has(groups) {
		return nil, ErrCounting
	}
	if v.onlySealed && to > v.FinalTime && mark.counted > v.AtLevel(chain.Sealed).To {
		return nil, ErrCounting // The stored sums of the latest quarter include payments that have no seal yet.
	}
	if to > v.FinalTime { // Nothing later has been counted.
		to = quarterAfter(v.FinalTime + 1)
	}
	first, sums := min(quarterAfter(from), to), flowSums{}
	last := max(to/quarterMS*quarterMS, first)
	for _, part := range []struct {
		from, to api.Timestamp
		after    Position
		tooLong  error
	}{{from, first, 0, ErrLongEdge}, {first, last, mark.counted, ErrCounting}, {last, to, 0, ErrLongEdge}} {
		if part.from >= part.to {
			continue
		}
		span, err := v.Between(ctx, part.from, part.to)
		if err != nil {
			return nil, err
		}
		span = span.Within(v.AtLevel(chain.Final)).Within(Span{part.after, span.To})
		if err := b.addRows(ctx, v, sums, members, span, part.tooLong); err != nil {
			return nil, err
		}
	}
	flows, err := loadFlows(ctx, v.tx, max(first, v.Since), last)
	for i, f := range flows {
		flows[i].Source, flows[i].Target = members.spellOut(f.Source), members.spellOut(f.Target)
	}
	for key, sum := range sums {
		flows = append(flows, Flow{key, sum})
	}
	return flows, err
}

// quarterAfter returns the first start of a quarter of an hour from a time on.
func quarterAfter(t api.Timestamp) api.Timestamp { return (t + quarterMS - 1) / quarterMS * quarterMS }

// addRows adds up payments that the table flows lacks, or has only together with others. It fails with tooLong if that would take seconds.
func (b *Books) addRows(ctx context.Context, v *View, sums flowSums, members *membership, span Span, tooLong error) error {
	const inSpan = "position >= $1 AND position < $2"
	beyond, err := collect(ctx, v.tx, func(one *int) []any { return []any{one} },
		"SELECT 1 FROM payments WHERE outcome = 'paid' AND "+inSpan+" LIMIT 1 OFFSET $3", int64(span.From), int64(span.To), batchesOfTail*b.batch())
	if err != nil {
		return err
	} else if len(beyond) > 0 {
		return tooLong
	}
	_, err = eachMovement(ctx, v.tx, func(m *movement) { sums.add(m, members.labelOf, 1) }, inSpan, int64(span.From), int64(span.To))
	return err
}

// AllFlows is flows for all the groups that there are, and all issuers. It may still name a group that has been removed.
func (b *Books) AllFlows(ctx context.Context, v *View, groups []*access.Group, from, to api.Timestamp) ([]Flow, error) {
	groups, err := withIssuers(ctx, v.tx, groups)
	if err != nil {
		return nil, err
	}
	flows, err := b.flows(ctx, v, groups, from, to)
	isNew := func(issuer Label) bool {
		return !slices.ContainsFunc(groups, func(g *access.Group) bool { return g.Name == string(issuer) })
	}
	for _, f := range flows {
		if f.Kind == api.EntryIssue && isNew(f.Source) || f.Kind == api.EntryRedemption && isNew(f.Target) {
			return nil, ErrCounting
		}
	}
	return flows, err
}

// DailyTotals returns the sums of what View.DailyTotals does for a group's members.
func (b *Books) DailyTotals(ctx context.Context, v *View, group *access.Group, midnights []time.Time) ([]api.DayTotals, error) {
	days := v.newCalendar(midnights)
	flows, err := b.flows(ctx, v, []*access.Group{group}, days.at(0), days.at(len(days.totals)))
	for _, f := range flows {
		isRefund := f.Kind == api.EntryRefund || f.Kind == PartRefund
		if slices.Contains(f.Target.Names(), group.Name) {
			days.add(f.quarter, Payee, isRefund, f.tally)
		}
		if f.Kind == api.EntryPart {
			f.count = 0 // Its payer has made one payment, however many parts that has.
		}
		if slices.Contains(f.Source.Names(), group.Name) {
			days.add(f.quarter, Payer, isRefund, f.tally)
		}
	}
	return days.totals, err
}

// reopenBooks makes the books start again if they have counted payments from a position on, which are being taken back.
func reopenBooks(ctx context.Context, tx transaction, from Position) error {
	var counted Position
	if err := tx.QueryRowContext(ctx, "UPDATE books SET version = version + 1 RETURNING counted_to").Scan(&counted); err != nil || counted <= from {
		return err
	}
	return execAll(ctx, tx, []any{"UPDATE books SET counted_to = 0, recount_to = 0"}, []any{"DELETE FROM flows"})
}
