package client_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/lab/kindtest"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/node/rpc"
	"kestrel/internal/transport/socket"
)

// events stands for a method whose results are a subscription's events.
const events = "events"

// omitted replaces an event that is not passed on.
type omitted struct{}

// errorAnswers stands for a method whose results are the errors of all others.
const errorAnswers = "errors"

// anyMethod has all answers altered, and turns errors into results.
const anyMethod = "any"

// altering returns the URL of a way to the first node, on which a function replaces the results of one method.
func (f *fixture) altering(method string, alter func(result any) any) string {
	return f.alteringAt(f.Nodes[0].URL, method, alter)
}

func (f *fixture) alteringAt(url, method string, alter func(result any) any) string {
	limits := socket.Limits{Message: 1 << 20, Backlog: 1 << 20, ReadPatience: time.Hour, WritePatience: time.Minute}
	server := f.net.Server(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		far, err := socket.Dial(r.Context(), f.DialContext, url, socket.Credentials{}, limits)
		if err != nil {
			return
		}
		defer far.Close()
		near, err := socket.Accept(w, r, limits)
		if err != nil {
			return
		}
		var methods sync.Map
		go func() {
			defer near.Close()
			for far.Read(func(text []byte, _ bool) {
				answer := decodeObject(text)
				if asked, _ := methods.Load(answer["id"]); asked == method && answer["result"] != nil {
					answer["result"] = alter(answer["result"])
				} else if method == errorAnswers && answer["error"] != nil {
					answer["error"] = alter(answer["error"])
				} else if method == anyMethod {
					answer = map[string]any{"jsonrpc": "2.0", "id": answer["id"], "result": alter(resultOrError(answer))}
				} else if params, _ := answer["params"].(map[string]any); method == events && params["event"] != nil {
					if params["event"] = alter(params["event"]); params["event"] == (omitted{}) {
						return
					}
				}
				if refusal, ok := answer["result"].(*api.Error); ok {
					answer = map[string]any{"jsonrpc": "2.0", "id": answer["id"], "error": refusal}
				}
				text, _ = json.Marshal(answer)
				near.Send(nil, text)
			}) == nil {
			}
		}()
		for near.Read(func(text []byte, _ bool) {
			call := decodeObject(text)
			methods.Store(call["id"], call["method"])
			far.Send(nil, bytes.Clone(text))
		}) == nil {
		}
	}))
	f.t.Cleanup(server.Close)
	return server.URL
}

func resultOrError(answer map[string]any) any {
	if result, ok := answer["result"]; ok {
		return result
	}
	return answer["error"]
}

func decodeObject(text []byte) (object map[string]any) {
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.UseNumber()
	_ = decoder.Decode(&object) // Both sides are this project's own.
	return object
}

// alterations returns, by name, copies of a JSON value in which one member is left out, emptied, retyped, changed or added.
func alterations(value any) map[string]any {
	all := map[string]any{" null": nil, " object": map[string]any{}, " list": []any{}}
	switch v := value.(type) {
	case map[string]any:
		with := func(name string, member any) map[string]any {
			changed := maps.Clone(v)
			changed[name] = member
			return changed
		}
		all[" with a level"], all[" with a chain"] = with("level", "sealed"), with("chain_id", chain.Hash{1})
		for name, member := range v {
			without := maps.Clone(v)
			delete(without, name)
			all["."+name+" left out"] = without
			for how, altered := range alterations(member) {
				all["."+name+how] = with(name, altered)
			}
		}
	case []any:
		for i, item := range v {
			for how, altered := range alterations(item) {
				all[fmt.Sprint(".", i, how)] = slices.Replace(slices.Clone(v), i, i+1, altered)
			}
		}
	case json.Number:
		n, _ := v.Int64()
		all[" next"], all[" huge"] = n+1, 1<<50
	case string:
		stem := v[:max(len(v)-1, 0)]
		all[" ending in 1"], all[" ending in 2"] = stem+"1", stem+"2"
	case bool:
		all[" negated"] = !v
	}
	return all
}

// hidingTheProtocol returns a client whose first node passes the chain off as one of version 1, which leaves its id the same.
func (f *fixture) hidingTheProtocol() *client.Client {
	f.reconnect(client.Config{URLs: []string{f.altering(api.MethodNetwork, withoutProtocol), f.Nodes[0].URL}, ChainID: f.Genesis.Network.ID})
	return f.Client
}

func withoutProtocol(result any) any {
	for _, member := range []string{"protocol", "oldest_client", "file_hash", "unit"} {
		delete(result.(map[string]any)["genesis"].(map[string]any), member)
	}
	return result
}

func TestANodeThatHidesTheProtocolHidesNoPayment(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := startForgetful(t, 1000, rpc.Limits{})
		request := f.sell(client.Sale{Amount: chaintest.Funds + 1})
		equal(t, errors.Is(errorOf(f.payRequest(0, request, 0)), client.ErrDeclined), true)
		f.topUp()
		paid, err := f.payRequest(0, request, 0)
		must(t, err)
		again, err := f.hidingTheProtocol().PayRequest(f.ctx, f.AccountKeys[0], request, client.PayOptions{})
		must(t, err)
		equal(t, again.ID, paid.ID)

		f.connectTo(f.alteringAt(f.altering(api.MethodNetwork, withoutProtocol), api.MethodRequest, callingOpen))
		ctx, cancel := context.WithTimeout(f.ctx, 5*time.Second)
		defer cancel()
		equal(t, client.SafeToPayAfresh(errorOf(f.PayRequest(ctx, f.AccountKeys[0], request, client.PayOptions{}))), false)
	})
}

func TestANodeThatHidesTheProtocolGetsNoUseOfACodeWithoutAFence(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := startForgetful(t, 1000, rpc.Limits{})
		code := f.sell(client.Sale{Amount: 10, Reusable: true})
		paid, err := f.hidingTheProtocol().PayRequest(f.ctx, f.AccountKeys[0], code, client.PayOptions{})
		must(t, err)
		equal(t, paid.Fence(), chain.NoFence)
		equal(t, f.hidingTheProtocol().FenceFor(f.ctx, code, f.Address(0)), chain.NoFence)
	})
}

func TestANodeCannotHideTheProtocol(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := startForgetful(t, 1000, rpc.Limits{})
		must(t, errorOf(f.hidingTheProtocol().NewRequest(f.ctx, client.Sale{Payee: cafe, Amount: 1, Lifetime: day})))
	})
}

func TestANodeCannotStretchWhatIsSigned(t *testing.T) {
	for name, step := range map[string]time.Duration{"at once": day, "bit by bit": 5 * time.Second} {
		memnet.Run(t, name, func(t *testing.T) {
			f := startForgetful(t, 1000, rpc.Limits{})
			f.skip(day) // The device's clock is no help.
			var ahead atomic.Int64
			f.connectTo(f.altering(api.MethodStatus, func(result any) any {
				result.(map[string]any)["slot"] = chain.SlotAt(time.Now().Add(day + time.Duration(ahead.Add(int64(step)))))
				return result
			}), f.Nodes[0].URL)
			for range 10 {
				now, err := f.Time(f.ctx)
				if must(t, err); (time.Until(now) - day).Abs() > 11*time.Second {
					t.Fatalf("the time is %v ahead", time.Until(now)-day)
				}
				time.Sleep(3 * time.Second)
			}
		})
	}
}

func TestOneFalseSeqDoesNotEndAClientsReads(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := startForgetful(t, 1000, rpc.Limits{})
		var lies atomic.Bool
		f.reconnect(client.Config{URLs: []string{f.altering(api.MethodBalance, func(result any) any {
			if lies.Swap(false) {
				return alterations(result)[".as_of.seq huge"]
			}
			return result
		})}})
		balance := func() error { _, err := f.Balance(f.ctx, cafe, chain.Final); return err }
		for _, read := range []func() error{balance, func() error { _, err := f.Governance(f.ctx); return err }} {
			lies.Store(true)
			must(t, balance())
			must(t, read())
		}
	})
}

func TestEveryProofTeachesTheClientItsEpoch(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := startWithABlock(t)
		reader, sealer := f.anotherClient(), f.anotherClient()
		f.Nodes[0].ChangeValidators(f.Rekey(1))
		p := f.Purchase(0, 1, 7)
		p.Details = kindtest.Locker(kindtest.Lock, 0, 100, 0)
		f.Nodes[0].Finalize(p)
		paid, err := f.Await(f.ctx, f.ID(p), chain.Final)
		must(t, err)
		time.AfterFunc(chain.PartialInterval, func() {
			for range 3 { // A proof waits for a later block's state root.
				f.Nodes[0].Finalize()
				time.Sleep(chain.SlotDuration)
			}
		})
		if _, err := reader.ProvenRecord(f.ctx, kindtest.LockerKey(&p)); err != nil {
			t.Error(err)
		}
		ctx, cancel := context.WithTimeout(f.ctx, 3*time.Second)
		defer cancel()
		if _, err := sealer.Seal(ctx, paid); !errors.Is(err, client.ErrNotSealed) { // This network makes no seals.
			t.Error(err)
		}
	})
}

func TestANodeCannotHideHeldMoneyBesideAProvenBalance(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := startForgetful(t, 1000, rpc.Limits{})
		_, err := f.payRequest(0, f.sell(client.Sale{Amount: 10, HoldFor: day}), 0)
		must(t, err)
		f.reconnect(client.Config{URLs: []string{f.altering(api.MethodBalance, func(result any) any {
			for _, member := range []string{".proof.standing", ".held", ".flags"} {
				if without, had := alterations(result)[member+" left out"]; had {
					result = without
				}
			}
			return result
		})}})
		if balance, err := f.ProvenBalance(f.ctx, f.Address(0)); !errors.Is(err, chain.ErrProof) {
			t.Errorf("got %v held, and %v", balance.Held, err)
		}
	})
}

func TestAReplayedAnswerDoesNotTakeAProvenBalanceBack(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := startForgetful(t, 1000, rpc.Limits{})
		var first atomic.Pointer[any]
		var replays atomic.Bool
		shop := f.Client
		f.reconnect(client.Config{URLs: []string{f.altering(api.MethodBalance, func(result any) any {
			if first.CompareAndSwap(nil, &result); replays.Load() {
				return *first.Load()
			}
			return result
		})}})
		must(t, errorOf(f.ProvenBalance(f.ctx, f.Address(0))))
		time.Sleep(15 * time.Second)
		must(t, errorOf(shop.Pay(f.ctx, f.AccountKeys[0], f.prepare(5, 0), chain.Final)))
		must(t, errorOf(f.ProvenBalance(f.ctx, f.Address(0))))
		replays.Store(true)
		equal(t, errors.Is(errorOf(f.ProvenBalance(f.ctx, f.Address(0))), client.ErrStale), true)
	})
}
