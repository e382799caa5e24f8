package check

import (
	"slices"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/history"
)

// A plant is one flaw in an otherwise flawless run, and the rule that must catch it.
type plant struct {
	name               string
	promise            Promise
	rule               string
	inChain, inRecords func(r *run)
	limits             Limits
	// tolerable says that a starved machine could explain it.
	tolerable bool
	// also is a second promise that the flaw breaks. No other may be blamed.
	also Promise
}

// anyOther is for a flaw that changes what the model executes.
const anyOther = SafeReturn + 1

var plants = slices.Concat(chainPlants, streamPlants, answerPlants, transferPlants, moneyPlants, probePlants)

var chainPlants = []plant{
	{name: "lost tail", promise: Durable, rule: "something locked or final is not in the chain", also: Verdicts, inRecords: func(r *run) {
		r.fault("wipe", 110, 120, "v0")
		remove(r, func(p *history.Partial) bool { return p.Header.Block == runBlocks })
	}},
	{name: "forked tip", promise: Durable, rule: "something locked or final is not in the chain", inRecords: func(r *run) {
		find(r, func(*history.Tip) bool { return true }).Result.Final.Hash[0]++
	}},
	{name: "minority", promise: Durable, rule: "a certificate is false", inRecords: func(r *run) {
		certificate := r.partial(35).Anchor.Certificate
		certificate.Votes = certificate.Votes[1:]
	}},
	{name: "minority in a stream", promise: Durable, rule: "a certificate is false", inRecords: func(r *run) {
		e := r.event(0, api.EventFinal, 35)
		e.Certificate = r.certificate(&r.wholes[35].Header)
		e.Certificate.Votes = e.Certificate.Votes[1:]
	}},
	{name: "borrowed certificate", promise: Durable, rule: "a certificate is false", inRecords: func(r *run) {
		r.partial(33).Certificate = r.partial(35).Anchor.Certificate
	}},
	{name: "forged header", promise: Durable, rule: "a header is not its proposer's", inRecords: func(r *run) {
		r.partial(33).Header.Signature[0]++
	}},
	{name: "wrong parent", promise: Durable, rule: "the final chain is not linked", also: AnnouncedRollback, inChain: func(r *run) {
		r.beforeSigning = func(h *chain.Header, _ []chain.Receipt) { h.Parent[0]++ }
	}},
	{name: "halt", promise: Durable, rule: "a running majority stopped finalizing", inRecords: func(r *run) {
		r.add(&history.Fault{Do: "kill", Nodes: []string{"v0", "r1"}, From: timeOf(120)})
		r.sendLater(time.Minute)
	}},

	{name: "reordered payments", promise: WholeSubBlocks, rule: "a sub-block is not as its owner signed it", inChain: func(r *run) {
		r.spoil(false, func(sub *chain.SubBlock) { slices.Reverse(sub.Payments) })
	}},
	{name: "reordered sub-blocks", promise: WholeSubBlocks, rule: "a lane's sub-blocks are repeated or out of order", inChain: func(r *run) {
		r.spoil(true, func(sub *chain.SubBlock) { sub.Mark.Number += 2 })
	}},
	{name: "cut sub-block", promise: WholeSubBlocks, rule: "a sub-block is not one of this chain", also: anyOther, inRecords: func(r *run) {
		sub := &r.partial(33).SubBlocks[0]
		*sub = (*sub)[:len(*sub)-1]
	}},
	{name: "repeated sub-block", promise: WholeSubBlocks, rule: "a lane's sub-blocks are repeated or out of order", also: anyOther, inRecords: func(r *run) {
		r.partial(33).SubBlocks = slices.Repeat(r.partial(33).SubBlocks, 2)
	}},
	{
		name: "reversed sub-blocks", promise: WholeSubBlocks, rule: "sub-blocks or marks differ from what the header commits to", also: anyOther,
		inChain: (*run).addSubBlock, inRecords: func(r *run) { slices.Reverse(r.partial(120).SubBlocks) },
	},
	{name: "false slices", promise: WholeSubBlocks, rule: "slices differ from what the header commits to", also: anyOther, inChain: func(r *run) {
		r.beforeSigning = func(h *chain.Header, _ []chain.Receipt) {
			if h.Seq == 33 {
				h.Version, h.Extension[0] = 5, 1
			}
		}
	}},
	{name: "false marks", promise: WholeSubBlocks, rule: "sub-blocks or marks differ from what the header commits to", inRecords: func(r *run) {
		r.partial(33).Marks = r.partial(32).Marks
	}},
	{name: "blank without a halt", promise: WholeSubBlocks, rule: "marks were zeroed without a halt", inChain: func(r *run) {
		r.beforeExecuting = func(w *chain.Whole) {
			if w.Seq == 33 {
				w.SubBlocks = nil
				clear(w.Marks)
			}
		}
	}},
	{name: "split sub-block", promise: WholeSubBlocks, rule: "a sub-block is not what its acceptance named", inRecords: func(r *run) {
		send := r.lose(32)
		send.Reply.Acceptance = r.send(32, ordinary).Reply.Acceptance
		r.reportDropped(send, 45)
	}},
	{name: "moved payment", promise: WholeSubBlocks, rule: "a payment is not in the sub-block that accepted it", inRecords: func(r *run) {
		r.fault("kill", 30, 40, "v1")
		r.send(33, ordinary).Reply.Acceptance.Mark.Epoch = 0
	}},

	{name: "paid twice", promise: AtMostOnce, rule: "a purchase was settled twice", also: SoundLedger, inChain: func(r *run) {
		r.misexecute(resent, chain.Paid)
	}},
	{name: "shown paid twice", promise: AtMostOnce, rule: "a purchase was settled twice", inRecords: func(r *run) {
		r.event(2, api.EventPartial, 33).Receipts[resent].Outcome = chain.Paid
	}},

	{name: "forged payment", promise: SoundLedger, rule: "a payment is not signed by its payer", inChain: func(r *run) {
		r.spoil(true, func(sub *chain.SubBlock) { sub.Payments[ordinary].Signature[0]++ })
	}},
	{name: "invented payment", promise: SoundLedger, rule: "the chain holds a payment that nobody sent", inRecords: func(r *run) {
		r.removeRecord(r.send(33, ordinary))
	}},
	{name: "overdraft paid", promise: SoundLedger, rule: "an outcome differs from the model's", inChain: func(r *run) {
		r.misexecute(overdraft, chain.Paid)
	}},
	{
		name: "overdraft paid, without receipts", promise: SoundLedger, rule: "a receipts root differs from the model's",
		inChain: func(r *run) { r.misexecute(overdraft, chain.Paid) }, inRecords: func(r *run) { r.partial(33).Outcomes, r.partial(33).Reasons = nil, nil },
	},
	{name: "false reason", promise: SoundLedger, rule: falseReason, inChain: func(r *run) {
		r.beforeSigning = func(h *chain.Header, receipts []chain.Receipt) {
			if h.Seq == 33 {
				receipts[overdraft].Reason = chain.PayerReserve
			}
		}
	}},
	{name: "false reason in an event", promise: SoundLedger, rule: falseReason, inRecords: func(r *run) {
		r.event(2, api.EventPartial, 33).Receipts[overdraft].Reason = chain.PayerReserve
	}},
	{name: "false reason in a block", promise: SoundLedger, rule: falseReason, inRecords: func(r *run) {
		r.partial(33).Reasons[0] = chain.PayerReserve
	}},
	{name: "false state", promise: SoundLedger, rule: "a state root differs from the model's", inChain: func(r *run) {
		r.beforeSigning = func(h *chain.Header, _ []chain.Receipt) { h.StateRoot[0] += byte(h.Block / runBlocks) }
	}},

	{name: "late sub-block", promise: Included, rule: "a sub-block was included after its last slot", inChain: func(r *run) {
		r.spoil(true, func(sub *chain.SubBlock) { sub.LastSlot -= 2 })
	}},
	{name: "drop", promise: Included, rule: "an accepted payment was dropped, without a fault", inRecords: func(r *run) {
		r.fault("kill", 30, 40, "r1")
		r.reportDropped(r.lose(32), 40)
	}},
	{
		name: "drop long after a fault", promise: Included, rule: "an accepted payment was dropped, without a fault",
		limits: Limits{Recovery: time.Second}, inRecords: func(r *run) {
			r.fault("kill", 1, 10, "v1")
			r.reportDropped(r.lose(32), 40)
		},
	},
	{
		name: "drop in a stall", promise: Included, rule: "an accepted payment was dropped, without a fault",
		limits: Limits{Strict: true}, inRecords: func(r *run) {
			send := r.lose(32)
			send.Answered = send.Asked.Add(time.Second)
			r.reportDropped(send, 45)
		},
	},
}

var streamPlants = []plant{
	{name: "gap", promise: HonestStream, rule: "a stream has a gap", inRecords: func(r *run) {
		r.removeRecord(r.event(0, api.EventPartial, 32))
	}},
	{name: "gap on moving", promise: HonestStream, rule: "a stream has a gap", inRecords: func(r *run) {
		remove(r, func(e *history.Event) bool { return e.Subscriber == 0 && e.Position.Seq == 51 })
	}},
	{name: "skipped final", promise: HonestStream, rule: "a stream has a gap", inRecords: func(r *run) {
		r.removeRecord(r.event(0, api.EventFinal, 35))
	}},
	{name: "repeat", promise: HonestStream, rule: "a stream repeats itself", inRecords: func(r *run) {
		r.insertAfter(r.event(0, api.EventPartial, 32), r.event(0, api.EventPartial, 32))
	}},
	{name: "missing receipt", promise: HonestStream, rule: "a stream left out receipts", inRecords: func(r *run) {
		e := r.event(1, api.EventPartial, 33)
		e.Receipts = e.Receipts[1:]
	}},
	{name: "stranger's receipt", promise: HonestStream, rule: "a receipt is out of order or outside the filter", inRecords: func(r *run) {
		r.event(0, api.EventPartial, 33).Receipts[0] = r.receipt(33, ordinary)
	}},
	{name: "false header", promise: HonestStream, rule: "an event's header is false", inRecords: func(r *run) {
		r.event(2, api.EventPartial, 33).Header.Count++
	}},
	{name: "unsigned header", promise: HonestStream, rule: "an event's header is false", inRecords: func(r *run) {
		r.event(2, api.EventPartial, 33).Header.Signature[0]++
	}},
	{name: "old status", promise: HonestStream, rule: "an old answer was not marked stale", inRecords: func(r *run) {
		r.add(&history.Tip{Exchange: exchange("r8", 100), Result: api.Status{Locked: r.asOf(5).Position, Final: r.asOf(5).Position, AsOf: r.asOf(5)}})
	}},
	{name: "silent stall", promise: HonestStream, rule: "a stalled stream was not marked stale", inRecords: func(r *run) { r.stall(false) }},
	{name: "old answer", promise: HonestStream, rule: "an old answer was not marked stale", inRecords: func(r *run) {
		r.add(r.balance("r8", 100, 5))
	}},
	{name: "altered receipt", promise: SoundLedger, rule: "a receipt differs from the signed payment", inRecords: func(r *run) {
		r.event(2, api.EventPartial, 33).Receipts[ordinary].Rest++
	}},

	{name: "silent rollback", promise: AnnouncedRollback, rule: "a stream contradicts itself without a revocation", inRecords: func(r *run) {
		r.fault("isolate", 30, 40, "v0", "v1")
		r.removeRecord(r.detour(32))
	}},
	{name: "silent switch", promise: AnnouncedRollback, rule: "a stream contradicts itself without a revocation", inRecords: func(r *run) {
		r.fault("isolate", 30, 40, "v0", "v1")
		r.event(0, api.EventPartial, 32).Position.Hash[0]++
	}},
	{name: "short list", promise: AnnouncedRollback, rule: "a revocation does not list the receipts that it takes back", inRecords: func(r *run) {
		r.fault("isolate", 30, 40, "v0", "v1")
		r.detour(32).Receipts = nil
	}},
	{name: "long list", promise: AnnouncedRollback, rule: "a revocation does not list the receipts that it takes back", inRecords: func(r *run) {
		r.fault("isolate", 30, 40, "v0", "v1")
		revocation := r.detour(32)
		revocation.Receipts = append(slices.Clone(revocation.Receipts), r.receipt(34, ordinary))
	}},
	{name: "lock revoked", promise: AnnouncedRollback, rule: "something locked was revoked", inRecords: func(r *run) {
		r.fault("isolate", 30, 40, "v0", "v1")
		shown := r.event(2, api.EventPartial, 33)
		revocation := &history.Event{Subscriber: 2, At: shown.At, Type: api.EventRevoked, Position: r.asOf(32).Position, Receipts: shown.Receipts}
		r.insertAfter(r.event(2, api.EventLocked, 33), revocation, shown)
	}},
	{name: "needless revocation", promise: AnnouncedRollback, rule: "something was revoked, without a fault", inRecords: func(r *run) { r.detour(32) }},
}

var answerPlants = []plant{
	{name: "false balance", promise: SoundLedger, rule: "a balance differs from the model's", inRecords: func(r *run) {
		find(r, func(b *history.Balance) bool { return b.Result.AsOf.Seq == 40 }).Result.Balance = r.balances[39]
	}},
	{name: "false receipt", promise: Durable, rule: "a receipt is not in the chain at its place", inRecords: func(r *run) {
		id := r.pay(33, 0, 5).ID
		r.answer(40, 0, history.Reply{ID: id, State: api.StateFinal, Receipt: &history.Receipt{ID: id, Seq: 33, Outcome: chain.Paid}})
	}},
	{name: "decline called paid", promise: SoundLedger, rule: "an outcome differs from the model's", inRecords: func(r *run) {
		receipt := r.receipt(33, overdraft)
		receipt.Outcome, receipt.Reason = chain.Paid, 0
		r.answer(40, 0, history.Reply{ID: receipt.ID, State: api.StateFinal, Receipt: &receipt})
	}},
	{name: "early final", promise: Durable, rule: "an open block was called final", inRecords: func(r *run) {
		r.answer(34, 0, history.Reply{ID: r.receipt(33, ordinary).ID, State: api.StateFinal, Receipt: new(r.receipt(33, ordinary))})
	}},

	{name: "drop never reported", promise: Verdicts, rule: "an acceptance got no verdict", inRecords: func(r *run) {
		r.fault("kill", 30, 40, "v0")
		r.lose(32)
	}},
	{name: "final never reported", promise: Verdicts, rule: "an acceptance got no verdict", inRecords: func(r *run) {
		remove(r, func(e *history.Event) bool { return e.Type == api.EventFinal && e.Position.Block == runBlocks })
	}},
	{name: "late verdict", promise: Verdicts, rule: "a verdict came late", limits: Limits{Verdict: 1500 * time.Millisecond}, inRecords: func(r *run) {
		r.fault("kill", 30, 40, "v0")
		r.reportDropped(r.lose(32), 60)
	}},
	{name: "dropped but paid", promise: Verdicts, rule: "a send reported dropped took effect", inRecords: func(r *run) {
		r.reportDropped(r.send(33, ordinary), 45)
	}},
	{name: "dropped too soon", promise: Verdicts, rule: "a no was a guess", inRecords: func(r *run) {
		r.fault("kill", 30, 40, "v0")
		r.reportDropped(r.lose(32), 39)
	}},
	{name: "refused but paid", promise: Verdicts, rule: "a refused send took effect", inRecords: func(r *run) {
		send := r.send(33, ordinary)
		send.Reply, send.Error = nil, api.Refusef(api.CodeOverloaded, "full").After(time.Second)
	}},
	{name: "expired but paid", promise: Verdicts, rule: "a purchase reported expired took effect", inRecords: func(r *run) {
		r.answer(80, 0, history.Reply{ID: r.send(33, ordinary).ID, State: api.StateExpired, Scope: api.ScopePurchase})
	}},
	{name: "expired too soon", promise: Verdicts, rule: "a no was a guess", inRecords: func(r *run) {
		r.answer(40, 0, history.Reply{ID: r.pay(33, 0, 5).ID, State: api.StateExpired, Scope: api.ScopePurchase})
	}},
	{name: "paid but pending", promise: Verdicts, rule: "a settled purchase was called pending", inRecords: func(r *run) {
		r.answer(33, 0, history.Reply{ID: r.send(33, ordinary).ID, State: api.StatePending})
	}},
	{name: "scope too wide", promise: Verdicts, rule: "an answer contradicts itself", inRecords: func(r *run) {
		r.answer(45, r.wholes[33].Slot, history.Reply{ID: r.pay(33, 0, 5).ID, State: api.StateDropped, Scope: api.ScopePurchase})
	}},

	{name: "good signature refused", promise: HonestRefusals, rule: "a valid payment was refused as invalid", inRecords: func(r *run) {
		r.fault("kill", 30, 40, "v0")
		r.refuse(33, api.Refusef(api.CodeBadSignature, "no"))
	}},
	{name: "early expiry", promise: HonestRefusals, rule: "a valid payment was refused as invalid", also: Verdicts, inRecords: func(r *run) {
		send := r.refuse(33, api.Refusef(api.CodeExpired, "no"))
		send.ID = r.pay(100, 0, 6).ID
	}},
	{name: "good act refused", promise: HonestRefusals, rule: "a valid payment was refused as invalid", inRecords: func(r *run) {
		r.refuse(33, api.Refusef(api.CodeActVersionUsed, "no"))
	}},
	{name: "no hint", promise: HonestRefusals, rule: "an error does not say how to retry", inRecords: func(r *run) {
		r.refuse(33, api.Refusef(api.CodeOverloaded, "full"))
	}},
	{name: "needless refusal", promise: HonestRefusals, rule: "a valid payment was turned away, without a fault", inRecords: func(r *run) {
		r.refuse(33, api.Refusef(api.CodeCutOff, "alone"))
	}},
	{
		name: "overloaded within capacity", promise: HonestRefusals, rule: "a valid payment was turned away, without a fault",
		limits: Limits{Strict: true}, inRecords: func(r *run) { r.refuse(33, api.Refusef(api.CodeOverloaded, "full").After(time.Second)) },
	},

	{name: "old disk", promise: SafeReturn, rule: "a node went back on what it had called final", inRecords: func(r *run) {
		r.fault("rewind", 41, 42, "r0")
		r.add(r.balance("r0", 43, 39))
	}},
	{name: "empty disk", promise: SafeReturn, rule: "an old answer was not marked stale", inRecords: func(r *run) {
		r.fault("wipe", 80, 90, "v2")
		r.add(r.balance("v2", 91, 0))
	}},
}
