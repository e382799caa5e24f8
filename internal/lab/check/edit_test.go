package check

import (
	"slices"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/history"
)

// Ways to find and change a run's records.

func find[T history.Record](r *run, matches func(T) bool) T {
	for _, record := range r.records {
		if found, ok := record.(T); ok && matches(found) {
			return found
		}
	}
	panic("no such record")
}

func remove[T history.Record](r *run, matches func(T) bool) {
	r.records = slices.DeleteFunc(r.records, func(record history.Record) bool {
		found, ok := record.(T)
		return ok && matches(found)
	})
}

func (r *run) add(records ...history.Record) { r.records = append(r.records, records...) }

func (r *run) insertAfter(place history.Record, records ...history.Record) {
	r.records = slices.Insert(r.records, slices.Index(r.records, place)+1, records...)
}

func (r *run) event(subscriber uint32, kind api.EventType, seq uint64) *history.Event {
	return find(r, func(e *history.Event) bool {
		return e.Subscriber == subscriber && e.Type == kind && e.Position.Seq == seq
	})
}

func (r *run) removeRecord(record history.Record) {
	remove(r, func(other history.Record) bool { return other == record })
}

func (r *run) partial(seq uint64) *history.Partial {
	return find(r, func(p *history.Partial) bool { return p.Header.Seq == seq })
}

// send returns the send of one of a partial block's payments.
func (r *run) send(seq uint64, index int) *history.Send {
	p := r.wholes[seq].SubBlocks[0].Payments[index]
	return find(r, func(s *history.Send) bool { return s.ID == p.ID && s.Lane == p.Lane })
}

func (r *run) fault(do string, from, until uint64, nodes ...string) {
	r.add(&history.Fault{Do: do, Nodes: nodes, From: timeOf(from), Until: timeOf(until)})
}

// answer adds what a node said of a purchase, as of a partial block.
func (r *run) answer(seq uint64, lastSlot chain.Slot, reply history.Reply) {
	reply.AsOf = r.asOf(seq)
	r.add(&history.Answer{Exchange: exchange("r9", seq), LastSlot: lastSlot, Reply: &reply})
}

// lose adds an acceptance whose sub-block the chain never got.
func (r *run) lose(seq uint64) *history.Send {
	p := r.pay(seq, 0, 5)
	send := r.accepted(seq, &p, &chain.SubBlock{Mark: chain.Mark{Epoch: 1, Number: 1000}, LastSlot: r.wholes[seq].Slot + 1})
	r.add(send)
	return send
}

func (r *run) reportDropped(send *history.Send, seq uint64) {
	r.answer(seq, send.Reply.Acceptance.LastSlot, history.Reply{ID: send.ID, State: api.StateDropped, Scope: api.ScopeSend})
}

// refuse adds the refusal of a valid payment.
func (r *run) refuse(seq uint64, err *api.Error) *history.Send {
	p := r.pay(seq, 0, 6)
	send := &history.Send{Exchange: exchange("v0", seq), ID: p.ID, Nonce: p.Nonce, Error: err}
	r.add(send)
	return send
}

// detour shows subscriber 2 a partial block after seq that the chain does not keep, and revokes it.
func (r *run) detour(seq uint64) (revocation *history.Event) {
	position := r.wholes[seq+1].Position()
	position.Hash[0]++
	receipts := []history.Receipt{{ID: r.pay(seq, 0, 7).ID, Seq: seq + 1, Outcome: chain.Paid}}
	revocation = &history.Event{Subscriber: 2, At: timeOf(seq), Type: api.EventRevoked, Position: r.wholes[seq].Position(), Receipts: receipts}
	r.insertAfter(r.event(2, api.EventPartial, seq),
		&history.Event{Subscriber: 2, At: timeOf(seq), Type: api.EventPartial, Position: position, Receipts: receipts}, revocation)
	return revocation
}

// stall adds a subscriber whose node stops after partial block 5, and sends heartbeats 8 s later.
func (r *run) stall(stale bool) {
	r.add(&history.Subscribed{Exchange: exchange("r8", 5), Subscriber: 8, Result: api.Subscription{AsOf: r.asOf(5)}})
	for i := range uint64(lateHeartbeats) {
		r.add(&history.Event{Subscriber: 8, At: timeOf(85 + i), Type: api.EventHeartbeat, Position: r.asOf(5).Position, Stale: stale})
	}
}

// sendLater adds a send long after the chain's end.
func (r *run) sendLater(after time.Duration) {
	send := r.refuse(120, api.Refusef(api.CodeBadSignature, "no"))
	send.Invalid = true
	send.Asked, send.Answered = send.Asked.Add(after), send.Answered.Add(after)
}

// spoil changes the sub-block of partial block 33, and has its owner sign it again or not.
func (r *run) spoil(sign bool, change func(sub *chain.SubBlock)) {
	r.beforeExecuting = func(w *chain.Whole) {
		if sub := w.SubBlocks[0]; w.Seq == 33 {
			signature := sub.Signature
			change(sub)
			if sub.Sign(r.validators[sub.Lane]); !sign {
				sub.Signature = signature
			}
		}
	}
}

// misexecute gives a payment of partial block 33 another outcome.
func (r *run) misexecute(index int, outcome chain.Outcome) {
	r.beforeSigning = func(h *chain.Header, receipts []chain.Receipt) {
		if h.Seq == 33 {
			receipts[index].Outcome, receipts[index].Reason = outcome, 0
		}
	}
}

// addSubBlock gives the last partial block a second lane's sub-block.
func (r *run) addSubBlock() {
	r.beforeExecuting = func(w *chain.Whole) {
		if w.Seq == 120 {
			sub := &chain.SubBlock{Chain: r.network.ID, Lane: 1, Mark: chain.Mark{Epoch: 1, Number: 31}, Parent: w.Parent, LastSlot: w.Slot + 1, Payments: []chain.Payment{r.pay(120, 1, 4)}}
			sub.Sign(r.validators[1])
			w.SubBlocks = append(w.SubBlocks, sub)
		}
	}
}
