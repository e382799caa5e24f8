package validator

import (
	"testing"

	"kestrel/api"
	"kestrel/internal/lab/memnet"
)

func TestASendIsTracedWhereItEnteredAndAtItsLane(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		n := newNetwork(t, 3)
		n.pay(1, 0)
		payment := n.sign(n.purchase(), 0)
		forged := *payment
		forged.Nonce++
		if _, err := n.send(1, &forged); err == nil {
			t.Fatal("a forged payment is accepted")
		}
		seq := must(n.send(1, payment)).Receipt.Seq
		n.expectPaid(0, 2)
		n.expectPaid(2, 2)
		for v := range 3 {
			var trace api.Trace
			must(0, n.members[v].Call(t.Context(), api.MethodTrace, api.TraceParams{ID: payment.ID, Seq: seq}, &trace))
			if trace.Provisional == 0 || trace.Locked < trace.Provisional {
				t.Errorf("validator %d has no times: %+v", v, trace)
			}
			if v == 2 {
				if len(trace.Sends) > 0 {
					t.Errorf("a bystander has %+v", trace.Sends)
				}
			} else if s := trace.Sends; len(s) != 2 || s[0].Error != "bad_signature" || s[1].Error != "" || s[1].Forwarded != (v == 0) || s[1].Answered > trace.Provisional {
				t.Errorf("validator %d has %+v", v, trace)
			}
		}
	})
}
