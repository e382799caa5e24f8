package rpc_test

import (
	"reflect"
	"testing"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/node/rpc"
)

// sameInBothEncodings asks in a record and in JSON, and reports whether that gave a result.
func sameInBothEncodings[Result any](m *market, text *client.Conn, method string, params any) bool {
	m.t.Helper()
	var got, want Result
	gotErr, wantErr := m.conn.Call(m.t.Context(), method, params, &got), text.Call(m.t.Context(), method, params, &want)
	if !reflect.DeepEqual(got, want) || !reflect.DeepEqual(gotErr, wantErr) {
		m.t.Fatalf("%s %+v gives\n%+v, %v\nand in JSON\n%+v, %v", method, params, got, gotErr, want, wantErr)
	}
	return gotErr == nil
}

func TestACompactQuestionGetsTheSameAnswerAsOneInJSON(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		m := newMarket(t, chain.LatestProtocol, rpc.Limits{})
		text, err := client.DialJSON(t.Context(), m.node.URL, client.Config{DialContext: m.DialContext})
		must(t, err)
		defer text.Close()
		m.trade(30)
		m.node.Propose(m.offer(8)...)
		m.node.Settle()
		answered := map[string]int{}
		count := func(method string, ok bool) {
			if ok {
				answered[method]++
			}
		}
		for _, stale := range []bool{false, true} {
			m.node.SetHealth(true, stale)
			for i, o := range m.orders {
				count(api.MethodAbsence, (o.Request == nil || !o.Request.IsLasting()) && sameInBothEncodings[api.Absence](m, text, api.MethodAbsence, o.AbsenceParams))
				if o.Request != nil {
					count(api.MethodRequest, sameInBothEncodings[api.Payment](m, text, api.MethodRequest, api.RequestParams{Request: *o.Request, Proof: true}))
					continue
				}
				question := api.PaymentParams{ID: o.ID, Proof: i%3 > 0, Wait: chain.Level(i % 4), TimeoutMS: 1, LastSlot: chain.Slot(i % 2)}
				count(api.MethodPayment, sameInBothEncodings[api.Payment](m, text, api.MethodPayment, question))
			}
		}
		equal(t, len(answered), 3)
	})
}
