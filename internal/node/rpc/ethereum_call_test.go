package rpc_test

import (
	"encoding/json"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/node/rpc"
)

func ethereumCall(id int, method string, params ...any) string {
	encoded, _ := json.Marshal(append([]any{}, params...))
	return fmt.Sprintf(`{"jsonrpc":"2.0","id":%d,"method":%q,"params":%s}`, id, method, encoded)
}

// wantResults posts a batch whose ids count from 0, and wants a result for each, in order.
func (f *fixture) wantResults(calls ...string) {
	f.t.Helper()
	_, body := f.http("POST", "/", "["+strings.Join(calls, ",")+"]")
	var answers []struct {
		ID    int
		Error any
	}
	must(f.t, json.Unmarshal([]byte(body), &answers))
	equal(f.t, len(answers), len(calls))
	for i, answer := range answers {
		if answer.ID != i || answer.Error != nil {
			f.t.Fatalf("answer %d is %+v", i, answer)
		}
	}
}

func TestABatchIsAnsweredInOrder(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, rpc.Limits{})
		f.wantResults(ethereumCall(0, "eth_getBlockByNumber", "0x1"), ethereumCall(1, "eth_chainId"), ethereumCall(2, api.MethodStatus))
	})
}

func TestTheCompanionsOfASendNeverFail(t *testing.T) {
	for name, limits := range map[string]rpc.Limits{"default": {}, "rate": {SourceRate: 1}, "calls in flight": {ConnectionCalls: 1}} {
		t.Run(name, func(t *testing.T) {
			memnet.Test(t, func(t *testing.T) {
				f := start(t, limits)
				f.node.Finalize(f.Fund(0, 10))
				f.node.SetHealth(true, true)
				time.Sleep(time.Minute)
				f.wantResults(ethereumCall(0, "eth_blockNumber"), ethereumCall(1, "eth_sendRawTransaction", f.Transfer(0, 0, 1, 1).Transfer.Raw), ethereumCall(2, "eth_chainId"))
			})
		})
	}
}

func TestACompanionOutsideTheSendsBatchOutlastsALongHalt(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, rpc.Limits{})
		f.node.Finalize(f.Fund(0, 10))
		f.node.SetHealth(true, true)
		_, alone := f.http("POST", "/", ethereumCall(0, "eth_blockNumber"))
		equal(t, strings.Contains(alone, "not current"), true)

		var apart sync.WaitGroup
		apart.Go(func() { f.wantResults(ethereumCall(0, "eth_blockNumber")) })
		time.Sleep(10 * time.Millisecond)
		f.wantResults(ethereumCall(0, "eth_sendRawTransaction", f.Transfer(0, 0, 1, 1).Transfer.Raw))
		time.Sleep(time.Minute)
		f.node.SetHealth(true, false)
		apart.Wait()
	})
}

func TestReceiptsOverTheRateWaitAndCostWhatTheyRead(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, rpc.Limits{SourceRate: 5000})
		f.node.Finalize(f.Fund(0, 10))
		transfer := f.Transfer(0, 0, 1, 1)
		f.node.LockAt(f.node.ProposeTransfers(true, transfer).Header.Seq)
		var calls []string
		for id := range 1000 {
			calls = append(calls, ethereumCall(id, "eth_getTransactionReceipt", transfer.Transfer.Hash))
		}
		began := time.Now()
		if f.wantResults(calls...); time.Since(began) < time.Second || time.Since(began) > 6*time.Second {
			t.Errorf("four seconds' worth of calls took %v", time.Since(began))
		}
	})
}

func TestAStoppingNodeAnswersASendThatItHasPassedOn(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, rpc.Limits{})
		f.node.Finalize(f.Fund(0, 10))
		f.node.Intercept(func(*chain.Payment, func(api.Acceptance, *api.Error)) { go f.node.Stop() })
		f.wantResults(ethereumCall(0, "eth_sendRawTransaction", f.Transfer(0, 0, 1, 1).Transfer.Raw))
	})
}

func TestASynchronousSendCountsItsWaitForANodeThatCatchesUp(t *testing.T) {
	for _, timeout := range []any{nil, 8000} {
		memnet.Run(t, fmt.Sprint(timeout), func(t *testing.T) {
			f := start(t, rpc.Limits{})
			f.node.Finalize(f.Fund(0, 10))
			f.node.SetHealth(false, true)
			time.AfterFunc(6*time.Second, func() { f.node.SetHealth(true, false) })
			transfer, began := f.Transfer(0, 0, 1, 1).Transfer, time.Now()
			_, answer := f.http("POST", "/", ethereumCall(0, "eth_sendRawTransactionSync", transfer.Raw, timeout))
			if took := time.Since(began); took >= 10*time.Second || !strings.Contains(answer, `"data":"`+transfer.Hash.String()) {
				t.Errorf("got %s after %v", answer, took)
			}
		})
	}
}
