package database

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"kestrel/api"
	"kestrel/chain"
)

// An index of a home has all of an account's payments only while that resides there. What it lacks from other times means nothing.

// A residence covers the partial blocks from first to last, and so all times from since up to, but not including, until.
type residence struct {
	account      chain.Address
	first, last  uint64
	since, until api.Timestamp
}

func (r residence) has(seq uint64) bool { return r.first <= seq && seq <= r.last }

// residences are by account, the oldest first.
type residences map[chain.Address][]residence

// at returns the account's residence in a partial block, or a zero one.
func (all residences) at(account chain.Address, seq uint64) residence {
	if i := slices.IndexFunc(all[account], func(r residence) bool { return r.has(seq) }); i >= 0 && account != rosterMark {
		return all[account][i]
	}
	return residence{}
}

func (p *Progress) isOfHome() bool { return strings.HasPrefix(p.scope, homePrefix) }

func (v *View) residencesOf(ctx context.Context, accounts []chain.Address) (residences, error) {
	all := residences{}
	for some := range slices.Chunk(accounts, originalsPerQuery) {
		s, names := &statement{dialect: v.dialect}, make([]string, len(some))
		for i := range some {
			names[i] = s.arg(some[i][:])
		}
		found, err := collect(ctx, v.tx, func(r *residence) []any { return []any{bytesInto(r.account[:]), &r.first, &r.last, &r.since, &r.until} },
			"SELECT account, first_seq, last_seq, since_ms, until_ms FROM residences WHERE account IN ("+strings.Join(names, ", ")+") ORDER BY account, first_seq", s.args...)
		if err != nil {
			return nil, err
		}
		for _, r := range found {
			all[r.account] = append(all[r.account], r)
		}
	}
	return all, nil
}

// residencesIn returns those of all who have a part in some payments.
func (v *View) residencesIn(ctx context.Context, payments []api.IndexedPayment) (residences, error) {
	var accounts []chain.Address
	for i := range payments {
		accounts = slices.AppendSeq(accounts, accountsOf(partiesOf(&payments[i].Receipt)))
	}
	return v.residencesOf(ctx, accounts)
}

// An AbsentError says that an account was not in the index's home at the end of a period.
type AbsentError struct {
	account chain.Address
	// left is when its last residence before then ended, or zero.
	left api.Timestamp
}

func (e *AbsentError) Error() string {
	if e.left == 0 {
		return fmt.Sprintf("this index holds one home, and does not know %v as a member at that time", e.account)
	}
	return fmt.Sprintf("this index holds one home, which %v left at %s. It answers only for periods that end by then", e.account, e.left.Time().UTC().Format(time.RFC3339Nano))
}

// Present is the end of a period that goes on.
const Present api.Timestamp = unending

// Narrow makes the view that of an index which began when the last of some accounts came to its home, to stay until a time.
// It fails with an *AbsentError if one of them was not there then. Any other index's view stays as it is.
func (v *View) Narrow(ctx context.Context, until api.Timestamp, accounts ...chain.Address) error {
	if !v.isOfHome() {
		return nil
	}
	all, err := v.residencesOf(ctx, accounts)
	if err != nil {
		return err
	}
	for _, account := range accounts {
		var latest residence
		for _, r := range all[account] {
			if r.since <= until && account != rosterMark {
				latest = r
			}
		}
		if latest.first == 0 || latest.until < until {
			return &AbsentError{account, latest.until}
		}
		v.beginAt(max(v.Began, latest.since))
		v.keptSeq = max(v.keptSeq, latest.first)
	}
	return nil
}

// CheckGroups names a member of a group that the index does not hold now, if there is one.
func (db *DB) CheckGroups(ctx context.Context, scope Scope) error {
	groups := db.groups.All()
	if !scope.IsHome() || len(groups) == 0 {
		return scope.CheckGroups(groups...)
	}
	return db.view(ctx, db.reads, func(ctx context.Context, v *View) (err error) {
		for i := 0; i < len(groups) && err == nil; i++ {
			err = v.Narrow(ctx, Present, groups[i].Members...)
		}
		return err
	})
}

// NarrowToRequest is Narrow for the time in which a request can be paid.
func (v *View) NarrowToRequest(ctx context.Context, request chain.Request) error {
	return v.Narrow(ctx, api.TimeOf(request.Expiry.LastSlot()+1), request.Payee)
}

// MarkIncomplete sets RefundsIncomplete in each payment that has a part of which the index has not held either end ever since.
func (v *View) MarkIncomplete(ctx context.Context, scope Scope, payments []api.IndexedPayment) (err error) {
	var all residences
	if scope.IsHome() {
		all, err = v.residencesIn(ctx, payments)
	}
	for i := range payments {
		p := &payments[i]
		follows := func(account chain.Address) bool {
			return scope.Holds(account) && (!scope.IsHome() || all.at(account, p.Seq).last == unending)
		}
		p.RefundsIncomplete = p.Outcome == chain.Paid && p.HasLeg(func(leg chain.Posting) bool { return leg.Credits() && !follows(leg.From) && !follows(leg.To) })
	}
	return err
}

// holdsSeen returns how far the index has seen every step of each of some holds.
func (v *View) holdsSeen(ctx context.Context, holds []api.IndexedPayment) (func(*api.IndexedPayment) residence, error) {
	if !v.isOfHome() {
		return func(*api.IndexedPayment) residence { return residence{last: unending, until: unending} }, nil
	}
	all, err := v.residencesIn(ctx, holds)
	return func(hold *api.IndexedPayment) residence {
		payer, payee := all.at(hold.Payer, hold.Seq), all.at(hold.Payee, hold.Seq)
		if payer.last > payee.last {
			return payer
		}
		return payee
	}, err
}
