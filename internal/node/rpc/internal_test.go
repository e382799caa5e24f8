package rpc

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/node/encode"
	"kestrel/internal/state/replica"
	"kestrel/internal/transport/socket"
)

func FuzzAPlainSendMeansWhatTheParserSays(f *testing.F) {
	const plain = `{"jsonrpc":"2.0","id":17,"method":"kestrel_send","params":{"payment":"0x01aB"}}`
	if !new(request).parsePlainSend([]byte(plain)) {
		f.Fatal("a plain send was not recognized")
	}
	for _, seed := range []string{plain, strings.Replace(plain, "17", "017", 1), strings.Replace(plain, "aB", `","wait":"final`, 1)} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, message []byte) {
		var fast, slow request
		if !fast.parsePlainSend(message) {
			return
		}
		params := new(api.SendParams)
		err := errors.Join(json.Unmarshal(message, &slow), json.Unmarshal(slow.Params, params))
		if slow.Params, slow.parsed = nil, params; err != nil || !reflect.DeepEqual(fast, slow) {
			t.Fatalf("got %+v, want %+v (%v)", fast, slow, err)
		}
	})
}

func TestEveryMethodIsDocumented(t *testing.T) {
	text, err := os.ReadFile("../../../docs/api.md")
	if err != nil {
		t.Fatal(err)
	}
	ethereum, err := os.ReadFile("../../../docs/ethereum.md")
	if err != nil {
		t.Fatal(err)
	}
	for name := range methods {
		if strings.Contains(name, "_") && !strings.HasPrefix(name, "kestrel_") {
			if !strings.Contains(string(ethereum), "`"+name+"`") {
				t.Errorf("docs/ethereum.md does not list %s", name)
			}
		} else if !strings.Contains(string(text), "### `"+name+"`") {
			t.Errorf("docs/api.md has no section on %s", name)
		}
	}
}

// A staleNode accepts everything. Being stale, it holds no call that waits for a payment.
type staleNode struct{}

func (staleNode) Health() Health           { return Health{CaughtUp: true, Stale: true} }
func (staleNode) Evidence() []api.Evidence { return nil }
func (staleNode) Submit(_ *chain.Payment, reply func(api.Acceptance, *api.Error)) {
	reply(api.Acceptance{}, nil)
}

type currentNode struct{ staleNode }

func (currentNode) Health() Health { return Health{CaughtUp: true} }

// The test seats the call itself, so that the room reads its feed only when the receipt's branch has come and gone.
func TestAWaitHearsOfARevocationOfWhatTheRoomsFeedNeverShowed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := chaintest.NewNetworkIn(chain.LatestProtocol, 4, 2, 1000)
		node, purchase := network.NewNode(replica.Options{}), network.Purchase(0, 1, 1)
		s := newServer(t.Context(), Config{Genesis: network.Genesis, Replica: node.Reader, Node: currentNode{}})
		node.Propose()
		node.Propose(purchase)
		params := api.PaymentParams{ID: network.ID(purchase), LastSlot: network.Slot + 1, Wait: chain.Final}
		responses := make(chan string, 1)
		s.handle(fmt.Appendf(nil, `{"jsonrpc":"2.0","id":1,"method":%q,"params":%s}`, api.MethodPayment, encode.Value(nil, params)),
			&origin{caller: newCaller(nil, s.connections.sourceOf(&net.TCPAddr{})), present: t.Context(), deliver: func(response []byte) { responses <- string(response) }})
		s.room.seatArrivals()
		s.room.answerWoken()

		node.Fork(0)
		network.Slot++
		node.Finalize()
		go s.room.run(t.Context())
		if synctest.Wait(); len(responses) == 0 {
			t.Fatal("the call still waits")
		}
		if response := <-responses; !strings.Contains(response, `"state":"dropped"`) {
			t.Errorf("got %s", response)
		}
	})
}

func TestOneConnectionsWaitsDoNotHoldUpAnothers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := chaintest.NewNetworkIn(chain.LatestProtocol, 4, 2, 1000)
		node, purchase := network.NewNode(replica.Options{}), network.Purchase(0, 1, 1)
		s := newServer(t.Context(), Config{Genesis: network.Genesis, Replica: node.Reader, Node: currentNode{}})
		params := api.PaymentParams{ID: network.ID(purchase), Wait: chain.Final, Proof: true}
		request := fmt.Appendf(nil, `{"jsonrpc":"2.0","id":1,"method":%q,"params":%s}`, api.MethodPayment, encode.Value(nil, params))
		answered := make(chan string, 5001)
		from := func(name string) *origin {
			return &origin{caller: newCaller(nil, s.connections.sourceOf(&net.TCPAddr{})), present: t.Context(), deliver: func([]byte) { answered <- name }}
		}
		greedy := from("greedy")
		for range 5000 {
			s.handle(request, greedy)
		}
		s.handle(request, from("till"))
		node.Finalize(purchase)
		s.room.seatArrivals()
		s.room.answerWoken()
		if served, first := len(answered), []string{<-answered, <-answered}; served > 1000 || !slices.Contains(first, "till") {
			t.Errorf("one round served %d, and first %v", served, first)
		}
		go s.room.run(t.Context())
		if synctest.Wait(); s.room.seated.Load() != 0 {
			t.Errorf("%d calls still wait", s.room.seated.Load())
		}
	})
}

func TestABatchThatWaitsForABlockHoldsUpNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := chaintest.NewNetworkIn(chain.LatestProtocol, 4, 2, 1000)
		s := newServer(t.Context(), Config{Genesis: network.Genesis, Replica: network.NewNode(replica.Options{}).Reader, Node: currentNode{}})
		source := s.connections.sourceOf(&net.TCPAddr{})
		handle := func(batch string) {
			s.handle([]byte(batch), &origin{caller: newCaller(nil, source), present: t.Context(), deliver: func([]byte) {}})
		}
		for range cap(s.blocks) {
			s.blocks <- struct{}{}
		}
		for range cap(source.serving) {
			go handle(`[{"jsonrpc":"2.0","id":1,"method":"kestrel_block","params":{"receipts":true}}]`)
		}
		synctest.Wait()
		began := time.Now()
		if handle(`[{"jsonrpc":"2.0","id":1,"method":"kestrel_status"}]`); time.Since(began) > 0 {
			t.Errorf("it waited for %v", time.Since(began))
		}
		if time.Sleep(2 * longestHold); len(source.serving) > 0 {
			t.Error("a place was not given back")
		}
	})
}

// FuzzMessage holds the server to one well-formed response for any bytes, and to forgetting them afterwards.
func FuzzMessage(f *testing.F) {
	network := chaintest.NewNetworkIn(chain.LatestProtocol, 4, 2, 1000)
	node, purchase := network.NewNode(replica.Options{}), network.Purchase(0, 1, 1)
	node.Finalize(purchase)
	payment := network.Purchase(0, 1, 1).Sign(network.Network.ID, 0, 0, network.AccountKeys[0])
	for method, params := range map[string]any{
		api.MethodSend:        api.SendParams{Payment: payment.Append(nil), Wait: chain.Final},
		api.MethodPayment:     api.PaymentParams{ID: network.ID(purchase), Proof: true, NotBefore: 1},
		api.MethodBalance:     api.BalanceParams{Account: purchase.Payee, Level: chain.Final, Proof: true},
		api.MethodBlock:       api.BlockParams{Number: 1, Receipts: true, SubBlocks: true},
		api.MethodSubscribe:   api.SubscribeParams{Cursor: api.Cursor(node.Feed.Start().String()), Share: &api.Share{Of: 2}},
		api.MethodUnsubscribe: api.UnsubscribeParams{Subscription: 1},
		api.MethodStatus:      nil,
	} {
		request := fmt.Sprintf(`{"jsonrpc":"2.0","id":1,"method":%q,"params":%s}`, method, encode.Value(nil, params))
		f.Add([]byte(request))
		f.Add([]byte("[" + request + ",{}]"))
	}
	// A server that is stopping starts no stream, and gives up brief waits at once.
	stopped, stop := context.WithCancel(f.Context())
	stop()
	s := newServer(stopped, Config{Genesis: network.Genesis, Replica: node.Reader, Node: staleNode{}})
	s.running.closed = true
	go s.room.run(f.Context())
	go s.sealWaits.run(f.Context(), s)
	from := newCaller(nil, s.connections.sourceOf(&net.TCPAddr{}))
	f.Fuzz(func(t *testing.T, message []byte) {
		with := s.newSession(new(socket.Socket), from.source)
		responses := make(chan []byte, 2)
		s.handle(message, &origin{caller: from, session: with, present: t.Context(), deliver: func(response []byte) { responses <- response }})
		select {
		case response := <-responses:
			if response != nil && !json.Valid(response) {
				t.Fatalf("the response is not JSON: %s", response)
			}
		case <-time.After(20 * time.Second):
			t.Fatal("no response")
		}
		with.subscriber.Close()
		subscriptions, accounts := s.hub.Held()
		if left := len(responses) + int(from.inFlight.Load()+s.room.seated.Load()) + subscriptions + accounts; left != 0 {
			t.Fatal("the message left something behind")
		}
	})
}

func TestAnswersThatCannotBeRefusedAreNotChargedToOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := chaintest.NewNetworkIn(chain.LatestProtocol, 4, 2, 1000)
		node := network.NewNode(replica.Options{})
		s := newServer(t.Context(), Config{Genesis: network.Genesis, Replica: node.Reader, Node: currentNode{}})
		source := s.connections.sourceOf(&net.TCPAddr{})
		over := s.connections.backlogs.Limit * 7 / 8
		source.backlogs.Spend(int(over))
		params := api.PaymentParams{ID: network.ID(network.Purchase(0, 1, 1)), Wait: chain.Final}
		batch := fmt.Appendf(nil, `[{"jsonrpc":"2.0","id":1,"method":%q,"params":%s}`, api.MethodPayment, encode.Value(nil, params))
		batch = append(batch, strings.Repeat(`,{"jsonrpc":"2.0","id":1,"method":"rpc.discover"}`, 2)...)
		batch = append(batch, strings.Repeat(`,{"jsonrpc":"2.0","id":1,"method":"kestrel_status"}`, 29)...)
		s.handle(append(batch, ']'), &origin{caller: newCaller(nil, source), present: t.Context(), deliver: func([]byte) { t.Error("the batch does not wait") }})
		if synctest.Wait(); s.connections.backlogs.Used() != over {
			t.Errorf("a source over its share took %d bytes more", s.connections.backlogs.Used()-over)
		}
	})
}
