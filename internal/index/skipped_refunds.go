package index

import (
	"context"
	"sync"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/index/database"
	"kestrel/internal/index/httpapi"
)

const (
	// recallPatience is how long a question waits for the refunds that it has made the index fetch.
	recallPatience = 2 * time.Second
	// recallPause follows a failure to fetch an account's, and recalledFor a success. A restore may lose them.
	recallPause, recalledFor = time.Minute, 24 * time.Hour
)

// A refundRecall fetches the refunds that an account made before the index began, once the ledger shows that a tally needs them.
// A node reads the whole skipped history for that, so it takes one account at a time. It is safe for concurrent use.
type refundRecall struct {
	// wanted takes an account only while no other is being fetched.
	wanted chan wantedRefunds

	mu sync.Mutex
	// next has the time before which each account is not fetched again.
	next map[chain.Address]time.Time
}

func newRefundRecall() *refundRecall {
	return &refundRecall{wanted: make(chan wantedRefunds), next: map[chain.Address]time.Time{}}
}

func (r *refundRecall) isDue(account chain.Address) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return !time.Now().Before(r.next[account])
}

func (r *refundRecall) putOff(account chain.Address, pause time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.next[account] = time.Now().Add(pause)
}

type wantedRefunds struct {
	account chain.Address
	done    chan struct{}
}

// RecallRefunds implements httpapi.Follower.
func (f *follower) RecallRefunds(ctx context.Context, tally httpapi.DoubtfulTally) {
	nodes := f.nodes.Load()
	if nodes == nil || !f.recall.isDue(tally.Account) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, recallPatience)
	defer cancel()
	if f.AwaitRation(ctx) != nil || !ledgerMayRefuse(ctx, nodes, tally) {
		return
	}
	wanted := wantedRefunds{tally.Account, make(chan struct{})}
	select {
	case f.recall.wanted <- wanted:
	default:
		return
	}
	select {
	case <-wanted.done:
	case <-ctx.Done():
	}
}

// ledgerMayRefuse reports whether the tally's tree has another root there, or it would begin a book of an account that has refunded before.
func ledgerMayRefuse(ctx context.Context, nodes *client.Client, tally httpapi.DoubtfulTally) bool {
	rootKey, booksKey := tally.Book.RootKey(tally.Account, tally.Payment), chain.RefundBooksTable.Key(tally.Account[:])
	records, err := nodes.Records(ctx, chain.Provisional, rootKey, booksKey)
	if err != nil {
		return false
	}
	var root chain.Hash
	record, hasRoot := records.Find(rootKey)
	copy(root[:], record.Value)
	_, hasRefunded := records.Find(booksKey)
	ours, _, _ := tally.Path.Roots(tally.Payment, chain.Tally{})
	return root != ours || !hasRoot && hasRefunded && tally.Book != chain.FirstRefundBook
}

// recallRefunds serves RecallRefunds until the context ends.
func (f *follower) recallRefunds(ctx context.Context, nodes *client.Client) {
	for {
		select {
		case wanted := <-f.recall.wanted:
			pause := recalledFor
			if err := fetchSkippedRefunds(ctx, nodes, f.db, f.Health().Progress, wanted.account); err != nil && ctx.Err() == nil {
				f.config.Log.Warn("cannot fetch an account's refunds from before the index began", "account", wanted.account, "error", describe(err))
				pause = recallPause
			}
			f.recall.putOff(wanted.account, pause)
			close(wanted.done)
		case <-ctx.Done():
			return
		}
	}
}

func fetchSkippedRefunds(ctx context.Context, nodes *client.Client, db *database.DB, p database.Progress, account chain.Address) error {
	var refunds []api.Receipt
	for event, err := range nodes.Follow(ctx, api.SubscribeParams{FromSeq: 1, Accounts: []chain.Address{account}, Quiet: true, Signed: true}) {
		if err != nil {
			return err
		}
		for i := range event.Receipts {
			if r := &event.Receipts[i]; r.Payer == account && r.Details.OfRefund() && r.Time < p.Began && event.Type == api.EventPartial {
				refunds = append(refunds, *r)
			}
		}
		if event.Position.Seq >= p.OwnSeq(p.Final) || event.Type == api.EventPartial && api.TimeOf(event.Slot) >= p.Began {
			return db.AddSkippedRefunds(ctx, &p.Numbering, refunds)
		}
	}
	return client.ErrClosed
}
