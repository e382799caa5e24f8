package main

import (
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel/audit/check"
	"kestrel/audit/lab"
	"kestrel/audit/record"
	"kestrel/audit/wire"
)

// TestAudit records a small real network under faults. The record must hold no wrong answer. What was late is
// only logged, since the test shares its machine. Then each planted lie, alone in a copy of that record, must be caught.
func TestAudit(t *testing.T) {
	recordAndLie(t, lies, experiment{
		dir: t.TempDir(), validators: 3, readers: 2, load: record.Config{Rate: 50, Seed: 1},
		calm: 4 * time.Second, plan: []string{"partition", "wipe"},
	})
}

// TestAuditOfAGovernedNetwork does the same with acts, refunds, balance proofs, datagrams and a change of keys.
func TestAuditOfAGovernedNetwork(t *testing.T) {
	e := experiment{
		dir: t.TempDir(), validators: 3, readers: 1, load: record.Config{Rate: 30, Seed: 1},
		calm: 4 * time.Second, plan: []string{"rekey"}, options: lab.Options{Governed: true, Datagrams: true},
	}
	recordAndLie(t, governedLies, e)

	// These touch different rules, so one copy of the record serves for all of them.
	entries, err := record.Read(e.record())
	if err != nil {
		t.Fatal(err)
	}
	for i := range entries {
		if lie := sharedLies[i%len(sharedLies)]; lie.where(entries[i]) {
			lie.tell(&entries[i])
		}
	}
	entries = append(entries, entry{Kind: "evidence", Result: &wire.Result{Evidence: []any{"a conflict"}}})
	report := check.Check(entries, record.Opening(), e.calm, check.Crowd{})
	for _, lie := range append(sharedLies, lie{rule: "10 no validator signs conflicting things"}) {
		if report.Wrong[lie.rule] == nil {
			t.Errorf("not caught: %s", lie.rule)
		}
	}
}

func TestAuditOfFreezesAndPasskeys(t *testing.T) {
	e := experiment{
		dir: t.TempDir(), validators: 3, readers: 1, load: record.Config{Rate: 50, Seed: 1, Freezes: true, Keys: true, Sales: true},
		calm: 4 * time.Second, plan: []string{"partition"}, options: lab.Options{Governed: true},
	}
	recordAndLie(t, nil, e)
	entries, err := record.Read(e.record())
	if err != nil {
		t.Fatal(err)
	}
	counts := check.Check(entries, record.Opening(), e.calm, check.Crowd{}).Counts
	for _, event := range []string{"declined payer_frozen", "declined payee_frozen", "seize paid", "unfreeze paid", "revoke_key paid", "by an added key paid"} {
		if counts["executed: "+event] == 0 {
			t.Errorf("the record has no %q: %v", event, counts)
		}
	}
	if counts["state roots compared"] < counts["final partial blocks"]/10 {
		t.Errorf("most state roots were not compared: %v", counts)
	}
	if counts["standings verified"] == 0 {
		t.Errorf("no proof of a balance has a standing: %v", counts)
	}
}

func TestAuditOfAChangingUnit(t *testing.T) {
	odd := func(e entry) bool { return state("final")(e) && e.Result.Receipt.Reason == "odd_amount" }
	recordAndLie(t, []lie{
		{"1 what was locked or final stays", odd, func(e *entry) { e.Result.Receipt.Outcome, e.Result.Receipt.Reason = "paid", "" }},
		{"4 the supply and the issuers are the model's", answered("governance"), func(e *entry) { e.Result.Governance.Unit *= 10 }},
	}, experiment{
		dir: t.TempDir(), validators: 3, readers: 1, load: record.Config{Rate: 30, Seed: 1, Freezes: true, Sales: true, Units: true},
		calm: 4 * time.Second, plan: []string{"wipe"}, options: lab.Options{Governed: true},
	})
}

func recordAndLie(t *testing.T, lies []lie, e experiment) {
	if testing.Short() {
		t.Skip("runs real processes")
	}
	t.Cleanup(func() {
		if t.Failed() {
			keep(t, e)
		}
	})
	e.binary = filepath.Join(t.TempDir(), "kestrel")
	if output, err := exec.Command("go", "build", "-o", e.binary, "../cmd/kestrel").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	if err := e.run(t.Context()); err != nil {
		t.Fatal(err)
	}
	load := func() []record.Entry {
		entries, err := record.Read(e.record())
		if err != nil {
			t.Fatal(err)
		}
		return entries
	}
	if report := check.Check(load(), record.Opening(), e.calm, check.Crowd{}); len(report.Wrong) > 0 {
		t.Fatal(report)
	} else if len(report.Late) > 0 {
		t.Logf("tolerated on a shared machine:\n%s", report)
	}
	for _, lie := range lies {
		t.Run(lie.rule, func(t *testing.T) {
			entries, planted := load(), false
			for i := range entries {
				if lie.where(entries[i]) {
					lie.tell(&entries[i])
					planted = true
				}
			}
			if !planted {
				t.Fatal("the record has no place for this lie")
			}
			if report := check.Check(entries, record.Opening(), e.calm, check.Crowd{}); report.Wrong[lie.rule] == nil && report.Late[lie.rule] == nil {
				t.Errorf("not caught:\n%s", report)
			}
		})
	}
}

// keep saves a failed test's record, disks and logs, with every finding of the check.
func keep(t *testing.T, e experiment) {
	parent, name := filepath.Split(filepath.Dir(e.dir))
	kept := filepath.Join(parent, "kestrel-failed-"+name)
	entries, unread := record.Read(e.record())
	if err := os.Rename(e.dir, kept); err != nil {
		t.Fatal(err)
	}
	t.Log("its files are kept in", kept)
	if unread == nil {
		findings, err := json.MarshalIndent(check.Check(entries, record.Opening(), e.calm, check.Crowd{}), "", "\t")
		if err := errors.Join(err, os.WriteFile(filepath.Join(kept, "findings.json"), findings, 0o600)); err != nil {
			t.Error(err)
		}
	}
}

type entry = record.Entry

func answered(kind string) func(entry) bool {
	return func(e entry) bool { return e.Kind == kind && e.Result != nil }
}

func state(s string) func(entry) bool {
	return func(e entry) bool { return e.Result != nil && e.Result.State == s }
}

func event(kind string) func(entry) bool {
	return func(e entry) bool { return e.Event != nil && e.Event.Type == kind }
}

func eachPartial(change func(*wire.Partial)) func(*entry) {
	return func(e *entry) {
		for i := range e.Result.Partials {
			change(&e.Result.Partials[i])
		}
	}
}

func refuse(reason, scope string) func(*entry) {
	return func(e *entry) {
		e.Result, e.Error = nil, &wire.Error{}
		e.Error.Data.Reason, e.Error.Data.Scope, e.Error.Data.Refused = reason, scope, scope != ""
	}
}

type lie struct {
	rule  string
	where func(entry) bool
	tell  func(*entry)
}

var lies = []lie{
	{"1 what was locked or final stays", state("final"), func(e *entry) { e.Result.Receipt.Seq++ }},
	{"1 final blocks form one signed chain", answered("block"), eachPartial(func(p *wire.Partial) { p.Header.Next++ })},
	{"1 a final block has a majority's certificate", answered("block"), func(e *entry) {
		if a := e.Result.Anchor; a != nil {
			a.Certificate.Votes = a.Certificate.Votes[:1]
		}
	}},
	{"1 a connected majority keeps finalizing", func(e entry) bool { return e.Majority }, func(e *entry) { e.End += 3_600_000 }},
	{"2 sub-blocks are as signed", answered("block"), eachPartial(func(p *wire.Partial) {
		if len(p.SubBlocks) > 1 {
			p.SubBlocks[0] = p.SubBlocks[0][:len(p.SubBlocks[0])-1]
		}
	})},
	{"2 headers commit to their sub-blocks", answered("block"), eachPartial(func(p *wire.Partial) { slices.Reverse(p.SubBlocks) })},
	{"3 outcomes are the model's", answered("block"), eachPartial(func(p *wire.Partial) {
		p.SubBlocks = append(p.SubBlocks, p.SubBlocks...)
	})},
	{"4 balances are the model's", answered("balance"), func(e *entry) { e.Result.Balance++ }},
	{"4 state roots are the model's", answered("block"), eachPartial(func(p *wire.Partial) { p.Header.StateRoot = p.Header.Parent })},
	{"4 payers signed what executes", answered("block"), eachPartial(func(p *wire.Partial) {
		for i, s := range p.SubBlocks { // The owner signs a sub-block whose last payment has another signature.
			unsigned := []byte(s[:len(s)-64])
			unsigned[len(unsigned)-40] ^= 1
			p.SubBlocks[i] = lab.ValidatorKey(int(s[32])).SignSubBlock(wire.Bytes(unsigned))
		}
	})},
	{"4 invalid payments are refused", state("accepted"), func(e *entry) { e.Invalid = true }},
	{"5 a payment is in the very next block", state("accepted"), func(e *entry) { e.End -= 2000 }},
	{"6 partial blocks come in sequence", event("partial"), func(e *entry) {
		if e.Event.Position.Seq%5 == 0 {
			*e = entry{}
		}
	}},
	{"6 each block gets one final event", event("final"), func(e *entry) {
		if e.Event.Position.Block%2 == 0 {
			*e = entry{}
		}
	}},
	{"6 a stream reaches the end", func(e entry) bool { return e.Event != nil && e.Event.Position.Seq > 20 }, func(e *entry) { *e = entry{} }},
	{"6 a subscriber gets exactly its receipts", event("partial"), func(e *entry) { e.Event.Receipts = nil }},
	{"6 stale state is not passed off as current", answered("status"), func(e *entry) { e.Result.AsOf = wire.Position{Seq: 1} }},
	{"7 a rollback is announced first", event("partial"), func(e *entry) { e.Event.Position.Hash = "another branch" }},
	{"7 without faults nothing is revoked", event("partial"), func(e *entry) { e.Event.Type = "revoked" }},
	{"8 what is refused or dropped never takes effect", state("accepted"), refuse("overloaded", "send")},
	{"8 a no for a purchase is for ever", state("final"), func(e *entry) { e.Result.State = "expired" }},
	{"8 a node does not guess", state("final"), func(e *entry) { e.Result.State = "dropped" }},
	{"8 every acceptance gets a verdict", state("final"), func(e *entry) { e.Result.State = "unknown" }},
	{"9 within capacity nothing valid is refused", state("accepted"), refuse("overloaded", "send")},
	{"9 a fault does not make a light load an overload", state("accepted"), refuse("overloaded", "send")},
	{"9 a valid payment is not called invalid", state("accepted"), refuse("expired", "send")},
	{"10 a node with an old or empty disk catches up before it answers", answered("balance"), func(e *entry) {
		e.Result.AsOf = wire.Position{Stale: true}
	}},
}

func hasBalanceProof(e entry) bool { return answered("balance")(e) && e.Result.Proof != nil }

var governedLies = []lie{
	{"1 what was locked or final stays", state("final"), func(e *entry) { e.Result.Receipt.Time += 500 }},
	{"1 an epoch begins after the block of its act", answered("block"), eachPartial(func(p *wire.Partial) { p.Header.Term %= 1 << 40 })},
	{"2 sub-blocks come once, in order and in time", answered("block"), eachPartial(func(p *wire.Partial) { p.Header.Slot += 10 })},
	{"4 the supply and the issuers are the model's", answered("governance"), func(e *entry) { e.Result.Governance.Supply++ }},
	{"4 the total changes only by issue and redemption", answered("network"), func(e *entry) { e.Result.Genesis.Supply++ }},
	{"3 outcomes are the model's", answered("network"), func(e *entry) { // so that every act lacks its authority
		e.Result.Genesis.Operators = append(e.Result.Genesis.Operators, "another", "and another")
	}},
	{"4 a balance's proof holds", hasBalanceProof, func(e *entry) { e.Result.Proof.State.Accounts++ }},
	{"9 a valid payment is not called invalid", func(e entry) bool { return e.Kind == "send" && strings.Contains(e.Client, "act") }, func(e *entry) {
		act := wire.Act{Kind: wire.Reserve, Version: 1 << 20}.Sign(e.Params.Payment[:32])
		e.Params.Payment, e.Invalid = wire.Wrap(act, 0, 0), false
		refuse("act_version_used", "send")(e)
	}},
}

var sharedLies = []lie{
	{"1 proofs prove their level", func(e entry) bool { return e.Kind == "payment" && state("final")(e) }, func(e *entry) {
		e.Result.Proof = &wire.Proof{}
	}},
	{"2 a sub-block holds all that it accepted", state("accepted"), func(e *entry) { e.Params.Payment += "more" }},
	{"6 not_before is honoured", answered("balance"), func(e *entry) { e.Params.NotBefore = e.Result.AsOf.Seq + 1 }},
	{"6 partial blocks are signed", event("partial"), func(e *entry) { e.Event.Header.Signature = e.Event.Header.Parent }},
	{"7 a revocation lists what it takes back", event("locked"), func(e *entry) {
		e.Event.Type, e.Event.Receipts = "revoked", []wire.Receipt{{ID: "never shown"}}
	}},
	{"8 a stale node answers unknown", state("final"), func(e *entry) { e.Result.State, e.Result.AsOf.Stale = "pending", true }},
}
