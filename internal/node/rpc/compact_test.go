package rpc_test

import (
	"encoding/json"
	"errors"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket"

	"kestrel/api"
	"kestrel/api/compact"
	"kestrel/chain"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/node/rpc"
	"kestrel/internal/transport/socket"
)

func (f *fixture) beginCompact(id chain.ID, payment []byte) <-chan outcome {
	done := make(chan outcome, 1)
	f.conn.Send(id, payment, func(answer *api.Payment, err error) {
		if err != nil {
			done <- outcome{err: err}
		} else {
			done <- outcome{Payment: *answer}
		}
	})
	return done
}

func (f *fixture) sendCompact(p *chain.Payment) outcome {
	return receive(f.t, f.beginCompact(p.ID, p.Append(nil)))
}

// dialBare opens a WebSocket that offers the compact encoding, for a test to write its own bytes.
func (f *fixture) dialBare() *websocket.Conn {
	conn := f.offering(compact.Subprotocol, socket.TextOnly).conn
	equal(f.t, conn.Subprotocol(), compact.Subprotocol)
	return conn
}

func TestACompactSendGetsTheSameAnswerAsOneInJSON(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, rpc.Limits{})
		paid, late := f.Purchase(0, 1, 1), f.Purchase(0, 1, 1)
		f.node.Finalize(paid)
		for range 4 {
			f.Slot += 200
			f.node.Finalize()
		}
		good, refused := f.sign(f.Purchase(0, 1, 1)), f.sign(f.Purchase(0, 1, 2))
		f.node.Intercept(func(p *chain.Payment, reply func(api.Acceptance, *api.Error)) {
			if p.ID == refused.ID {
				reply(api.Acceptance{}, api.Refusef(api.CodeOverloaded, "full").After(time.Second))
			} else {
				f.Accept(p, reply)
			}
		})
		compare := func(id chain.ID, payment []byte) {
			t.Helper()
			want := receive(t, f.begin(api.MethodSend, api.SendParams{Payment: payment}))
			if got := receive(t, f.beginCompact(id, payment)); !reflect.DeepEqual(got, want) {
				t.Errorf("got %#v, want %#v", got, want)
			}
		}
		otherChain := f.Purchase(0, 1, 1).Sign(chain.Hash{1}, 0, 1, f.AccountKeys[0])
		for _, p := range []*chain.Payment{
			good, refused, f.sign(paid), f.sign(late), &otherChain, good, f.sign(f.Purchase(0, 1, 0)), forge(f.sign(paid)),
		} {
			compare(p.ID, p.Append(nil))
		}
		for _, size := range []int{0, 1, 32, 33, 64 << 10} {
			compare(chain.ID{}, make([]byte, size))
		}
		f.node.SetHealth(true, true)
		compare(good.ID, good.Append(nil))
		f.node.SetHealth(false, false)
		compare(good.ID, good.Append(nil))
	})
}

func TestCompactSendsCountAgainstTheLimitsOnCalls(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, rpc.Limits{ConnectionCalls: 2})
		held := make(chan func(api.Acceptance, *api.Error), 3)
		f.node.Intercept(func(_ *chain.Payment, reply func(api.Acceptance, *api.Error)) { held <- reply })
		p := f.sign(f.Purchase(0, 1, 1))
		first, second := f.beginCompact(p.ID, p.Append(nil)), f.beginCompact(p.ID, p.Append(nil))
		wantError(t, f.sendCompact(p).err, api.CodeRateLimited, api.ScopeSend)
		answerFirst, answerSecond := receive(t, held), receive(t, held)
		answerSecond(api.Acceptance{LastSlot: 2}, nil)
		answerFirst(api.Acceptance{LastSlot: 1}, nil)
		equal(t, receive(t, first).Acceptance.LastSlot, 1)
		equal(t, receive(t, second).Acceptance.LastSlot, 2)
		f.node.Intercept(f.Accept)
		wantState(t, f.sendCompact(p), api.StateAccepted)

		f = start(t, rpc.Limits{SourceRate: 2})
		until(t, "the source is limited", func() bool {
			refusal, ok := errors.AsType[*api.Error](f.sendCompact(f.sign(f.Purchase(0, 1, 1))).err)
			return ok && refusal.Code == api.CodeRateLimited && refusal.Data.Refused
		})
	})
}

func TestLongCompactSendsCountAgainstTheLimitOnBytes(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		const size, sends, kibibytesASecond = 4 << 10, 500, 1024
		f := start(t, rpc.Limits{SourceRate: kibibytesASecond})
		id, began := f.ID(f.Purchase(0, 1, 1)), time.Now()
		for range sends {
			receive(t, f.beginCompact(id, make([]byte, size)))
		}
		const least = (sends*2*size>>10/kibibytesASecond - 1) * time.Second // The first second's worth is there at once.
		if took := time.Since(began); took < least {
			t.Errorf("the node took them in %v, and in JSON would need %v", took, least)
		}
		wantState(t, f.sendCompact(f.sign(f.Purchase(0, 1, 1))), api.StateAccepted)
	})
}

func TestOneBinaryMessageCarriesManySends(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, rpc.Limits{})
		conn := f.dialBare()
		const sends = 2000 // more than a JSON batch may hold
		var w compact.SendWriter
		var message []byte
		for range sends {
			message = w.Append(message, f.sign(f.Purchase(0, 1, 1)).Append(nil))
		}
		must(t, conn.Write(t.Context(), websocket.MessageBinary, message))
		var r compact.AnswerReader
		for accepted := map[uint64]bool{}; len(accepted) < sends; {
			kind, answers, err := conn.Read(t.Context())
			must(t, err)
			equal(t, kind, websocket.MessageBinary)
			must(t, r.Read(answers, func(a compact.Answer) error {
				equal(t, a.Acceptance != nil && a.Number < sends && !accepted[a.Number], true)
				accepted[a.Number] = true
				return nil
			}))
		}
	})
}

func TestABrokenBinaryMessageEndsTheConnectionWithAnError(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, rpc.Limits{})
		conn := f.dialBare()
		must(t, conn.Write(t.Context(), websocket.MessageBinary, []byte{10, 1}))
		_, text, err := conn.Read(t.Context())
		must(t, err)
		var response struct{ Error *api.Error }
		must(t, json.Unmarshal(text, &response))
		wantError(t, response.Error, api.CodeParse, "")
		_, _, err = conn.Read(t.Context())
		equal(t, websocket.CloseStatus(err), websocket.StatusGoingAway)
	})
}

func TestWithoutTheSubprotocolABinaryMessageIsStillJSON(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, rpc.Limits{})
		conn, _, err := websocket.Dial(t.Context(), f.node.URL, &websocket.DialOptions{HTTPClient: f.web}) //nolint:bodyclose // The library closes it.
		must(t, err)
		t.Cleanup(func() { _ = conn.CloseNow() })
		must(t, conn.Write(t.Context(), websocket.MessageBinary, []byte(`{"jsonrpc":"2.0","id":1,"method":"kestrel_status"}`)))
		_, text, err := conn.Read(t.Context())
		must(t, err)
		equal(t, strings.Contains(string(text), `"result"`), true)
	})
}

// FuzzCompactSends holds a node to one answer for each send in a binary message, whatever its bytes.
func FuzzCompactSends(fuzz *testing.F) {
	f := startOnLoopback(fuzz, rpc.Limits{})
	paid := f.Purchase(0, 1, 1)
	f.node.Finalize(paid)
	var w compact.SendWriter
	fuzz.Add(w.Append(w.Append(w.Append(nil, f.sign(f.Purchase(0, 1, 1)).Append(nil)), f.sign(paid).Append(nil)), nil))
	fuzz.Fuzz(func(t *testing.T, message []byte) {
		// The node gets the sends that the reader finds, in a message that is whole.
		var open []<-chan outcome
		_ = new(compact.SendReader).Read(message, func(_ uint64, payment []byte) bool {
			open = append(open, f.beginCompact(chain.ID{}, payment))
			return true
		})
		for _, answer := range open {
			o := receive(t, answer)
			if _, refused := errors.AsType[*api.Error](o.err); !refused && o.Acceptance == nil && o.Receipt == nil {
				t.Fatalf("got %v", o)
			}
		}
	})
}
