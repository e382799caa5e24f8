package rpc

import (
	"context"
	"encoding/json"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/limit"
	"kestrel/internal/node/eth"
	"kestrel/internal/wait"
)

// Ethereum's libraries report the failure of any call around a payment as that of the payment, and the app pays again.
// So where another call would be refused, one of theirs waits.

const (
	// sendTransfer begins the names of the methods that send one.
	sendTransfer = "eth_sendRawTransaction"
	// mostEthereumCalls bounds the calls in flight, each of which has a goroutine.
	mostEthereumCalls = 8192
	// mostOverRate bounds those of one source that wait for its rate.
	mostOverRate = 2048
	// longestEthereumParams bounds what each of them holds while it waits.
	longestEthereumParams = 32 << 10
)

// wallets is what one source's Ethereum clients are doing.
type wallets struct {
	// overRate counts the calls that wait for the source's rate, and sending the sends that have had no answer.
	overRate, sending atomic.Int64
	// sent is when a send last succeeded, and waited when a receipt was last null.
	sent, waited limit.LastSeen
}

func (c *call) beginEthereum(m method, inFlight int64) {
	e, source := c.server.ethereum, c.caller.source
	if c.batch != nil && c.batch.sendsTransfer && c.answerCompanion() {
		c.charge(1)
		return
	}
	if len(c.Params) > longestEthereumParams {
		c.caller.waste(1)
		c.fail(api.Errorf(api.CodeOversized, "this method's parameters must be at most %d bytes", longestEthereumParams))
		return
	}
	if refusal := c.placeEthereum(inFlight); refusal != nil {
		c.caller.waste(1)
		c.failEthereum(refusal)
		return
	}
	if c.isSend() {
		source.wallets.sending.Add(1)
	}
	c.server.running.start(func() {
		defer source.ethereumCalls.release(e.calls)
		began := time.Now()
		if len(e.calls) > fewConnections {
			source.turns.Yield()
		}
		result, err := c.serveEthereum(m)
		if c.isSend() {
			if err == nil {
				source.wallets.sent.Note()
			} else {
				c.caller.wasteCheck()
			}
			source.wallets.sending.Add(-1)
		}
		if err != nil {
			c.holdCompanion(began)
			c.failEthereum(err)
		} else {
			c.finishEthereum("result", result)
		}
	})
}

// placeEthereum takes one of the places for calls in flight, or says why not.
func (c *call) placeEthereum(inFlight int64) *eth.Error {
	if refusal := c.checkRoom(inFlight); refusal != nil {
		return c.limited(refusal)
	}
	if !c.caller.source.ethereumCalls.tryAcquire(c, c.server.ethereum.calls) {
		return eth.ErrBusy
	}
	return nil
}

func (c *call) limited(refusal *api.Error) *eth.Error {
	c.server.countFailure(refusal)
	return eth.Limited(refusal.Error())
}

func (c *call) serveEthereum(m method) (any, *eth.Error) {
	patience := eth.LongestCall
	if eth.Methods[c.Method].Patient {
		patience = eth.LongHalt
	}
	ctx, cancel := context.WithTimeout(eth.Arrived(c.present), patience)
	defer cancel()
	e := c.server.ethereum
	if !c.awaitRate(ctx, c.cost(m.costAt(c.caller.source.limits.rate))) {
		return nil, c.limited(c.overRate())
	}
	if ended := c.server.ended(); ended != nil && !m.early {
		return nil, &eth.Error{Code: eth.ErrStale.Code, Message: ended.Message}
	}
	if !m.early && !c.server.Node.Health().CaughtUp && !e.OutlastHalt(ctx) {
		return nil, eth.ErrStale
	}
	prepaid := c.paid
	ctx, refusal := c.authorizeEthereum(ctx)
	if refusal != nil {
		c.server.countFailure(refusal)
		return nil, &eth.Error{Code: int(refusal.Code), Message: refusal.Error()}
	}
	c.server.metrics.calls[c.Method].Inc()
	result, used, err := e.Metered(ctx, c.Method, c.Params)
	if used < prepaid {
		c.charge(used - prepaid)
	}
	return result, c.caller.source.wallets.spare(c.Method, result, err)
}

// spare returns a call's error, unless a wallet would take that for the failure of a transfer that may yet execute.
// After a null receipt, ethers 6 looks in full blocks for a replacement. If a block is null, it just goes on waiting.
func (w *wallets) spare(method string, result any, err *eth.Error) *eth.Error {
	if method == "eth_getTransactionReceipt" && result == nil && err == nil {
		w.waited.Note()
	}
	if method == "eth_getBlockByNumber" && err == eth.ErrWithheld && w.waited.Within(eth.LongestCall) {
		return nil
	}
	return err
}

// authorizeEthereum also tells package eth what the caller may read.
func (c *call) authorizeEthereum(ctx context.Context) (context.Context, *api.Error) {
	if c.viewer.seesAll {
		return ctx, nil
	}
	if c.viewer == (viewer{}) {
		return eth.Anonymous(ctx), c.authorize()
	}
	// A block that merely lacked the caller's transfers would pass for one without any.
	if c.Method == "eth_getBlockByNumber" || c.Method == "eth_getBlockByHash" {
		sees, doubtful, refusal := c.sight(nil).fixed()
		if refusal != nil {
			return ctx, refusal
		}
		if sees == nil { // Its wallets must still get the fee.
			return eth.Anonymous(ctx), c.authorize()
		}
		return eth.WithDoubt(eth.WithSight(ctx, sees), doubtful), c.authorize()
	}
	sight := sync.OnceValue(func() *sight { return c.sight(nil) })
	return eth.WithSight(ctx, func(account chain.Address) bool { return sight().has(account) }), c.authorize()
}

// awaitRate pays for the call once its source can, and reports whether it came to that.
func (c *call) awaitRate(ctx context.Context, cost int) (paid bool) {
	waiting := &c.caller.source.wallets.overRate
	if waiting.Load() == 0 || c.isSend() {
		if c.assured, paid = c.rateClass().Take(cost); paid {
			return true
		}
	}
	defer waiting.Add(-1)
	if waiting.Add(1) <= int64(c.quota(mostOverRate)) {
		c.assured, paid = c.rateClass().Wait(ctx, cost, eth.LongestCall)
	}
	return paid
}

// failEthereum answers with an error. But a companion costs no more to answer than to refuse, so no limit fails one while the node takes transfers.
func (c *call) failEthereum(err *eth.Error) {
	if !c.server.Node.Health().CaughtUp || !c.server.ethereum.LatelyCurrent() || !c.answerCompanion() {
		c.finishEthereum("error", err)
	}
}

// holdCompanion waits for the node to be current, if the call may be the companion of a send that has got in. Outside
// a batch nothing marks it as one, so an old answer could mislead another caller, and an error would fail the send.
func (c *call) holdCompanion(began time.Time) {
	w := &c.caller.source.wallets
	if _, is := c.server.ethereum.Companion(c.Method); !is {
		return
	}
	for w.sending.Load() > 0 || w.sent.Within(time.Since(began)+briefWait) {
		if c.look(); c.health.current() || c.session == nil && time.Since(began) > eth.LongHalt || !wait.For(c.present, healthPoll) {
			return
		}
	}
}

// answerCompanion answers the call, if it is of a kind that goes with a send.
func (c *call) answerCompanion() bool {
	result, is := c.server.ethereum.Companion(c.Method)
	if is {
		c.finishEthereum("result", result)
	}
	return is
}

func (c *call) finishEthereum(member string, value any) {
	c.finish(append(append(c.opening(member), encodeEthereum(value)...), '}'))
}

// encodeEthereum uses the library that go-ethereum's types are written for.
func encodeEthereum(value any) []byte {
	if encoded, done := value.(json.RawMessage); done {
		return encoded
	}
	encoded, err := json.Marshal(value)
	if err != nil {
		panic(fmt.Sprintf("rpc: encoding a %T: %v", value, err))
	}
	return encoded
}
