package client_test

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/lab/chance"
	"kestrel/internal/lab/memnet"
)

// A habit alters every answer of one method in the same way.
type habit struct {
	mu  sync.Mutex
	how string
	// sample is the longest true answer so far.
	sample map[string]any
}

var inventedErrors = map[string]*api.Error{
	"forbidden": api.Errorf(api.CodeForbidden, ""), "invalid_params": api.Errorf(api.CodeInvalidParams, ""), "no_method": api.Errorf(api.CodeNoMethod, ""),
	"pruned": api.Errorf(api.CodePruned, ""), "behind": api.Errorf(api.CodeBehind, ""), "overloaded": api.Errorf(api.CodeOverloaded, ""),
	"a denial": api.Deny(chain.KeyUnknown), "chain_ended": api.Errorf(api.CodeEnded, ""), "rate_limited": api.Errorf(api.CodeRateLimited, "").After(time.Second),
}

// bareStates each take the place of an answer that has a state.
var bareStates = []string{"pending", "dropped", "expired", "cancelled"}

func (h *habit) alter(answer any) any {
	time.Sleep(50 * time.Millisecond) // Or a client that asks again at once would stop the clock.
	h.mu.Lock()
	defer h.mu.Unlock()
	if told, _ := answer.(map[string]any); told["state"] != nil && slices.Contains(bareStates, h.how) {
		return map[string]any{"id": told["id"], "state": h.how, "as_of": told["as_of"]}
	}
	if invented := inventedErrors[h.how]; invented != nil {
		return invented
	}
	all := alterations(answer)
	if h.how == "" && len(all) > len(h.sample) {
		h.sample = all
	}
	if altered, fits := all[h.how]; fits {
		return altered
	}
	return answer
}

func (h *habit) take(how string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.how = how
}

// draw returns each error, and one alteration of each member. Of a list's items it takes one.
func (h *habit) draw(random *rand.Rand) []string {
	h.mu.Lock()
	defer h.mu.Unlock()
	byMember, noDigits := map[string][]string{}, func(r rune) bool { return r >= '0' && r <= '9' }
	for _, how := range slices.Sorted(maps.Keys(h.sample)) {
		path, _, _ := strings.Cut(how, " ")
		member := strings.Join(strings.FieldsFunc(path, noDigits), "")
		byMember[member] = append(byMember[member], how)
	}
	drawn := slices.Sorted(maps.Keys(inventedErrors))
	if byMember[".state"] != nil {
		drawn = append(drawn, bareStates...)
	}
	for _, member := range slices.Sorted(maps.Keys(byMember)) {
		if ways := byMember[member]; !raceDetector || strings.Count(member, ".") < 2 {
			drawn = append(drawn, pick(random, ways...))
		}
	}
	return drawn
}

// payAfterAnOldDecline pays a request again whose first attempt was declined, and whose second has paid.
func payAfterAnOldDecline(ctx context.Context, m *market) (any, error) {
	misled := m.Client
	m.Client = m.anotherClient()
	defer func() { m.Client.Close(); m.Client = misled }()
	request := m.sell(client.Sale{Amount: 1})
	poor := chain.NewKey([32]byte(request.ID()))
	tap := func() (client.Receipt, error) {
		purchase, err := m.PurchaseFor(m.ctx, request, poor.Account())
		must(m.t, err)
		signed, err := client.SignOffline(m.ctx, poor, purchase, m.Client.Lanes()...)
		must(m.t, err)
		return m.Relay(m.ctx, signed, chain.Locked)
	}
	equal(m.t, errorOf(tap()) != nil, true)
	topUp, err := m.Prepare(client.Order{Payer: m.customer.Account(), Payee: poor.Account(), Amount: 1})
	must(m.t, err)
	must(m.t, errorOf(m.pay(topUp, chain.Locked)))
	paid, err := tap()
	must(m.t, err)
	again, err := misled.PayRequest(ctx, poor, request, client.PayOptions{Level: chain.Locked})
	return again.ID == paid.ID, err
}

// A node keeps to one lie. Alone, it gets nothing false believed. Beside an honest node, the call gives the truth.
func TestNoLastingLieIsBelievedOrKeepsACallFromEnding(t *testing.T) {
	all := maps.Clone(questions)
	all[api.MethodRequest] = func(ctx context.Context, m *market) (any, error) {
		paid, err := m.AwaitRequest(ctx, m.link, chain.Final)
		if err == nil && paid.Record != nil { // The ledger proves what a node calls pruned.
			paid, err = m.Await(ctx, paid.ID, chain.Final)
		}
		return m.gist(paid, err)
	}
	for _, method := range []string{api.MethodNetwork, api.MethodStatus, api.MethodRequest} {
		all[method+" after an old decline"] = payAfterAnOldDecline
	}
	for name, question := range all {
		memnet.Run(t, name, func(t *testing.T) {
			m, liar := openMarket(t, newEpoch), new(habit)
			m.stopIndex()
			urls, nothing := []string{m.altering(strings.Fields(name)[0], liar.alter), m.urls[0]}, func(context.Context) error { return nil }
			want, _, err := m.ask(question, urls, time.Minute, nothing)
			must(t, err)
			for _, how := range liar.draw(chance.For(t)) {
				if name == api.MethodRecords && how == ".records list" { // Absence has no proof.
					continue
				}
				liar.take(how)
				if got, decided, _ := m.ask(question, urls[:1], 2*time.Second, nothing); decided && got != want {
					t.Errorf("alone, %s: got %.200s", how, got)
				}
				if got, _, err := m.ask(question, urls, 30*time.Second, nothing); got != want {
					t.Errorf("beside an honest node, %s: got %s (%v)", how, got[max(len(got)-200, 0):], err)
				}
			}
		})
	}
}
