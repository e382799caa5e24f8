package client_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/node/rpc"
)

// atModestRates runs a test at rates that one call overdraws. Both clients ask about the same replica, and only the modest one is limited.
func atModestRates(t *testing.T, test func(t *testing.T, f *fixture, modest *client.Client)) {
	for _, rate := range []int{1, 10, 50} {
		memnet.Run(t, fmt.Sprint(rate), func(t *testing.T) {
			f := startWithABlock(t)
			url := f.Serve(f.Nodes[0].Node, rpc.Limits{SourceRate: rate}).URL
			modest, err := client.Connect(f.ctx, client.Config{DialContext: f.DialContext, URLs: []string{url, f.Serve(f.Nodes[0].Node, rpc.Limits{SourceRate: rate}).URL}})
			must(t, err)
			defer modest.Close()
			test(t, f, modest)
		})
	}
}

func TestAModestRateIsEnoughForAVerdictOnAnOldRequest(t *testing.T) {
	atModestRates(t, func(t *testing.T, f *fixture, modest *client.Client) {
		paid, unpaid := f.request(1), f.request(1)
		f.Nodes[0].Finalize(paid.Purchase(f.Address(0)))
		f.Slot += chain.Slot(time.Hour / chain.SlotDuration)
		f.Nodes[0].Finalize()

		_, err := modest.Await(f.ctx, f.ID(unpaid.Purchase(f.Address(0))), chain.Final)
		equal(t, err, client.ErrExpired)
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		_, err = modest.AwaitRequest(ctx, paid, chain.Final)
		must(t, err)
	})
}

func TestAModestRateIsEnoughToProveAPaymentAcrossAForcedRestart(t *testing.T) {
	atModestRates(t, func(t *testing.T, f *fixture, modest *client.Client) {
		node, before, after := f.Nodes[0], f.Purchase(0, 1, 5), f.Purchase(0, 1, 6)
		node.Finalize(before)
		node.Finalize()
		must(t, node.Epochs.Learn(f.RestartProof(node.LatestLock(), 8)))
		node.EnterEpoch()
		node.Finalize(after)
		for _, purchase := range []chain.Purchase{after, before} {
			_, err := modest.Await(f.ctx, f.ID(purchase), chain.Final)
			must(t, err)
		}
	})
}

func TestANodeThatLimitsTheRateForEverIsLeft(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		for _, hint := range []int64{-1, 0, 1000, 1 << 62} {
			refusal := api.Errorf(api.CodeRateLimited, "")
			refusal.Data.RetryAfterMS = hint
			began, calls := time.Now(), 0
			err := client.WaitOutRate(t.Context(), func() error { calls++; return refusal })
			if took := time.Since(began); !errors.Is(err, refusal) || took > 3*time.Second || calls > 8 {
				t.Errorf("with a hint of %d ms, it gives %v after %d calls and %v", hint, err, calls, took)
			}
		}
	})
}

func TestAModestRateIsEnoughToLearnAnActsFate(t *testing.T) {
	atModestRates(t, func(t *testing.T, f *fixture, modest *client.Client) {
		sign := f.startIssuing()
		executed := sign()
		f.Nodes[0].FinalizeActs(executed)
		unsent := sign()
		f.Slot = unsent.Deadline.LastSlot()
		f.Nodes[0].Finalize()
		f.refuseActs(api.CodeActTooLate)

		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		for act, want := range map[*chain.Act]error{executed: chain.ErrActRepeated, unsent: chain.ErrActLate} {
			if _, err := modest.Submit(ctx, act); !errors.Is(err, want) {
				t.Errorf("it gives %v, and not %v", err, want)
			}
		}
	})
}

func TestConnectWaitsAtANodeThatLimitsItOnlyIfNoOtherAnswers(t *testing.T) {
	for name, up := range map[string]bool{"beside an idle one": true, "beside a dead one": false} {
		memnet.Run(t, name, func(t *testing.T) {
			f := startWithABlock(t)
			urls := []string{f.Serve(f.Nodes[0].Node, rpc.Limits{SourceRate: 1}).URL, "http://127.0.0.1:1"}
			if up {
				urls[1] = f.Nodes[0].URL
			}
			began := time.Now()
			c, err := client.Connect(f.ctx, client.Config{DialContext: f.DialContext, URLs: urls})
			must(t, err)
			defer c.Close()
			if took := time.Since(began); (took < 100*time.Millisecond) != up {
				t.Errorf("it took %v", took)
			}
		})
	}
}

func TestFollowSaysThatItIsStaleWhileItWaitsOutARate(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := startWithABlock(t)
		url := f.Serve(f.Nodes[0].Node, rpc.Limits{SourceRate: 1}).URL
		c, err := client.Connect(f.ctx, client.Config{DialContext: f.DialContext, URLs: []string{url}, Patience: 800 * time.Millisecond})
		must(t, err)
		defer c.Close()
		time.Sleep(5 * time.Second)
		for event, err := range c.Follow(f.ctx, api.SubscribeParams{}) {
			must(t, err)
			equal(t, event.Stale, true)
			break
		}
	})
}
