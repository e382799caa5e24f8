package eth

import (
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"kestrel/api"
	"kestrel/chain"
)

// refuseWhileStale makes the lane answer with an error for as long as the node is stale.
func (f *fixture) refuseWhileStale(refusal *api.Error) {
	accept := f.Submit
	f.Submit = func(p *chain.Payment, reply func(api.Acceptance, *api.Error)) {
		if f.stale.Load() {
			reply(api.Acceptance{}, refusal)
		} else {
			accept(p, reply)
		}
	}
	f.stale.Store(true)
}

func TestATransferThatMeetsAPassingFaultIsSeenThrough(t *testing.T) {
	for _, refusal := range []*api.Error{
		api.Errorf(api.CodeOutcomeUnknown, "no answer"), api.Refusef(api.CodeCutOff, "no majority"),
		api.Refusef(api.CodeOverloaded, "no room"), api.Refusef(api.CodeRateLimited, "the upstream's rate"),
	} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture()
			f.refuseWhileStale(refusal)
			go f.Run(t.Context())
			f.expectSent(t, f.network.Transfer(0, 0, 1, 1).Transfer)
			f.stale.Store(false)
			f.node.Finalize()
			if time.Sleep(time.Second); len(f.submitted) == 0 {
				t.Errorf("after %v, the transfer was not sent again", refusal)
			}
		})
	}
}

func TestAQueuedTransferIsNotReplacedByItsRival(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture()
		f.refuseWhileStale(api.Refusef(api.CodeCutOff, "no majority"))
		f.expectSent(t, f.network.Transfer(0, 0, 1, 1).Transfer)
		expect(t, f.ask("eth_sendRawTransaction", f.network.Transfer(0, 0, 1, 2).Transfer.Raw), `"code"`)
	})
}

func TestANodeThatStaysCutOffSendsWalletsElsewhere(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture()
		f.refuseWhileStale(api.Refusef(api.CodeCutOff, "no majority"))
		time.Sleep(shortHalt)
		began := time.Now()
		expect(t, f.ask("eth_sendRawTransaction", f.network.Transfer(0, 0, 1, 1).Transfer.Raw), "through another")
		expect(t, f.ask("eth_blockNumber"), "not current")
		if time.Since(began) > briefWait {
			t.Errorf("the calls were held for %v", time.Since(began))
		}
	})
}

func TestTheCallsThatAwaitAReceiptOutlastAShortHalt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, calls := newFixture(), new(sync.WaitGroup)
		transfer := f.network.Transfer(0, 0, 1, 1)
		f.stale.Store(true)
		for method, params := range map[string][]any{
			"eth_getTransactionReceipt": {transfer.Transfer.Hash}, "eth_getTransactionByHash": {transfer.Transfer.Hash},
			"eth_blockNumber": nil, "eth_getTransactionCount": {transfer.Payer, "latest"}, "eth_getBlockByNumber": {"0x2"},
		} {
			calls.Go(func() {
				if got := f.ask(method, params...); got == "null" || strings.Contains(got, `"code"`) {
					t.Errorf("%s answered %s", method, got)
				}
			})
		}
		time.Sleep(shortHalt - time.Second)
		f.node.LockAt(f.node.ProposeTransfers(true, transfer).Header.Seq)
		f.stale.Store(false)
		calls.Wait()
	})
}

// The first send went through another node. This one has yet to see the block.
func TestARepeatIsNotRefusedByALaneThatIsAheadOfTheNode(t *testing.T) {
	for _, lag := range []time.Duration{time.Second, 5 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture()
			transfer := f.network.Transfer(0, 0, 1, 1)
			f.refuseWhileStale(api.Refusef(api.CodeNonceTooLow, "nonce too low"))
			defer time.AfterFunc(lag, func() { f.node.LockAt(f.node.ProposeTransfers(true, transfer).Header.Seq) }).Stop()
			f.expectSent(t, transfer.Transfer)
		})
	}
}

func TestASendOutlastsEthersCacheOfItsNonce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, began := newFixture(), time.Now()
		first, second := f.network.Transfer(0, 0, 1, 1), f.network.Transfer(0, 1, 1, 1)
		if f.expectSent(t, first.Transfer); time.Since(began) != 0 {
			t.Error("a wallet that counts its own nonces had to wait")
		}
		f.ask("eth_getTransactionCount", second.Payer, "pending")
		if f.expectSent(t, second.Transfer); time.Since(began) != nonceCache {
			t.Errorf("the answer came after %v", time.Since(began))
		}
	})
}

func TestANodeStandsByAHashThroughALongHalt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, calls := newFixture(), new(sync.WaitGroup)
		transfer := f.network.Transfer(0, 0, 1, 1)
		f.refuseWhileStale(api.Refusef(api.CodeCutOff, "no majority"))
		go f.Run(t.Context())
		f.expectSent(t, transfer.Transfer)
		calls.Go(func() { expect(t, f.ask("eth_getTransactionReceipt", transfer.Transfer.Hash), `"status":"0x1"`) })
		time.Sleep(LongHalt - time.Minute)
		f.stale.Store(false)
		f.node.Finalize()
		if time.Sleep(time.Second); len(f.submitted) == 0 {
			t.Error("the transfer was forgotten")
		}
		f.node.LockAt(f.node.ProposeTransfers(true, transfer).Header.Seq)
		calls.Wait()
	})
}

func TestASynchronousSendInAHaltGivesItsHashBeforeViemGivesUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, began := newFixture(), time.Now()
		transfer := f.network.Transfer(0, 0, 1, 1).Transfer
		f.refuseWhileStale(api.Refusef(api.CodeCutOff, "no majority"))
		expect(t, f.ask("eth_sendRawTransactionSync", transfer.Raw), `"data":"`+transfer.Hash.String())
		if took := time.Since(began); took >= 10*time.Second {
			t.Errorf("it took %v", took)
		}
	})
}

func TestASynchronousSendCountsItsWaitFromItsStart(t *testing.T) {
	for _, forward := range []time.Duration{3300 * time.Millisecond, 12 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			f, began := newFixture(), time.Now()
			f.Submit = func(_ *chain.Payment, reply func(api.Acceptance, *api.Error)) {
				time.AfterFunc(forward, func() { reply(api.Acceptance{}, api.Errorf(api.CodeOutcomeUnknown, "no answer")) })
			}
			transfer := f.network.Transfer(0, 0, 1, 1).Transfer
			expect(t, f.ask("eth_sendRawTransactionSync", transfer.Raw), `"data":"`+transfer.Hash.String())
			if took := time.Since(began); took >= 10*time.Second {
				t.Errorf("it took %v", took)
			}
			if f.outbox.find(transfer.Hash) == nil {
				t.Error("the node does not see the transfer through")
			}
		})
	}
}

func TestARetrySucceedsWhileTheFirstCallStillWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture()
		f.signAnew() // viem asks for the nonce to estimate the gas, too.
		transfer := f.signAnew()
		var first sync.WaitGroup
		first.Go(func() { f.expectSent(t, transfer) })
		time.Sleep(20 * time.Millisecond)
		f.expectSent(t, transfer)
		first.Wait()
	})
}
