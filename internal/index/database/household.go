package database

import (
	"context"
	"iter"
	"math"

	"kestrel/api"
	"kestrel/chain"
)

// A household has the members of a Writer's home after its head, and keeps the table residences. Every move into
// or out of the home is among the home's receipts, so it needs a roster only of those who were there before it began.
type household struct {
	keeper chain.Address
	// members has rosterMark once a roster has been taken.
	members map[chain.Address]bool
	// moves are those of the partial block that is being applied, by whether the account is then a member.
	moves map[chain.Address]move
}

type move struct {
	isMember bool
	// by is nil if a roster has shown it.
	by *api.Receipt
}

// rosterMark resides from the roster on, so a revocation takes it back together with that one's members.
var rosterMark chain.Address

// unending is the last seq and the end of a residence that goes on.
const unending = math.MaxInt64

func (h *household) load(ctx context.Context, tx transaction) error {
	members, err := collect(ctx, tx, func(a *chain.Address) []any { return []any{bytesInto(a[:])} }, "SELECT account FROM residences WHERE last_seq = $1", int64(unending))
	h.members, h.moves = make(map[chain.Address]bool, len(members)), map[chain.Address]move{}
	for _, account := range members {
		h.members[account] = true
	}
	return err
}

// note takes each receipt of a partial block in turn.
func (h *household) note(r *api.Receipt) {
	account, moved := r.Mover()
	if !moved {
		return
	}
	last, again := h.moves[account]
	var before chain.Address // Any other home is as good as none.
	if again && last.isMember || !again && h.members[account] {
		before = h.keeper
	}
	if isMember := r.HomeAfter(before) == h.keeper; isMember != (before == h.keeper) {
		h.moves[account] = move{isMember, r}
	}
}

// settleMoves lets the moves hold from the partial block after the head. Later ones may have the head's time, so no residence includes that.
func (w *Writer) settleMoves(ctx context.Context, tx transaction) error {
	h, p := w.household, &w.progress
	var came, went [][]any
	for account, m := range h.moves {
		switch {
		case m.isMember == h.members[account]:
		case m.isMember:
			h.members[account] = true
			came = append(came, []any{account[:], int64(p.Head.Seq + 1), int64(unending), int64(p.Time + 1), int64(unending)})
		default:
			delete(h.members, account)
			went = append(went, []any{int64(p.Head.Seq), int64(p.Time), account[:], int64(unending)})
			if m.by != nil {
				w.outbox.announceLeaving(account, m.by, &p.messages)
			}
		}
	}
	clear(h.moves)
	if err := w.db.execAny(ctx, tx, "UPDATE residences SET last_seq = $1, until_ms = $2 WHERE account = $3 AND last_seq + 0 = $4", went); err != nil {
		return err
	}
	return w.db.insertRows(ctx, tx, "residences", []string{"account", "first_seq", "last_seq", "since_ms", "until_ms"}, listed(came))
}

// revoke undoes the moves after a seq.
func (h *household) revoke(ctx context.Context, tx transaction, seq uint64) error {
	deleted, err := execCount(ctx, tx, "DELETE FROM residences WHERE first_seq > $1", int64(seq+1))
	if err != nil {
		return err
	}
	reopened, err := execCount(ctx, tx, "UPDATE residences SET last_seq = $1, until_ms = $1 WHERE last_seq > $2 AND last_seq < $1", int64(unending), int64(seq))
	if err != nil || deleted+reopened == 0 {
		return err
	}
	return h.load(ctx, tx)
}

// LacksRoster reports whether the Writer's home may have members whom it has not seen join.
func (w *Writer) LacksRoster() bool { return w.household != nil && !w.household.members[rosterMark] }

// TakeRoster takes all of the home's members after the head.
func (w *Writer) TakeRoster(ctx context.Context, members iter.Seq[chain.Address]) error {
	return w.change(ctx, func(tx transaction) error {
		h := w.household
		h.evictAll()
		for account := range members {
			h.moves[account] = move{isMember: true}
		}
		h.moves[rosterMark] = move{isMember: true}
		return w.settleMoves(ctx, tx)
	})
}

func (h *household) evictAll() {
	for account := range h.members {
		h.moves[account] = move{}
	}
}

// endResidences is for a gap after the head, in which anybody may have moved.
func (w *Writer) endResidences(ctx context.Context, tx transaction) error {
	if w.household == nil {
		return nil
	}
	w.household.evictAll()
	return w.settleMoves(ctx, tx)
}
