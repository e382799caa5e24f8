package rpc_test

import (
	"bytes"
	"errors"
	"runtime"
	"sync"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/node/rpc"
)

func TestAFloodOfQuestionsGetsOnlyItsShareAndHoldsUpNoWallet(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		const lasts = 10 * time.Millisecond
		f := start(t, rpc.Limits{SourceRate: 1 << 30})
		f.node.Finalize()
		// On this clock a question costs only its overhead of 10 µs.
		most := int64(runtime.GOMAXPROCS(0))*int64(2*lasts/(10*time.Microsecond))/2 + 1000
		var answered int64
		var flood sync.WaitGroup
		raw, began := f.rawSocket(), time.Now()
		flood.Go(func() {
			for time.Since(began) < lasts && answered <= most {
				raw.Send(nil, []byte(batchOf(statusRequest, 500)))
				if raw.Read(func(answer []byte, _ bool) { answered += int64(bytes.Count(answer, []byte(`"result"`))) }) != nil {
					return
				}
			}
		})
		time.Sleep(lasts / 2)
		asked := time.Now()
		for range 10 {
			must(t, f.conn.Call(t.Context(), api.MethodStatus, nil, nil))
		}
		if took := time.Since(asked); took > lasts/5 {
			t.Errorf("a wallet's ten questions took %v", took)
		}
		if flood.Wait(); answered > most || answered < 500 {
			t.Errorf("the flood got %d answers in %v", answered, time.Since(began))
		}
	})
}

func TestExpiredSendsTakeNoMoreOfTheRateThanNewOnes(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, rpc.Limits{SourceRate: 1000})
		f.node.Finalize()
		late := f.Purchase(0, 1, 1)
		late.Expiry = chain.ExpiryAt(f.Slot.Start().Add(-time.Minute))
		payment, refusals := f.sign(late), map[api.Code]int{}
		for range 400 {
			refusal, _ := errors.AsType[*api.Error](f.send(payment).err)
			refusals[refusal.Code]++
		}
		if refusals[api.CodeExpired] == 0 || refusals[api.CodeExpired] > 100 {
			t.Errorf("the refusals are %v", refusals)
		}
		must(t, f.send(f.sign(f.Purchase(0, 1, 2))).err)
	})
}
