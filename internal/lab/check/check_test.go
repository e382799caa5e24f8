package check

import (
	"errors"
	"os"
	"slices"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/history"
)

func (r *run) check(t *testing.T, limits Limits) *Report {
	t.Helper()
	report, err := Files(t.Context(), []string{r.save(t, r.records)}, limits)
	if err != nil {
		t.Fatal(err)
	}
	return report
}

func TestAFlawlessRunPasses(t *testing.T) {
	report := newRun().play().check(t, Limits{Strict: true, Verdict: 1500 * time.Millisecond})
	want := Figures{Blocks: 24, StateRoots: 23, Payments: 360, Sends: 360, Events: 720, Balances: 120, Tips: 2, SlowestVerdictMS: 480}
	if len(report.Violations) > 0 || report.Figures != want {
		t.Fatalf("got %v\nwant %v", report, want)
	}
}

func TestWhatThePromisesAllowPasses(t *testing.T) {
	for name, change := range map[string]func(r *run){
		"two lanes in one partial block": func(r *run) {
			*r = *newRun()
			r.addSubBlock()
			r.play()
		},
		"a drop and a revocation during a fault": func(r *run) {
			r.fault("kill", 30, 40, "v0")
			r.reportDropped(r.lose(32), 40)
			r.detour(32)
			r.refuse(35, api.Refusef(api.CodeCutOff, "alone"))
		},
		"a revocation that cannot list its receipts": func(r *run) {
			r.fault("isolate", 30, 40, "v0", "v1")
			revocation := r.detour(32)
			revocation.Receipts, revocation.Incomplete = nil, true
		},
		"a refusal of bytes that another send got accepted": func(r *run) {
			again := *r.send(33, ordinary)
			again.Reply, again.Error = nil, api.Refusef(api.CodeOverloaded, "full").After(time.Second)
			r.add(&again)
		},
		"a lost reply to a send that took effect": func(r *run) {
			r.fault("kill", 30, 40, "v1")
			r.send(33, ordinary).Reply = nil
		},
		"a refusal of a bad payment": func(r *run) { r.refuse(33, api.Refusef(api.CodeBadSignature, "no")).Invalid = true },
		"a true expiry": func(r *run) {
			r.answer(80, 0, history.Reply{ID: r.pay(33, 0, 5).ID, State: api.StateExpired, Scope: api.ScopePurchase})
		},
		"old state that says so": func(r *run) {
			r.stall(true)
			old := r.balance("r0", 100, 5)
			old.Result.AsOf.Stale = true
			r.add(old)
		},
		"a halt without a majority": func(r *run) {
			r.add(&history.Fault{Do: "kill", Nodes: []string{"v0", "v1"}, From: timeOf(120)})
			r.sendLater(time.Minute)
		},
		"a chain without receipts": func(r *run) {
			for seq := range r.wholes[1:] {
				r.partial(uint64(seq+1)).Outcomes, r.partial(uint64(seq+1)).Reasons = nil, nil
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRun().play()
			change(r)
			if report := r.check(t, Limits{}); len(report.Violations) > 0 {
				t.Fatal(report)
			}
		})
	}
}

func TestEachPlantedViolationIsCaught(t *testing.T) {
	for promise := Durable; promise <= SafeReturn; promise++ {
		if !slices.ContainsFunc(plants, func(p plant) bool { return p.promise == promise }) {
			t.Errorf("nothing is planted against %v", promise)
		}
	}
	for _, p := range plants {
		t.Run(p.name, func(t *testing.T) {
			t.Parallel()
			r := newRun()
			if p.inChain != nil {
				p.inChain(r)
			}
			if r.play(); p.inRecords != nil {
				p.inRecords(r)
			}
			shared := p.limits
			shared.SharedMachine = !p.tolerable
			report := r.check(t, shared)
			for _, report := range []*Report{report, r.check(t, p.limits)} {
				if !slices.ContainsFunc(report.Violations, func(v Violation) bool { return v.Promise == p.promise && v.Rule == p.rule }) {
					t.Fatalf("want %v: %s\ngot %v", p.promise, p.rule, report)
				}
			}
			for _, v := range report.Violations {
				if v.Promise != p.promise && v.Promise != p.also && p.also != anyOther {
					t.Errorf("also blamed %v", v)
				}
			}
		})
	}
}

func TestAHistoryThatLacksSomethingFails(t *testing.T) {
	for name, change := range map[string]func(r *run){
		"the chain":       func(r *run) { remove(r, func(*history.Partial) bool { return true }) },
		"the opening":     func(r *run) { remove(r, func(*history.Opening) bool { return true }) },
		"a partial block": func(r *run) { r.removeRecord(r.partial(33)) },
		"sub-blocks":      func(r *run) { r.partial(33).SubBlocks = nil },
		"the last anchor": func(r *run) { r.partial(120).Anchor = nil },
		"sends":           func(r *run) { remove(r, func(*history.Send) bool { return true }) },
		"events":          func(r *run) { remove(r, func(*history.Event) bool { return true }) },
		"subscriptions":   func(r *run) { remove(r, func(*history.Subscribed) bool { return true }) },
		"every position":  func(r *run) { find(r, func(*history.Subscribed) bool { return true }).Params.Quiet = true },
		"tips":            func(r *run) { remove(r, func(*history.Tip) bool { return true }) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRun().play()
			change(r)
			if _, err := Files(t.Context(), []string{r.save(t, r.records)}, Limits{}); !errors.Is(err, ErrIncomplete) {
				t.Fatalf("got %v", err)
			}
		})
	}
}

func TestATruncatedHistoryFails(t *testing.T) {
	r := newRun().play()
	path := r.save(t, r.records)
	if err := os.Truncate(path, must(os.Stat(path)).Size()-9); err != nil {
		t.Fatal(err)
	}
	if _, err := Files(t.Context(), []string{path}, Limits{}); !errors.Is(err, history.ErrDamaged) {
		t.Fatalf("got %v", err)
	}
}

func TestHostsAreCheckedTogether(t *testing.T) {
	r := newRun().play()
	var wallets []history.Record
	remove(r, func(s *history.Send) bool {
		s.Asked, s.Answered = s.Asked.Add(80*time.Millisecond), s.Answered.Add(80*time.Millisecond)
		wallets = append(wallets, s)
		return s.Lane < 2
	})
	wallets = slices.DeleteFunc(wallets, func(s history.Record) bool { return s.(*history.Send).Lane >= 2 })
	paths := []string{r.save(t, wallets), r.save(t, r.records)}
	if report := must(Files(t.Context(), paths, Limits{Strict: true})); len(report.Violations) > 0 {
		t.Errorf("together: %v", report)
	}
	if report := must(Files(t.Context(), paths[1:], Limits{})); report.Count() != 180 || report.Violations[0].Promise != SoundLedger {
		t.Errorf("with a host left out: %v", report)
	}

	fork := newRun()
	fork.spoil(true, func(sub *chain.SubBlock) { sub.Parent[0]++ })
	fork.buildChain()
	fork.recordChain()
	report := must(Files(t.Context(), append(paths, fork.save(t, fork.records)), Limits{}))
	if len(report.Violations) != 1 || report.Violations[0].Rule != "two final chains differ" {
		t.Errorf("with a fork: %v", report)
	}
}
