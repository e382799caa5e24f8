package check

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/history"
)

// wrongClocks reads entries such as "v0,v1 4s 2s 5s" by way of a faults file: nodes, offset, and from and until into the run.
func wrongClocks(entries ...string) (faults []history.Fault) {
	for _, entry := range entries {
		words := strings.Fields(entry)
		moment := func(word string) string { return runStart.Add(must(time.ParseDuration(word))).Format(time.RFC3339Nano) }
		text := fmt.Sprintf(`{"do": "clock", "nodes": ["%s"], "offset": %q, "from": %q, "until": %q}`,
			strings.ReplaceAll(words[0], ",", `", "`), words[1], moment(words[2]), moment(words[3]))
		var fault history.Fault
		if err := json.Unmarshal([]byte(text), &fault); err != nil {
			panic(err)
		}
		faults = append(faults, fault)
	}
	return faults
}

// refusedAtSix has a validator refuse, 6 s into the run, a purchase that expires at the given second.
func refusedAtSix(code api.Code, scope api.Scope, second time.Duration) func(*run) {
	return func(r *run) {
		refusal := api.Refusef(code, "no")
		refusal.Data.Scope = scope
		purchase := chain.Purchase{Amount: 1, Expiry: chain.ExpiryAt(runStart.Add(second * time.Second))}
		send := r.refuse(60, refusal)
		send.ID, send.Asked, send.Answered = purchase.ID(r.network.ID), timeOf(60), timeOf(60)
	}
}

func TestWrongClocksExcuseOnlyWhatAMajorityOfThemExplains(t *testing.T) {
	const (
		invalid = "a valid payment was refused as invalid"
		dropped = "an accepted payment was dropped, without a fault"
		halted  = "a running majority stopped finalizing"
	)
	expired := func(second time.Duration) func(*run) { return refusedAtSix(api.CodeExpired, api.ScopeSend, second) }
	forGood := func(second time.Duration) func(*run) { return refusedAtSix(api.CodeExpired, api.ScopePurchase, second) }
	tooFar := func(second time.Duration) func(*run) {
		return refusedAtSix(api.CodeExpiryTooFar, api.ScopeSend, second)
	}
	drop := func(r *run) { r.reportDropped(r.lose(60), 70) }
	halt := func(r *run) {
		r.sendLater(33 * time.Second)
		find(r, func(s *history.Send) bool { return s.Error != nil }).Invalid = true
	}
	for _, c := range []struct {
		name   string
		clocks []string
		plant  func(*run)
		rule   string // that is broken, if any
	}{
		{"expired early by right clocks", nil, expired(11), invalid},
		{"by the offset and the slack", []string{"v0,v1,v2 4s 0s 1m"}, expired(11), ""},
		{"by more", []string{"v0,v1,v2 4s 0s 1m"}, expired(12), invalid},
		{"by the refusing node's clock alone", []string{"v0 1h 0s 1m"}, expired(8), invalid},
		{"by half of the clocks", []string{"v0,v1 1h 0s 1m"}, expired(8), invalid},
		{"by half, named twice and with read nodes", []string{"v0,v1,r2,v7 1h 0s 1m", "v0,v1 1h 0s 1m"}, expired(8), invalid},
		{"by minorities in turn", []string{"v0,v1 1h 0s 5s", "v2,v3 1h 5s 1m"}, expired(8), invalid},
		{"by the least offset of a majority", []string{"v0,v1 1h 0s 1m", "v2 4s 0s 1m"}, expired(11), ""},
		{"by a greater one", []string{"v0,v1 1h 0s 1m", "v2 4s 0s 1m"}, expired(12), invalid},
		{"by clocks that disagree", []string{"v0,v1 1h 0s 1m", "v2 -1h 0s 1m"}, expired(8), invalid},
		{"by clocks that are behind", []string{"v0,v1,v2 -4s 0s 1m"}, expired(8), invalid},
		{"before the clocks were wrong", []string{"v0,v1,v2 4s 6.1s 1m"}, expired(8), invalid},
		{"while chain time holds its course", []string{"v0,v1,v2 4s 0s 3.1s"}, expired(11), ""},
		{"after that", []string{"v0,v1,v2 4s 0s 2s"}, expired(10), invalid},
		{"after that, by blocks that were final", []string{"v0,v1,v2 4s 0s 2s"}, forGood(10), ""},
		{"after that, beyond those blocks", []string{"v0,v1,v2 4s 0s 2s"}, forGood(11), invalid},

		{"too far for a majority that is behind", []string{"v0,v1,v2 -4s 0s 1m"}, tooFar(61), ""},
		{"not even for them", []string{"v0,v1,v2 -4s 0s 1m"}, tooFar(60), invalid},
		{"too far for a minority", []string{"v0,v1 -4s 0s 1m"}, tooFar(61), invalid},

		{"a drop as a majority jumps", []string{"v0,v1,v2 4s 5s 1m"}, drop, ""},
		{"a drop as a minority jumps", []string{"v0,v1 4s 5s 1m"}, drop, dropped},
		{"a drop long after the jump", []string{"v0,v1,v2 4s -5s 1m"}, drop, dropped},
		{"a drop while the chain waits for the clocks", []string{"v0,v1,v2 10s -1m -5s"}, drop, ""},

		{"slots that were jumped over", []string{"v0,v1,v2 4s 12s 1h"}, halt, ""},
		{"more slots than that", []string{"v0,v1,v2 2s 12s 1h"}, halt, halted},
		{"slots that have not yet come", []string{"v0,v1,v2 -4s 12s 1h"}, halt, ""},
		{"a halt with clocks that are merely wrong", []string{"v0,v1,v2 4s 0s 1h"}, halt, halted},
		{"a halt before the clocks were set back", []string{"v0,v1,v2 -1h 44.5s 2h"}, halt, halted},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			r := newRun().play()
			c.plant(r)
			report := r.check(t, Limits{Strict: true, Recovery: time.Second, Faults: wrongClocks(c.clocks...)})
			var broken []string
			for _, v := range report.Violations {
				broken = append(broken, v.Rule)
			}
			if strings.Join(broken, "; ") != c.rule {
				t.Fatalf("want %q, got %v", c.rule, report)
			}
		})
	}
}

func TestOnlyAClockHasAnOffsetAndItMust(t *testing.T) {
	r := newRun().play()
	for _, fault := range []history.Fault{{Do: history.DoClock}, {Do: "clocks", Offset: 1}} {
		if _, err := Files(t.Context(), []string{r.save(t, r.records)}, Limits{Faults: []history.Fault{fault}}); err == nil {
			t.Errorf("%+v passed", fault)
		}
	}
}
