package dashboard

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/load"
)

func TestOnlyThePageItselfReachesTheControls(t *testing.T) {
	const own, json = "127.0.0.1:7300", "application/json"
	for _, c := range []struct {
		name, method, host, origin, site, kind string
		obeyed                                 bool
	}{
		{"the page", "POST", own, "http://" + own, "same-origin", json, true},
		{"the page as localhost", "POST", "localhost:7300", "http://localhost:7300", "same-origin", json, true},
		{"a script", "POST", own, "", "", json, true},
		{"another site", "POST", own, "https://evil.example", "cross-site", json, false},
		{"another site, in an old browser", "POST", own, "https://evil.example", "", json, false},
		{"another port", "POST", own, "http://127.0.0.1:8080", "same-site", json, false},
		{"another port, in an old browser", "POST", own, "http://127.0.0.1:8080", "", json, false},
		{"a sandboxed frame", "POST", own, "null", "", json, false},
		{"a form that names no origin", "POST", own, "", "", "text/plain", false},
		{"a rebound name", "POST", "evil.example:7300", "http://evil.example:7300", "same-origin", json, false},
		{"a rebound name that reads", "GET", "evil.example:7300", "", "same-origin", "", false},
		{"a name that starts like ours", "POST", "localhost.evil.example", "http://localhost.evil.example", "same-origin", json, false},
	} {
		obeyed := false
		handler := guard(control(func(context.Context, trafficRequest) (bool, error) {
			obeyed = true
			return true, nil
		}))
		request := httptest.NewRequest(c.method, "http://"+c.host+"/devnet/traffic", strings.NewReader(`{"rate": 1}`))
		request.Header = http.Header{"Origin": {c.origin}, "Sec-Fetch-Site": {c.site}, "Content-Type": {c.kind}}
		response := httptest.NewRecorder()
		handler.ServeHTTP(response, request)
		if obeyed != c.obeyed || response.Header().Get("Access-Control-Allow-Origin") != "" {
			t.Errorf("%s: obeyed is %t, with %d %v", c.name, obeyed, response.Code, response.Header())
		}
	}
}

func TestARevokedPaidIsSentAgainAndDoesNotCount(t *testing.T) {
	var watch stopwatch
	at := func(ms int64) time.Time { return time.UnixMilli(1_000_000 + ms) }
	p := watch.start(&purchase{id: chain.ID{1}}, at(0))
	hear := func(ms int64, kind api.EventType, seq uint64) {
		receipts := []api.Receipt{{Receipt: chain.Receipt{ID: p.id, Outcome: chain.Paid}}}
		watch.hear(&api.Event{Type: kind, Position: chain.Position{Seq: seq}, Receipts: receipts}, at(ms))
	}

	hear(100, api.EventPartial, 7)
	if due := watch.overdue(at(700)); len(due) != 0 {
		t.Error("a purchase that stands was sent again")
	}
	hear(750, api.EventRevoked, 6)
	hear(760, api.EventFinal, 10)
	if due := watch.overdue(at(800)); len(due) != 1 {
		t.Error("a revoked purchase was not sent again")
	}
	hear(900, api.EventPartial, 12)
	hear(1200, api.EventFinal, 15)
	if seconds := watch.seconds(at(2000)); len(seconds) != 1 || seconds[0].Paid.P99 != 900 || seconds[0].Final.P99 != 1200 {
		t.Errorf("the waits are %+v", seconds)
	}
}

func TestALostPurchaseHoldsBackItsSecondAndThenCountsAsInfinite(t *testing.T) {
	var watch stopwatch
	began := time.Unix(1000, 0)
	watch.start(&purchase{id: chain.ID{1}}, began)
	watch.end(watch.start(&purchase{id: chain.ID{2}}, began), 100, 500)
	if seconds := watch.seconds(began.Add(5 * time.Second)); len(seconds) != 0 {
		t.Errorf("an unfinished second shows as %+v", seconds)
	}
	late := began.Add(giveUpAfter + time.Second)
	watch.overdue(late)
	if seconds := watch.seconds(late); len(seconds) != 1 || seconds[0].Paid.P99 != load.Forever {
		t.Errorf("the waits are %+v", seconds)
	}
}
