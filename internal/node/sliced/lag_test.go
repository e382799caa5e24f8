package sliced

import (
	"context"
	"encoding/json"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/state/replica"
	"kestrel/internal/state/store"
)

// The node has its final blocks from the quicker parent, and may ask the slower.
func TestASlowParentsAnswerDoesNotTakeFinalityBack(t *testing.T) {
	test(t, func(f *fixture) {
		n := f.start(nil, keeper).current()
		conn := must(client.DialWith(f.Context(), f.Nodes[0].URL, client.Config{DialContext: f.DialContext}))
		defer conn.Close()
		type exchange struct {
			params any
			// waits says that the parent can be told to catch up first.
			waits bool
			old   json.RawMessage
		}
		exchanges := map[string]*exchange{
			api.MethodBalance:  {params: &api.BalanceParams{Account: f.Address(shop), Level: chain.Locked}, waits: true},
			api.MethodBalances: {params: &api.BalancesParams{Accounts: []chain.Address{f.Address(shop)}}, waits: true},
			api.MethodRecords:  {params: &api.RecordsParams{Keys: []chain.RecordKey{chain.HomeKey(f.Address(shop))}, Level: chain.Locked}, waits: true},
			api.MethodPayment:  {params: &api.PaymentParams{ID: f.Signed(f.purchase(shopper, stranger))[0].ID}},
		}
		for method, e := range exchanges {
			if err := conn.Call(f.Context(), method, e.params, &e.old); err != nil {
				f.Fatal(err)
			}
		}
		time.Sleep(3 * chain.SlotDuration)
		n.stop()
		held := must(replica.OpenSliced(n.config.Genesis, store.New(n.config.Disk), n.config.Slices, replica.Options{}))
		held.Show(held.Head().Header.Seq)
		final := held.Tip(chain.Final).Seq
		for method, e := range exchanges {
			var seen struct {
				NotBefore uint64   `json:"not_before"`
				AsOf      api.AsOf `json:"as_of"`
			}
			q := question{chain: held.Sliced, current: func() bool { return true }, call: func(_ context.Context, _ string, params, result any) error {
				_ = json.Unmarshal(must(json.Marshal(params)), &seen) // The checks below would fail.
				return client.Decode(e.old, result)
			}}
			_ = json.Unmarshal(must(json.Marshal(must(q.ask(f.Context(), e.params)))), &seen)
			if seen.AsOf.Seq >= final || !seen.AsOf.Stale || e.waits && seen.NotBefore != final {
				f.Errorf("%s, with %d final: %+v", method, final, seen)
			}
		}
	})
}
