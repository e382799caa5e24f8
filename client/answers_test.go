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
	"kestrel/internal/lab/kindtest"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/node/rpc"
	"kestrel/internal/transport/socket"
)

// altering returns the URL of a way to the first node, on which a function replaces the results of one method.
func (f *fixture) altering(method string, alter func(result any) any) string {
	limits := socket.Limits{Message: 1 << 20, Backlog: 1 << 20, ReadPatience: time.Hour, WritePatience: time.Minute}
	server := f.net.Server(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		far, err := socket.Dial(r.Context(), f.DialContext, f.Nodes[0].URL, socket.Credentials{}, limits)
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

// The first of two nodes alters one answer. The call must give the truth, and so must the next.
func TestNoAlteredMemberOfAnAnswerIsBelieved(t *testing.T) {
	type call = func(*fixture, *client.Client, chain.Request, chain.ID) (any, error)
	proven := func(c *client.Client) func(client.Receipt, error) (any, error) {
		return func(r client.Receipt, err error) (any, error) {
			if err == nil {
				_, err = r.Proof.Verify(c.Network(), &r.Receipt.Receipt)
			}
			r.Proof = nil
			return r, err
		}
	}
	for method, call := range map[string]call{
		api.MethodPayment: func(f *fixture, c *client.Client, _ chain.Request, id chain.ID) (any, error) {
			return proven(c)(c.Await(f.ctx, id, chain.Final))
		},
		api.MethodRequest: func(f *fixture, c *client.Client, link chain.Request, _ chain.ID) (any, error) {
			return proven(c)(c.AwaitRequest(f.ctx, link, chain.Final))
		},
		api.MethodBalance: func(f *fixture, c *client.Client, _ chain.Request, _ chain.ID) (any, error) {
			balance, err := c.ProvenBalance(f.ctx, f.Address(0))
			balance.Proof, balance.AsOf = nil, api.AsOf{}
			return balance, err
		},
		api.MethodRecords: func(f *fixture, c *client.Client, link chain.Request, _ chain.ID) (any, error) {
			found, err := c.ProvenRecord(f.ctx, link.RecordKey())
			found.Proof, found.AsOf = nil, api.AsOf{}
			return found, err
		},
	} {
		memnet.Run(t, method, func(t *testing.T) {
			f := startForgetful(t, 10_000, rpc.Limits{})
			link := f.sell(client.Sale{Amount: 10, Lifetime: day, HoldFor: day})
			paid, err := f.payRequest(0, link, 0)
			must(t, err)
			var truth, lie atomic.Pointer[any]
			liar := f.altering(method, func(result any) any {
				if truth.CompareAndSwap(nil, &result); lie.Load() != nil {
					return *lie.Swap(nil)
				}
				return result
			})
			f.ctx = t.Context()
			ask := func() (string, error) {
				c, err := client.Connect(f.ctx, client.Config{DialContext: f.DialContext, URLs: []string{liar, f.Nodes[0].URL}})
				must(t, err)
				defer c.Close()
				result, err := call(f, c, link, paid.ID)
				_, later := c.Balance(f.ctx, cafe, chain.Final)
				text, _ := json.Marshal(result)
				return string(text), errors.Join(err, later)
			}
			want, err := ask()
			must(t, err)
			for how, altered := range alterations(*truth.Load()) {
				lie.Store(&altered)
				got, err := ask()
				if (got != want || err != nil) && how != ".records list" { // Absence has no proof.
					t.Errorf("result%s: got %s, %v", how, got, err)
				}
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
