package check

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"sync"

	"kestrel/chain"
)

// A Promise is one of the ten that Kestrel makes.
type Promise int

// The promises, by their published numbers.
const (
	Durable Promise = iota + 1
	WholeSubBlocks
	AtMostOnce
	SoundLedger
	Included
	HonestStream
	AnnouncedRollback
	Verdicts
	HonestRefusals
	SafeReturn
)

var promiseNames = []string{
	Durable:           "nothing final is lost",
	WholeSubBlocks:    "sub-blocks stay whole and in order",
	AtMostOnce:        "no payment executes twice",
	SoundLedger:       "only signed payments execute, and money is conserved",
	Included:          "every lane gets into the next block",
	HonestStream:      "streams have no gaps, and stale state says so",
	AnnouncedRollback: "every rollback is announced",
	Verdicts:          "every acceptance gets a true verdict",
	HonestRefusals:    "nothing valid is refused within capacity",
	SafeReturn:        "a returning node catches up before it answers",
}

func (p Promise) String() string { return fmt.Sprintf("promise %d (%s)", int(p), promiseNames[p]) }

// A Violation is one rule of a promise that was broken, perhaps many times.
type Violation struct {
	Promise Promise `json:"promise"`
	Rule    string  `json:"rule"`
	Count   int     `json:"count"`
	// Evidence describes the first few cases.
	Evidence []string `json:"evidence"`
}

func (v Violation) String() string {
	return fmt.Sprintf("%v: %s (×%d)\n    %s", v.Promise, v.Rule, v.Count, strings.Join(v.Evidence, "\n    "))
}

// A Report is what a check found.
type Report struct {
	Violations []Violation `json:"violations"`
	// KnownIssues are broken promises that docs/known-issues.md lists. With Limits.Strict they are violations.
	KnownIssues []Violation `json:"known_issues,omitempty"`
	// Tolerated are the broken promises that a shared machine may explain. There are none unless Limits says that it was one.
	Tolerated []Violation `json:"tolerated,omitempty"`
	Figures   Figures     `json:"figures"`
}

// Figures say how much was checked, and measure what depends on the machine's speed.
type Figures struct {
	Blocks   uint64 `json:"blocks"`
	Payments int    `json:"payments"`
	// Captures, Refunds and ByAddedKeys count such payments among the paid ones.
	Refunds     int `json:"refunds,omitzero"`
	Captures    int `json:"captures,omitzero"`
	ByAddedKeys int `json:"by_added_keys,omitzero"`
	Sends       int `json:"sends"`
	Events      int `json:"events"`
	Answers     int `json:"answers"`
	Balances    int `json:"balances"`
	Tips        int `json:"tips"`
	Proofs      int `json:"proofs"`
	Absences    int `json:"absences"`
	StateRoots  int `json:"state_roots"`
	Faults      int `json:"faults"`
	// Dropped counts acceptances that the chain does not hold, and Revocations the events of that type.
	Dropped     int `json:"dropped"`
	Revocations int `json:"revocations"`
	// NeverFinal counts the purchases that a subscriber was shown as paid, and that the chain never paid. NeverFinalValue sums them.
	// NeverFinalDeclined is the part of that which did execute again, and was declined.
	NeverFinal         int          `json:"never_final"`
	NeverFinalValue    chain.Amount `json:"never_final_value"`
	NeverFinalDeclined chain.Amount `json:"never_final_declined"`
	// Excused counts the refusals as overloaded, which only a load within capacity rules out.
	Excused          int   `json:"excused"`
	SlowestVerdictMS int64 `json:"slowest_verdict_ms"`
	// LongestHaltMS is the longest run of slots without a block while a majority was up.
	LongestHaltMS int64 `json:"longest_halt_ms"`
}

func (f *Figures) countKinds(p *chain.Payment, outcome chain.Outcome) {
	if outcome == chain.Paid && p.IsRefund() {
		f.Refunds++
	}
	if outcome == chain.Paid && p.IsCapture() {
		f.Captures++
	}
	if outcome == chain.Paid && p.Signer != (chain.Address{}) {
		f.ByAddedKeys++
	}
}

// addClients adds what the check of one history of clients has counted.
func (f *Figures) addClients(other *Figures) {
	f.Sends += other.Sends
	f.Events += other.Events
	f.Answers += other.Answers
	f.Balances += other.Balances
	f.Tips += other.Tips
	f.Proofs += other.Proofs
	f.Absences += other.Absences
	f.Dropped += other.Dropped
	f.Revocations += other.Revocations
	f.Excused += other.Excused
}

func (f Figures) String() string {
	return fmt.Sprintf("checked %d blocks, %d state roots, %d payments, %d sends, %d events, %d answers, %d proofs, %d absences, %d balances and %d tips, under %d faults\n"+
		"%d dropped, %d revocations, %d refusals excused as overload; slowest verdict %d ms, longest halt %d ms\n"+
		"%d shown as paid and never paid in the chain, worth %v, of which %v was declined",
		f.Blocks, f.StateRoots, f.Payments, f.Sends, f.Events, f.Answers, f.Proofs, f.Absences, f.Balances, f.Tips, f.Faults,
		f.Dropped, f.Revocations, f.Excused, f.SlowestVerdictMS, f.LongestHaltMS, f.NeverFinal, f.NeverFinalValue, f.NeverFinalDeclined)
}

func (r *Report) String() string {
	lines := []string{r.Figures.String()}
	for _, v := range r.Tolerated {
		lines = append(lines, "tolerated on a shared machine: "+v.String())
	}
	for _, v := range r.Violations {
		lines = append(lines, v.String())
	}
	total := fmt.Sprintf("%d violations", r.Count())
	for _, v := range r.KnownIssues {
		lines = append(lines, "known issue: "+v.String())
	}
	if len(r.KnownIssues) > 0 {
		total += ", apart from the known issues above, on which --strict fails"
	}
	return strings.Join(append(lines, total), "\n")
}

// Count returns how many times any rule was broken.
func (r *Report) Count() (n int) {
	for _, v := range r.Violations {
		n += v.Count
	}
	return n
}

// maxEvidence is how many cases of each rule a report describes.
const maxEvidence = 3

// findings gathers violations, from any goroutine.
type findings struct {
	mu    sync.Mutex
	found []Violation
}

// violate notes one case of a broken rule, and formats its evidence.
func (f *findings) violate(promise Promise, rule, format string, args ...any) {
	f.violateTimes(1, promise, rule, format, args...)
}

func (f *findings) violateTimes(times int, promise Promise, rule, format string, args ...any) {
	f.mu.Lock()
	defer f.mu.Unlock()
	v := f.of(promise, rule)
	v.Count += times
	if len(v.Evidence) < maxEvidence {
		v.Evidence = append(v.Evidence, fmt.Sprintf(format, args...))
	}
}

func (f *findings) of(promise Promise, rule string) *Violation {
	i := slices.IndexFunc(f.found, func(v Violation) bool { return v.Promise == promise && v.Rule == rule })
	if i < 0 {
		i, f.found = len(f.found), append(f.found, Violation{Promise: promise, Rule: rule})
	}
	return &f.found[i]
}

// merge needs both to be at rest.
func (f *findings) merge(later *findings) {
	for _, more := range later.found {
		v := f.of(more.Promise, more.Rule)
		v.Count, v.Evidence = v.Count+more.Count, append(v.Evidence, more.Evidence[:min(len(more.Evidence), maxEvidence-len(v.Evidence))]...)
	}
}

func (f *findings) violations() []Violation {
	sorted := append([]Violation{}, f.found...)
	slices.SortFunc(sorted, func(a, b Violation) int {
		return cmp.Or(cmp.Compare(a.Promise, b.Promise), cmp.Compare(a.Rule, b.Rule))
	})
	return sorted
}
