package retrytest

import (
	"encoding/json"
	"net/http"
	"sync"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/transport/socket"
)

// Nodes are the nodes of a case, for a wallet that speaks JSON-RPC. They run on a network in memory, under memnet.Test.
type Nodes struct {
	*memnet.Net
	URLs []string
	// Receipt is their answer about a purchase that is paid.
	Receipt api.Payment

	genesis chain.Genesis
	play    *Play

	mu                sync.Mutex
	paid, stale, busy bool
	// Each acceptance gets the next number as its last slot. Those up to dropped have been dropped.
	accepted, dropped chain.Slot
	// changed is closed at each event.
	changed chan struct{}
}

// StartNodes starts the nodes, which the end of the test stops.
func StartNodes(t *testing.T, nodes int, genesis chain.Genesis) *Nodes {
	n := &Nodes{Net: memnet.New(), genesis: genesis, changed: make(chan struct{})}
	for node := range nodes {
		server := n.Server(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { n.serve(node, w, r) }))
		t.Cleanup(server.Close)
		n.URLs = append(n.URLs, server.URL)
	}
	return n
}

// Play is Play.Run for a wallet that is connected to the nodes. The wallet hears of each event after they have.
func (n *Nodes) Play(t *testing.T, c *Case, name string, late time.Duration, hear func(Event)) {
	t.Helper()
	began := time.Now()
	n.play = NewPlay(c, Wallet{
		Name: name, Late: late, Hear: func(e Event) { n.hear(e); hear(e) },
		Now: func() time.Duration { return time.Since(began) },
		// Go 1.26's race detector can crash under synctest if two goroutines at once set timers that are already due.
		After: func(wait time.Duration, do func()) { time.AfterFunc(max(wait, 1), do) },
	})
	n.play.Run(t, time.Sleep)
}

func (n *Nodes) hear(e Event) {
	n.mu.Lock()
	defer n.mu.Unlock()
	switch e {
	case Buy, Paid, Revoked:
		n.paid = e == Paid
	case Dropped:
		n.paid, n.dropped = false, n.accepted
	case Stale, Current:
		n.stale = e == Stale
	case Busy, Idle:
		n.busy = e == Busy
	}
	close(n.changed)
	n.changed = make(chan struct{})
}

type request struct {
	ID     uint64 `json:"id"`
	Method string `json:"method"`
	Params struct {
		api.PaymentParams
		// Number is that of a block.
		Number     uint64 `json:"number"`
		Quiet      bool   `json:"quiet"`
		NoReceipts bool   `json:"no_receipts"`
	} `json:"params"`
}

func (n *Nodes) serve(node int, w http.ResponseWriter, r *http.Request) {
	s, err := socket.Accept(w, r, socket.Limits{Message: 1 << 20, Backlog: 1 << 20, ReadPatience: time.Minute, WritePatience: time.Minute})
	if err != nil {
		return
	}
	defer s.Close()
	handle := func(message []byte, _ bool) {
		var call request
		if err := json.Unmarshal(message, &call); err != nil {
			panic(err)
		}
		go n.answer(node, &call, func(result any, refusal *api.Error) {
			send(s, map[string]any{"id": call.ID, "result": result, "error": refusal})
		})
	}
	for err == nil {
		err = s.Read(handle)
	}
}

func (n *Nodes) answer(node int, call *request, reply func(any, *api.Error)) {
	switch call.Method {
	case api.MethodNetwork:
		reply(api.Network{Genesis: n.genesis}, nil)
	case api.MethodStatus:
		n.mu.Lock()
		defer n.mu.Unlock()
		reply(api.Status{Lane: chain.Validator(node), Slot: chain.SlotAt(time.Now()), AsOf: api.AsOf{Stale: n.stale}}, nil)
	case api.MethodSend:
		n.play.Sent(node, func(refusal *api.Error) {
			n.mu.Lock()
			defer n.mu.Unlock()
			if refusal != nil {
				reply(nil, refusal)
				return
			}
			n.accepted++
			reply(api.Payment{State: api.StateAccepted, Acceptance: &api.Acceptance{LastSlot: n.accepted}}, nil)
		})
	case api.MethodPayment:
		reply(n.hold(&call.Params.PaymentParams))
	case api.MethodSpare:
		reply(true, nil)
	default:
		panic("a case's nodes have no method " + call.Method)
	}
}

// hold waits, as a real node does, until there is news or the question's time is up.
func (n *Nodes) hold(q *api.PaymentParams) (*api.Payment, *api.Error) {
	timeout := time.After(time.Duration(q.TimeoutMS) * time.Millisecond)
	for {
		n.mu.Lock()
		answer, news := n.lookUp(q)
		busy, changed := n.busy, n.changed
		n.mu.Unlock()
		if busy {
			return nil, api.Errorf(api.CodeRateLimited, "as recorded").After(100 * time.Millisecond)
		} else if news {
			return answer, nil
		}
		select {
		case <-changed:
		case <-timeout:
			return answer, nil
		}
	}
}

func (n *Nodes) lookUp(q *api.PaymentParams) (answer *api.Payment, news bool) {
	switch revoked := q.Cursor != ""; {
	case n.stale:
		return &api.Payment{ID: q.ID, State: api.StateUnknown, AsOf: api.AsOf{Stale: true}}, !q.WhileStale
	case n.paid:
		return &n.Receipt, q.Wait <= chain.Provisional
	case q.LastSlot != 0 && q.LastSlot <= n.dropped:
		return &api.Payment{ID: q.ID, State: api.StateDropped, Revoked: revoked}, true
	default:
		return &api.Payment{ID: q.ID, State: api.StatePending, Revoked: revoked}, revoked
	}
}
