package requests

import (
	"context"
	"errors"
	"slices"

	"kestrel/chain"
	"kestrel/internal/state/replica"
)

// mostDeclines bounds the declined attempts that a search reads and keeps, since anyone can make those for nothing.
const mostDeclines = 16

// A Search looks for the attempts to pay one request, and remembers how far it has got. It is not safe for concurrent use.
type Search struct {
	index   *Index
	request chain.Request
	key     key
	// declines says that declined attempts are looked for too.
	declines bool
	// first is the slot that a walk goes back to.
	first chain.Slot
	// through is the hash of a locked partial block, and found has the attempts up to it. It is zero before the first look.
	through chain.Hash
	found   attempts
	// cancelled says that the last look saw a cancellation, at any level.
	cancelled bool
	// changed is closed once the replica has changed since the last look.
	changed <-chan struct{}
}

// attempts are in the chain's order, but the latest first.
type attempts []attempt

type attempt struct {
	id   chain.ID
	seq  uint64
	paid bool
}

// A Result is what one view of the chain says about a request.
type Result struct {
	// Paid is the first purchase that paid it, or zero.
	Paid chain.ID
	// Declined are the latest purchases that were declined, in the chain's order.
	Declined []chain.ID
	// Cancelled is the locked cancellation, or zero.
	Cancelled chain.ID
	// Expired says that nobody has paid it, and that a final block is past its expiry.
	Expired bool
	AsOf    chain.Position
}

// Search begins a search for the payment, and if asked for the declined attempts.
func (x *Index) Search(request chain.Request, declines bool) *Search {
	s := &Search{index: x, request: request, key: keyOf(x.seed, &request), declines: declines, first: request.FirstSlot()}
	if now := x.blocks.Tips().Shown.Slot; request.IsLasting() {
		s.first = now - min(now, declinesRecalled)
	}
	return s
}

// IsOld reports whether the request's lifetime began before the tables that the index keeps, so that the disk has to be read.
func (s *Search) IsOld() bool {
	return s.first+chain.Slot(keptTables/chain.PartialsPerBlock) < s.index.blocks.Tips().Shown.Slot
}

// Look brings the search up to the chain's head. If it finds no payment, and the history
// lacks some of the request's lifetime, it fails with replica.ErrPruned.
func (s *Search) Look(ctx context.Context) (Result, error) {
	for {
		s.changed = s.index.blocks.Changed()
		tips := s.index.blocks.Tips()
		found, err := s.walk(ctx, &tips)
		if s.request.IsLasting() && (err == nil || errors.Is(err, replica.ErrPruned)) {
			found, err = s.withRecorded(found)
		}
		result := found.result(tips.Shown.Position())
		switch paid := result.Paid != (chain.ID{}); {
		case errors.Is(err, replica.ErrNotFound) && s.index.blocks.Tips().Shown.Hash != tips.Shown.Hash:
			continue // A revocation came in between.
		case errors.Is(err, replica.ErrPruned) && paid:
			return result, nil
		case err != nil:
			return Result{}, err
		default:
			s.through = tips.Locked.Hash
			s.found = slices.DeleteFunc(found, func(a attempt) bool { return a.seq > tips.Locked.Seq })
			if !paid {
				result.Expired, result.Cancelled = s.isOver(&tips), s.cancellation()
			}
			return result, nil
		}
	}
}

// LookUntil is Look in an ended chain, whose history counts only up to a base that the node has locked.
func (s *Search) LookUntil(ctx context.Context, base *chain.Header) (Result, error) {
	if s.request.IsLasting() {
		return s.recordedUntil(base)
	}
	found, err := s.walk(ctx, &replica.Tips{Shown: *base, Final: *base})
	result := found.result(base.Position())
	result.Expired = result.Paid == chain.ID{}
	if err != nil && (result.Expired || !errors.Is(err, replica.ErrPruned)) {
		return Result{}, err
	}
	return result, nil
}

func (s *Search) cancellation() (locked chain.ID) {
	if s.cancelled = s.index.records.Cancellation(&s.request, chain.Provisional) != (chain.ID{}); s.cancelled {
		locked = s.index.records.Cancellation(&s.request, chain.Locked)
	}
	return locked
}

func (s *Search) isOver(tips *replica.Tips) bool {
	return tips.Final.Slot >= s.request.Expiry.LastSlot()
}

// walk goes back through the request's lifetime, until it meets an earlier look. With an error it returns what it had found by then.
func (s *Search) walk(ctx context.Context, tips *replica.Tips) (found attempts, _ error) {
	if s.first > s.request.Expiry.LastSlot() {
		return nil, nil
	}
	top, err := s.top(tips)
	if err != nil {
		return nil, err
	}
	first := s.first
	for seq, hash := top.Seq, top.Hash; seq > 0; seq-- {
		if hash == s.through {
			return found.followedBy(s.found), nil
		}
		cache := s.index.cacheFor(seq, tips)
		t := cache.get(seq, hash)
		if t == nil {
			// The history has one header more than it has partial blocks.
			if header, err := s.index.blocks.Header(seq); err == nil && header.Hash == hash && header.Slot < first {
				break
			}
			if t, err = s.index.load(ctx, cache, seq, hash); err != nil {
				return found, err
			}
		}
		if found, err = s.collect(t, found); err != nil || t.slot < first || t.slot == first && t.at.Part == 0 {
			return found, err
		}
		hash = t.parent
	}
	return found, nil
}

// top returns where a walk begins: at the head, or if that is well past the expiry, at the last partial block before it.
func (s *Search) top(tips *replica.Tips) (*chain.Header, error) {
	last := s.request.Expiry.LastSlot()
	if tips.Final.Slot <= last {
		return &tips.Shown, nil
	}
	header, err := s.bisect(0, tips.Final.Seq, true)
	if errors.Is(err, replica.ErrPruned) { // What is missing may be a gap after the request's lifetime.
		return s.bisect(s.index.blocks.StartBefore(last), tips.Final.Seq, false)
	}
	return header, err
}

// bisect finds the last partial block of the request's lifetime, guessing on which side the missing ones lie. Only the header after it proves it the last.
func (s *Search) bisect(low, high uint64, missingAreEarly bool) (*chain.Header, error) {
	for high-low > 1 {
		middle := (low + high) / 2
		switch header, err := s.index.blocks.Header(middle); {
		case err != nil && !errors.Is(err, replica.ErrPruned):
			return nil, err
		case err != nil && missingAreEarly, err == nil && header.Slot <= s.request.Expiry.LastSlot():
			low = middle
		default:
			high = middle
		}
	}
	if next, err := s.index.blocks.Header(high); err != nil {
		return nil, err
	} else if next.Slot <= s.request.Expiry.LastSlot() { // It has been fetched since the guess.
		return nil, replica.ErrPruned
	}
	return s.index.blocks.Header(low)
}

// collect adds the attempts in one partial block.
func (s *Search) collect(t *table, found attempts) (attempts, error) {
	for index, paid := range t.candidates(s.key, s.declines) {
		if !found.hasRoom(paid) {
			continue
		}
		receipt, err := s.index.payments.ReceiptAt(t.at, index)
		if err != nil {
			return found, err
		}
		if s.request.AttemptedBy(&receipt.Receipt) && receipt.Reason != chain.Overtaken { // Its wallet tries again at once.
			found = append(found, attempt{receipt.ID, receipt.Seq, paid})
		}
	}
	return found, nil
}

// skim moves the search over the latest tables, which begin at the head. It
// reports false, and stays where it is, if a Look might have something to tell.
func (s *Search) skim(latest []*table, tips *replica.Tips) bool {
	if s.isOver(tips) || s.cancelled || slices.ContainsFunc(s.found, func(a attempt) bool { return a.paid }) {
		return false
	}
	next := &tips.Shown.Hash
	for _, t := range latest {
		if *next == s.through || t.mayHold(s.key, s.declines) {
			break
		}
		next = &t.parent
	}
	if *next != s.through {
		return false
	}
	s.through = tips.Locked.Hash
	return true
}

func (found attempts) hasRoom(paid bool) bool { return paid || len(found) < mostDeclines }

func (found attempts) followedBy(earlier attempts) attempts {
	for _, a := range earlier {
		if found.hasRoom(a.paid) {
			found = append(found, a)
		}
	}
	return found
}

func (found attempts) result(asOf chain.Position) Result {
	result := Result{AsOf: asOf}
	for _, a := range slices.Backward(found) {
		if a.paid {
			result.Paid = a.id
			break
		}
		result.Declined = append(result.Declined, a.id)
	}
	return result
}
