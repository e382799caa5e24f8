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

func atStaleNode(refuse func(*run)) func(*run) {
	return func(r *run) {
		refuse(r)
		find(r, func(s *history.Send) bool { return s.Error != nil }).Error.Data.AsOf = &api.AsOf{Stale: true}
	}
}

func TestWrongClocksExcuseNothing(t *testing.T) {
	const (
		invalid    = "a valid payment was refused as invalid"
		turnedAway = "a valid payment was turned away, without a fault"
		dropped    = "an accepted payment was dropped, without a fault"
		halted     = "a running majority stopped finalizing"
	)
	halt := func(r *run) {
		r.sendLater(33 * time.Second)
		find(r, func(s *history.Send) bool { return s.Error != nil }).Invalid = true
	}
	for _, clocks := range [][]string{
		nil,
		{"v0,v1 1h 0s 1m"},
		{"v0,v1,v2 4s 0s 1m"},
		{"v0,v1,v2 4s 0s 2s"},
		{"v0,v1,v2 4s 5s 1m"},
		{"v0,v1,v2 4s 12s 1h"},
		{"v0,v1,v2 -4s 0s 1m"},
		{"v0,v1,v2 -4s 12s 1h"},
		{"v0,v1,v2 10s -1m -5s"},
		{"v0,v1,v2,v3,r0 2m 5s 9s", "v0,v1,v2 -90s 15s 1h"},
	} {
		for _, c := range []struct {
			name  string
			plant func(*run)
			rule  string // that is broken, if any
		}{
			{"expired within the slack", refusedAtSix(api.CodeExpired, api.ScopeSend, 7), ""},
			{"expired early", refusedAtSix(api.CodeExpired, api.ScopeSend, 8), invalid},
			{"expired early for good", refusedAtSix(api.CodeExpired, api.ScopePurchase, 8), invalid},
			{"expired at a stale node", atStaleNode(refusedAtSix(api.CodeBehind, api.ScopeSend, 7)), ""},
			{"behind, though not expired", atStaleNode(refusedAtSix(api.CodeBehind, api.ScopeSend, 8)), turnedAway},
			{"behind, though not stale", refusedAtSix(api.CodeBehind, api.ScopeSend, 7), turnedAway},
			{"behind, though long settled", atStaleNode(func(r *run) {
				r.refuse(110, api.Refusef(api.CodeBehind, "no")).ID = r.send(10, ordinary).ID
			}), "a settled purchase, sent again, did not get its receipt"},
			{"too far within the slack", refusedAtSix(api.CodeExpiryTooFar, api.ScopeSend, 65), ""},
			{"not too far", refusedAtSix(api.CodeExpiryTooFar, api.ScopeSend, 64), invalid},
			{"cut off", refusedAtSix(api.CodeCutOff, api.ScopeSend, 16), turnedAway},
			{"dropped", func(r *run) { r.reportDropped(r.lose(60), 70) }, dropped},
			{"halted", halt, halted},
		} {
			t.Run(fmt.Sprint(c.name, clocks), func(t *testing.T) {
				t.Parallel()
				r := newRun().play()
				c.plant(r)
				report := r.check(t, Limits{Strict: true, Recovery: time.Second, Faults: wrongClocks(clocks...)})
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
}

func TestOnlyAClockHasAnOffsetAndItMust(t *testing.T) {
	r := newRun().play()
	for _, fault := range []history.Fault{{Do: history.DoClock}, {Do: "clocks", Offset: 1}} {
		if _, err := Files(t.Context(), []string{r.save(t, r.records)}, Limits{Faults: []history.Fault{fault}}); err == nil {
			t.Errorf("%+v passed", fault)
		}
	}
}

// setHostClockBack makes it as if the host's clock had been behind chain time for the whole run.
func (r *run) setHostClockBack(by time.Duration) {
	r.chainAhead = by
	shift := func(e *history.Exchange) { e.Asked, e.Answered = e.Asked.Add(-by), e.Answered.Add(-by) }
	for _, record := range r.records {
		switch record := record.(type) {
		case *history.Send:
			shift(&record.Exchange)
		case *history.Answer:
			shift(&record.Exchange)
		case *history.Balance:
			shift(&record.Exchange)
		case *history.Tip:
			shift(&record.Exchange)
		case *history.Subscribed:
			shift(&record.Exchange)
		case *history.Event:
			record.At = record.At.Add(-by)
		}
	}
}

func TestChainTimeIsJudgedFromItsOffsetAtTheStart(t *testing.T) {
	const invalid = "a valid payment was refused as invalid"
	halt := func(r *run) {
		r.sendLater(33 * time.Second)
		find(r, func(s *history.Send) bool { return s.Error != nil }).Invalid = true
	}
	for _, ahead := range []time.Duration{3 * time.Hour, -3 * time.Hour} {
		for name, c := range map[string]struct {
			plant func(*run)
			rule  string // that is broken, if any
		}{
			"expired on time":  {refusedAtSix(api.CodeExpired, api.ScopeSend, 7), ""},
			"truly too far":    {refusedAtSix(api.CodeExpiryTooFar, api.ScopeSend, 65), ""},
			"chain time gains": {refusedAtSix(api.CodeExpired, api.ScopeSend, 8), invalid},
			"chain time loses": {refusedAtSix(api.CodeExpiryTooFar, api.ScopeSend, 64), invalid},
			"halted":           {halt, "a running majority stopped finalizing"},
		} {
			t.Run(fmt.Sprint(name, " ", ahead), func(t *testing.T) {
				t.Parallel()
				r := newRun().play()
				c.plant(r)
				r.setHostClockBack(ahead)
				report := r.check(t, Limits{Strict: true})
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
}
