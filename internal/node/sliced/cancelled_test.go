package sliced

import (
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
)

func TestALinkStaysCancelledWhenTheParentLacksTheReceipt(t *testing.T) {
	test(t, func(f *fixture) {
		full := f.client(f.URLs()...)
		link := must(full.NewRequest(f.Context(), sale(f, stranger, time.Hour)))
		cancellation := must(full.CancelRequest(f.Context(), f.AccountKeys[stranger], link, chain.Final))
		time.Sleep(chain.MaxLifetime + 5*time.Second)
		parent := f.young().URL
		n := f.start(func(c *Config) { c.Parents = []string{parent} }, keeper).current()
		f.wantCode(n.call(api.MethodPayment, api.PaymentParams{ID: cancellation.ID}, nil), api.CodePruned)
		var answer api.Payment
		if err := n.call(api.MethodRequest, api.RequestParams{Request: link}, &answer); err != nil || answer.State != api.StateCancelled {
			f.Fatal(answer, err)
		}
	})
}
