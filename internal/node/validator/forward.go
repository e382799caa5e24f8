package validator

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/node/rpc"
	"kestrel/internal/node/transit"
	"kestrel/internal/protocol/admission"
	"kestrel/internal/protocol/consensus"
	"kestrel/internal/wait"
)

const (
	kindForward = consensus.FirstFreeKind + iota
	kindForwardReply

	maxForwarded   = 1 << 16
	forwardTimeout = time.Second
	// maxAnswer bounds what a lane's owner can make us pass on to a client.
	maxAnswer = 1024
)

// A forwardHost is the validator, as its forwarder sees it.
type forwardHost interface {
	Send(to chain.Validator, class consensus.Class, message []byte)
	// hears reports whether a validator is in touch.
	hears(chain.Validator) bool
	// mayTake reports whether a payment is well formed, and for our lane.
	mayTake(*chain.Payment) bool
	Submit(*chain.Payment, func(api.Acceptance, *api.Error))
}

func (n *node) hears(v chain.Validator) bool { return n.currentView().Live[v] }

func (n *node) mayTake(payment *chain.Payment) bool {
	return payment.Lane == n.self && rpc.CheckPayment(n.replica.Network(), payment) == nil
}

// A forwarder carries payments for other lanes to their owners, and the answers back.
type forwarder struct {
	host    forwardHost
	lastID  atomic.Uint64
	pending *transit.Table[forwarded]
}

// A forwarded payment is known by its lane too, so that only the lane's owner can answer for it.
type forwarded struct {
	owner chain.Validator
	id    uint64
}

type forwardReply struct {
	Acceptance api.Acceptance `json:"acceptance"`
	Error      *api.Error     `json:"error"`
}

func newForwarder(host forwardHost) *forwarder {
	f := &forwarder{host: host, pending: transit.NewTable[forwarded](maxForwarded, forwardTimeout)}
	f.lastID.Store(rand.Uint64()) // A late answer to our previous run must not match a request of this one.
	return f
}

func (f *forwarder) send(payment *chain.Payment, reply func(api.Acceptance, *api.Error)) {
	if !f.host.hears(payment.Lane) {
		reply(api.Acceptance{}, api.Refusef(api.CodeCutOff, "lane %d's validator is out of reach; sign for another lane", payment.Lane))
		return
	}
	id := f.lastID.Add(1)
	if !f.pending.Add(forwarded{payment.Lane, id}, reply) {
		reply(api.Acceptance{}, admission.Overloaded(chain.SlotDuration))
		return
	}
	f.host.Send(payment.Lane, consensus.Reliable, payment.Append(binary.BigEndian.AppendUint64([]byte{kindForward}, id)))
}

func (f *forwarder) receive(from chain.Validator, data []byte) error {
	id, payment, answer, err := decodeForward(data)
	switch {
	case err != nil:
		return err
	case payment == nil:
		f.pending.Answer(forwarded{from, id}, answer.Acceptance, answer.Error)
		return nil
	}
	if !f.host.mayTake(payment) {
		return errors.New("a forwarded payment that its sender should have refused")
	}
	f.host.Submit(payment, func(acceptance api.Acceptance, refusal *api.Error) {
		if answer, err := json.Marshal(forwardReply{acceptance, refusal}); err == nil {
			f.host.Send(from, consensus.Reliable, append(binary.BigEndian.AppendUint64([]byte{kindForwardReply}, id), answer...))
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

// run gives up on the payments whose owners stay silent.
func (f *forwarder) run(ctx context.Context) {
	for wait.For(ctx, forwardTimeout/4) {
		f.pending.Expire()
	}
}
