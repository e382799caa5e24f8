package validator

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/node/rpc"
	"kestrel/internal/protocol/consensus"
)

const (
	kindForward = consensus.FirstFreeKind + iota
	kindForwardReply

	maxForwarded   = 1 << 16
	forwardTimeout = time.Second
	// maxAnswer bounds what a lane's owner can make us pass on to a client.
	maxAnswer = 1024
)

// A forwarder carries payments for other lanes to their owners, and the answers back.
type forwarder struct {
	node *node

	mu      sync.Mutex
	next    uint64
	pending map[uint64]forwarded
}

type forwarded struct {
	owner  chain.Validator
	sentAt time.Time
	reply  func(api.Acceptance, *api.Error)
}

type forwardReply struct {
	Acceptance api.Acceptance `json:"acceptance"`
	Error      *api.Error     `json:"error"`
}

func newForwarder(n *node) *forwarder {
	// A late answer to our previous run must not match a request of this one.
	return &forwarder{node: n, next: rand.Uint64(), pending: map[uint64]forwarded{}}
}

func (f *forwarder) send(payment *chain.Payment, reply func(api.Acceptance, *api.Error)) {
	if !f.node.currentView().Live[payment.Lane] {
		reply(api.Acceptance{}, api.Refusef(api.CodeCutOff, "lane %d's validator is out of reach; sign for another lane", payment.Lane))
		return
	}
	f.mu.Lock()
	f.next++
	id, room := f.next, len(f.pending) < maxForwarded
	if room {
		f.pending[id] = forwarded{payment.Lane, time.Now(), reply}
	}
	f.mu.Unlock()
	if !room {
		reply(api.Acceptance{}, overloaded(chain.SlotDuration))
		return
	}
	f.node.Send(payment.Lane, payment.Append(binary.BigEndian.AppendUint64([]byte{kindForward}, id)))
}

func (f *forwarder) receive(from chain.Validator, data []byte) error {
	id, payment, answer, err := decodeForward(data)
	switch {
	case err != nil:
		return err
	case payment == nil:
		f.finish(from, id, answer)
		return nil
	}
	if payment.Lane != f.node.self || rpc.CheckPayment(f.node.Genesis.Network, payment) != nil {
		return errors.New("a forwarded payment that its sender should have refused")
	}
	f.node.door.enter(payment, func(acceptance api.Acceptance, refusal *api.Error) {
		if answer, err := json.Marshal(forwardReply{acceptance, refusal}); err == nil {
			f.node.Send(from, append(binary.BigEndian.AppendUint64([]byte{kindForwardReply}, id), answer...))
		}
	})
	return nil
}

// decodeForward returns a request's payment, or a reply's answer.
func decodeForward(data []byte) (id uint64, payment *chain.Payment, answer forwardReply, err error) {
	d := chain.NewDecoder(data)
	kind, id := d.Uint8(), d.Uint64()
	if kind == kindForward {
		payment = new(chain.Payment)
		payment.Read(d)
	} else {
		d.Require(kind == kindForwardReply && len(data) <= maxAnswer, "no answer to a forwarded payment")
		d.Require(json.Unmarshal(d.Rest(), &answer) == nil, "bad answer to a forwarded payment")
		answer.Error.Hearsay()
	}
	return id, payment, answer, d.Finish()
}

func (f *forwarder) finish(from chain.Validator, id uint64, answer forwardReply) {
	f.mu.Lock()
	request, ok := f.pending[id]
	if ok = ok && request.owner == from; ok {
		delete(f.pending, id)
	}
	f.mu.Unlock()
	if ok {
		request.reply(answer.Acceptance, answer.Error)
	}
}

// run answers the requests whose owners stay silent. The payment may have arrived, so that is no refusal.
func (f *forwarder) run(ctx context.Context) {
	ticker := time.NewTicker(forwardTimeout / 4)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		var late []forwarded
		f.mu.Lock()
		for id, request := range f.pending {
			if time.Since(request.sentAt) > forwardTimeout {
				late = append(late, request)
				delete(f.pending, id)
			}
		}
		f.mu.Unlock()
		for _, request := range late {
			request.reply(api.Acceptance{}, api.Errorf(api.CodeOutcomeUnknown, "lane %d's validator did not answer", request.owner))
		}
	}
}
