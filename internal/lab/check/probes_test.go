package check

import (
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/history"
)

// prove adds the true answer, with its proof, that a payment of partial block 35 is final.
func (r *run) prove() *api.Payment {
	w, receipts := r.wholes[35], r.receipts[35]
	var leaves []chain.Hash
	for i := range receipts {
		leaves = append(leaves, receipts[i].Leaf())
	}
	proven := &history.Proven{Exchange: exchange("r9", 40), Result: api.Payment{
		ID: receipts[ordinary].ID, State: api.StateFinal, AsOf: r.asOf(40),
		Receipt: &api.Receipt{Receipt: receipts[ordinary], Seq: w.Seq, Block: w.Block, Part: w.Part, Time: api.TimeOf(w.Slot)},
		Proof:   &chain.ReceiptProof{Anchor: *r.partial(35).Anchor, Path: chain.NewTree(leaves).Path(ordinary)},
	}}
	r.add(proven)
	return &proven.Result
}

// proveBalance adds a true balance with its proof.
func (r *run) proveBalance() *chain.BalanceProof {
	b := r.balance("r9", 40, 30)
	b.Result.Level, b.Result.Proof, r.proof.Anchor = chain.Final, &r.proof, *r.partial(35).Anchor
	r.add(b)
	return b.Result.Proof
}

// govern adds the true governance state.
func (r *run) govern() *chain.Governance {
	state := r.network.OpeningGovernance()
	r.add(&history.Governance{Exchange: exchange("r9", 40), Result: api.Governance{Governance: state, AsOf: r.asOf(40)}})
	return state
}

// hang leaves a new subscriber without any event after partial block 20, until it leaves so much later.
func (r *run) hang(silence time.Duration) {
	r.add(&history.Subscribed{Exchange: exchange("r8", 20), Subscriber: 8, Result: api.Subscription{AsOf: r.asOf(20)}})
	r.add(&history.Unsubscribed{Subscriber: 8, At: timeOf(20).Add(silence)})
}

// standStill gives a new subscriber only stale heartbeats for 9 s, and has its node answer as of a partial block meanwhile.
func (r *run) standStill(asOf uint64) {
	tip := api.Status{Locked: r.asOf(asOf).Position, Final: r.asOf(asOf).Position, AsOf: r.asOf(asOf)}
	tip.AsOf.Stale = true
	r.add(&history.Subscribed{Exchange: exchange("r7", 20), Subscriber: 7, Params: api.SubscribeParams{FromSeq: 21}, Result: api.Subscription{AsOf: tip.AsOf}})
	r.add(&history.Tip{Exchange: exchange("r7", 40), Result: tip})
	r.add(&history.Event{Subscriber: 7, At: timeOf(109), Type: api.EventHeartbeat, Position: r.asOf(20).Position, Stale: true})
	r.add(&history.Unsubscribed{Subscriber: 7, At: timeOf(110)})
}

// answerAfterWipe adds an answer that calls itself stale, from a node that has lost its disk.
func (r *run) answerAfterWipe(asOf uint64) {
	r.fault("wipe", 80, 90, "v2")
	old := r.balance("v2", 91, asOf)
	old.Result.AsOf.Stale = true
	r.add(old)
}

func (r *run) refuseAsOverloaded() {
	r.refuse(33, api.Refusef(api.CodeOverloaded, "full").After(time.Second))
}

func TestTrueAnswersToProbesPass(t *testing.T) {
	r := newRun().play()
	r.prove()
	r.proveBalance()
	r.standStill(20)
	r.govern()
	r.add(&history.Evidence{Exchange: exchange("r9", 40)})
	r.hang(time.Second)
	r.answerAfterWipe(75)
	r.fault("vanish", 30, 100, "r8")
	r.hang(9 * time.Second)
	r.fault("throttle", 30, 40, "v0")
	r.refuseAsOverloaded()
	if report := r.check(t, Limits{Strict: true}); len(report.Violations) > 0 || report.Figures.Proofs != 1 {
		t.Fatal(report)
	}
}

// A host that loses power closes no connection, so its subscribers hear nothing long after it is back.
func TestALossOfPowerOnAllExplainsASilence(t *testing.T) {
	r := newRun().play()
	r.fault("reboot", 21, 22, "v0", "v1", "v2", "v3", "r8")
	r.hang(9 * time.Second)
	if report := r.check(t, Limits{Strict: true}); len(report.Violations) > 0 {
		t.Fatal(report)
	}
}

func TestAnAlteredGenesisDoesNotPass(t *testing.T) {
	for name, alter := range map[string]func(*chain.Genesis){
		"supply":    func(g *chain.Genesis) { g.Supply++ },
		"operators": func(g *chain.Genesis) { g.Operators = append(g.Operators, chain.NewKey([32]byte{1}).Public()) },
	} {
		r := newRun().play()
		alter(&r.network.Genesis)
		if report, err := Files(t.Context(), []string{r.save(t, r.records)}, Limits{}); err == nil && len(report.Violations) == 0 {
			t.Errorf("another %s passes", name)
		}
	}
}

const falseLevel = "a receipt's proof does not show its level"

var probePlants = []plant{
	{name: "no proof", promise: Durable, rule: falseLevel, inRecords: func(r *run) { r.prove().Proof = nil }},
	{name: "empty proof", promise: Durable, rule: falseLevel, inRecords: func(r *run) { r.prove().Proof = &chain.ReceiptProof{} }},
	{name: "proof of a lower level", promise: Durable, rule: falseLevel, inRecords: func(r *run) { r.prove().Proof.Certificate = nil }},
	{name: "false proof of absence", promise: Durable, rule: "a proof of absence does not hold", inRecords: func(r *run) {
		r.add(&history.Absence{Exchange: exchange("r9", 40), ID: new(chain.Purchase).ID(r.network.ID)})
	}},
	{name: "absence of a settled purchase", promise: AtMostOnce, rule: "a settled purchase was called absent", inRecords: func(r *run) {
		r.add(&history.Absence{Exchange: exchange("r9", 40), ID: r.receipts[35][ordinary].ID})
	}},
	{name: "false time of a receipt", promise: SoundLedger, rule: "a receipt differs from the signed payment", inRecords: func(r *run) {
		r.prove().Receipt.Time += 500
	}},
	{name: "false proof of a balance", promise: SoundLedger, rule: "a balance's proof is false", inRecords: func(r *run) { r.proveBalance().State.Accounts++ }},
	{name: "false held amount", promise: SoundLedger, rule: "a balance differs from the model's", inRecords: func(r *run) {
		find(r, func(b *history.Balance) bool { return b.Result.AsOf.Seq == 40 }).Result.Held++
	}},
	{name: "false supply", promise: SoundLedger, rule: "the governance differs from the model's", inRecords: func(r *run) { r.govern().Supply++ }},
	{name: "false unit", promise: SoundLedger, rule: "the governance differs from the model's", inRecords: func(r *run) { r.govern().Unit = 10 }},
	{name: "evidence", promise: SafeReturn, rule: "a validator signed conflicting things", inRecords: func(r *run) {
		r.add(&history.Evidence{Exchange: exchange("r9", 40), Result: api.EvidenceList{Evidence: []api.Evidence{{Kind: "vote"}}}})
	}},
	{name: "not_before ignored", promise: HonestStream, rule: "an answer is older than its question allowed", inRecords: func(r *run) {
		find(r, func(b *history.Balance) bool { return b.Result.AsOf.Seq == 40 }).NotBefore = 41
	}},
	{name: "stream that hangs for good", promise: HonestStream, rule: "a stream fell silent", inRecords: func(r *run) { r.hang(9 * time.Second) }},
	{name: "stream that hangs briefly", promise: HonestStream, rule: "a stream fell silent", tolerable: true, inRecords: func(r *run) { r.hang(2 * time.Second) }},
	{name: "stream that hangs beside faults of others", promise: HonestStream, rule: "a stream fell silent", inRecords: func(r *run) {
		r.fault("kill", 21, 100, "v0", "r1")
		r.hang(9 * time.Second)
	}},
	{name: "stream that stands still", promise: HonestStream, rule: "a stream stopped short of its node", tolerable: true, inRecords: func(r *run) { r.standStill(35) }},
	{name: "stale and pending", promise: Verdicts, rule: "a stale node did not say unknown", inRecords: func(r *run) {
		r.answer(40, 0, history.Reply{ID: r.pay(33, 0, 5).ID, State: api.StatePending})
		find(r, func(*history.Answer) bool { return true }).Reply.AsOf.Stale = true
	}},
	{name: "stale answer from an empty disk", promise: SafeReturn, rule: "a node answered from an old disk", inRecords: func(r *run) { r.answerAfterWipe(0) }},
	{name: "invalid payment accepted", promise: SoundLedger, rule: "an invalid payment was accepted", inRecords: func(r *run) {
		r.send(33, ordinary).Invalid = true
	}},
	{name: "payment that misses the next block", promise: Included, rule: "a payment missed the next block, without a fault", also: Verdicts, inRecords: func(r *run) {
		send := r.send(33, ordinary)
		send.Asked, send.Answered = send.Asked.Add(-2*time.Second), send.Answered.Add(-2*time.Second)
	}},
	{
		name: "outage called an overload", promise: HonestRefusals, rule: "an outage was taken for an overload", limits: Limits{Strict: true}, tolerable: true,
		inRecords: func(r *run) {
			r.fault("kill", 30, 40, "v0")
			r.refuseAsOverloaded()
		},
	},
	{name: "epoch that outlasts its act", promise: Durable, rule: "an epoch does not end with the block that changed the validators", also: SoundLedger, inChain: func(r *run) {
		r.acts(func(chain.Address) (chain.Change, uint64, chain.PrivateKey) {
			return &chain.SetValidators{NewEpoch: chain.NewEpoch{Epoch: 1, Protocol: chain.LatestProtocol}, Follows: r.network.CommitteeOf(0).BegunBy()}, 0, operatorKey
		})
	}},
}
