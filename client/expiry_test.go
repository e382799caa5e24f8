package client_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/node/rpc"
)

type changes = map[string]func(result any) any

func always(answer any) func(any) any { return func(any) any { return answer } }

func withoutTime(status any) any {
	status.(map[string]any)["slot"] = 0
	return status
}

func stillPending(result any) any {
	time.Sleep(100 * time.Millisecond)
	answer := result.(map[string]any)
	return map[string]any{"id": answer["id"], "state": api.StatePending, "as_of": answer["as_of"]}
}

// changed returns a way to the first node that changes its answers to some methods. A send's answer is an error here, and no other is.
func (f *fixture) changed(all changes) string {
	url := f.Nodes[0].URL
	for method, alter := range all {
		if method == api.MethodSend {
			method = errorAnswers
		}
		url = f.alteringAt(url, method, alter)
	}
	return url
}

func TestNoMixOfAnswersHidesAnExpiry(t *testing.T) {
	denial, pruned := always(api.Deny(chain.KeyUnknown)), always(api.Errorf(api.CodePruned, ""))
	cutOff := always(api.Refusef(api.CodeCutOff, ""))
	for name, nodes := range map[string][]changes{
		"denied":                  {{api.MethodSend: denial}},
		"denied twice":            {{api.MethodSend: denial}, {api.MethodSend: denial}},
		"denied and pruned":       {{api.MethodSend: denial}, {api.MethodSend: pruned, api.MethodPayment: pruned}},
		"denied and unreadable":   {{api.MethodSend: denial}, {api.MethodSend: always("?"), api.MethodPayment: always("?")}},
		"unreadable":              {{api.MethodSend: always("?")}},
		"denied, without a time":  {{api.MethodSend: denial, api.MethodStatus: withoutTime}},
		"cut off, without a time": {{api.MethodSend: cutOff, api.MethodStatus: withoutTime}},
		"a mix, without a time":   {{api.MethodSend: denial, api.MethodStatus: withoutTime}, {api.MethodSend: pruned, api.MethodPayment: pruned, api.MethodStatus: withoutTime}},
		"forbidden":               {{api.MethodSend: denial, api.MethodPayment: always(api.Errorf(api.CodeForbidden, ""))}, {api.MethodSend: denial}},
		"pending for ever":        {{api.MethodSend: always(api.Refusef(api.CodeExpired, "")), api.MethodPayment: stillPending}, {api.MethodSend: denial}},
	} {
		for _, after := range []time.Duration{100 * time.Millisecond, 10 * time.Second} {
			if _, timeless := nodes[0][api.MethodStatus]; timeless && after < time.Second {
				continue // Nothing shows yet that the time is up.
			}
			memnet.Run(t, name+" after "+after.String(), func(t *testing.T) {
				f := startForgetful(t, 1000, rpc.Limits{})
				var urls []string
				for _, node := range nodes {
					urls = append(urls, f.changed(node))
				}
				purchase := f.prepare(1, 2*time.Second)
				time.Sleep(time.Until(purchase.Expiry.Time()) + chain.SlotDuration + after)
				f.connectTo(urls...)
				ctx, cancel := context.WithTimeout(f.ctx, 8*time.Second)
				defer cancel()
				if _, err := f.Pay(ctx, f.AccountKeys[0], purchase, chain.Final); !errors.Is(err, client.ErrExpired) || !client.SafeToPayAfresh(err) {
					t.Fatal(err)
				}
			})
		}
	}
}
