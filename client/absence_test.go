package client_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/lab/rpctest"
	"kestrel/internal/node/rpc"
	"kestrel/internal/wait"
)

// isMisled reports whether a client calls a paid purchase or request expired, if its nodes are a liar and those that others returns.
func isMisled(t *testing.T, version chain.Protocol, method string, others func(liar, honest string) []string) bool {
	f := startIn(t, version, 1)
	f.Run()
	request := f.sell(client.Sale{Amount: 10, Lifetime: 3 * time.Second})
	paid, err := f.payRequest(0, request, 0)
	must(t, err)
	time.Sleep(6 * time.Second)
	liar := f.altering(method, func(result any) any {
		return map[string]any{"id": paid.ID, "state": api.StateExpired, "as_of": result.(map[string]any)["as_of"]}
	})
	f.reconnect(client.Config{URLs: append([]string{liar}, others(liar, f.Nodes[0].URL)...)})
	ctx, cancel := context.WithTimeout(f.ctx, 20*time.Second)
	defer cancel()
	if method == api.MethodRequest {
		_, err = f.AwaitRequest(ctx, request, chain.Final)
	} else {
		_, err = f.Await(ctx, paid.ID, chain.Final)
	}
	return client.SafeToPayAfresh(err) || errors.Is(err, client.ErrRequestExpired)
}

func TestOneNodeCannotInventAnExpiry(t *testing.T) {
	const dead = "http://127.0.0.1:1"
	for name, others := range map[string]func(liar, honest string) []string{
		"alone":                 func(_, _ string) []string { return nil },
		"beside an honest node": func(_, honest string) []string { return []string{honest} },
		"beside a dead node":    func(_, _ string) []string { return []string{dead} },
		"listed twice":          func(liar, honest string) []string { return []string{liar, honest} },
	} {
		for _, method := range []string{api.MethodPayment, api.MethodRequest} {
			for _, version := range []chain.Protocol{4, chain.LatestProtocol} {
				memnet.Run(t, fmt.Sprint(method, " ", name, " in version ", version), func(t *testing.T) { equal(t, isMisled(t, version, method, others), false) })
			}
		}
	}
}

func TestAnExpiryTakesOneNodesProofOrInVersion4TheWordOfTwo(t *testing.T) {
	for _, c := range []struct {
		version chain.Protocol
		nodes   int
		decided bool
	}{{4, 1, false}, {4, 2, true}, {chain.LatestProtocol, 1, true}} {
		memnet.Run(t, fmt.Sprint(c), func(t *testing.T) {
			f := startIn(t, c.version, c.nodes)
			f.Run()
			request := f.sell(client.Sale{Amount: 10, Lifetime: time.Second})
			_, ofRequest := f.AwaitRequest(f.ctx, request, chain.Final)
			_, ofPurchase := f.Await(f.ctx, client.Purchase{ChainID: request.ChainID, Purchase: request.Purchase(cafe)}.ID(), chain.Final)
			equal(t, errors.Is(ofRequest, client.ErrRequestExpired), c.decided)
			equal(t, client.SafeToPayAfresh(ofPurchase), c.decided)
			equal(t, errors.Is(ofRequest, client.ErrUnproven) && errors.Is(ofPurchase, client.ErrUnproven), !c.decided)
			must(t, f.ctx.Err())
		})
	}
}

func TestANodeThatHasPrunedALinksPaymentStillContradictsItsExpiry(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := startForgetful(t, 8, rpc.Limits{})
		link := f.sell(client.Sale{Amount: 10, Lifetime: 7 * day})
		paid, err := f.payRequest(0, link, 0)
		must(t, err)
		f.skip(day)
		liar := f.altering(anyMethod, func(result any) any {
			answer := result.(map[string]any)
			if answer["records"] != nil {
				answer["records"] = []any{}
			} else if data, refused := answer["data"].(map[string]any); refused {
				return map[string]any{"state": api.StateExpired, "as_of": data["as_of"]}
			}
			return answer
		})
		for _, urls := range [][]string{{liar, f.Nodes[0].URL}, {f.Nodes[0].URL, liar}} {
			f.reconnect(client.Config{URLs: urls})
			found, err := f.AwaitRequest(f.ctx, link, chain.Final)
			must(t, err)
			equal(t, found.ID, paid.ID)
		}
	})
}

func TestOneNodeCannotSayThatAnActTookEffect(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		m := openMarket(t, healthy)
		act, err := m.draftIssue(m.ctx)
		must(t, err)
		liar := m.altering(anyMethod, func(result any) any {
			answer := result.(map[string]any)
			if state, ok := answer["governance"].(map[string]any); ok {
				state["versions"] = []any{map[string]any{"subject": act.Change.Subject(), "version": act.Version + 1, "last": act.Digest(), "took_effect": true}}
			} else if data, refused := answer["data"].(map[string]any); refused && data["reason"] == "act_version_used" {
				return api.Refusef(api.CodeActVersionUsed, "")
			} else if refused {
				return api.Errorf(api.CodePruned, "")
			}
			return answer
		})
		m.Nodes[0].Intercept(func(_ *chain.Payment, r reply) { r(api.Acceptance{}, api.Refusef(api.CodeActVersionUsed, "")) })
		m.reconnect(client.Config{URLs: []string{liar, m.urls[0]}})
		receipt, err := m.Submit(m.ctx, act)
		must(t, err)
		equal(t, receipt.Act.Digest(), act.Digest())
	})
}

// keepFinalizing adds empty blocks to a chain that the test has written, since a proof of absence waits for a new root.
func keepFinalizing(t *testing.T, node *rpctest.Node) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() {
		for wait.For(ctx, chain.SlotDuration) {
			node.Finalize()
		}
	})
	stop = func() { cancel(); running.Wait() }
	t.Cleanup(stop)
	return stop
}
