package validator

import (
	"cmp"
	"context"
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/node/rpc"
	"kestrel/internal/node/transit"
	"kestrel/internal/protocol/admission"
	"kestrel/internal/protocol/wire"
	"kestrel/internal/wait"
)

const (
	kindForward = wire.FirstFreeKind + iota
	kindForwardReply

	maxForwarded = 1 << 16
	// usualForward is enough bytes for most requests and answers.
	usualForward = 224
	// maxAnswer bounds what a lane's owner can make us pass on to a client.
	maxAnswer = 1024
	// maxRefusal leaves room in an answer for its header and its empty acceptance.
	maxRefusal = maxAnswer - 128
)

// A forwardHost is the validator, as its forwarder sees it.
type forwardHost interface {
	Send(to chain.Validator, class wire.Class, message []byte)
	// hears reports whether a validator is in touch.
	hears(chain.Validator) bool
	// checkForwarded refuses a payment that is ill formed, or not for our lane.
	checkForwarded(*chain.Payment) *api.Error
	Submit(*chain.Payment, func(api.Acceptance, *api.Error))
}

// forwardedTo is a validator as it takes the payments that other nodes pass on.
type forwardedTo struct{ *node }

func (f forwardedTo) Submit(payment *chain.Payment, reply func(api.Acceptance, *api.Error)) {
	f.node.Submit(payment, f.daemon.SendLog.Watch(payment, true, reply))
}

func (n *node) hears(v chain.Validator) bool { return n.currentView().Live[v] }

func (n *node) checkForwarded(payment *chain.Payment) *api.Error {
	if payment.Lane != n.self {
		return api.Refusef(api.CodeCutOff, "lane %d is not this validator's; sign for another lane", payment.Lane)
	}
	return rpc.CheckForwarded(n.replica.Network(), payment)
}

// A forwarder carries payments for other lanes to their owners, and the answers back.
//
// A connection that is replaced, as at a change of key, loses what it held, and a datagram may arrive twice. So this is a
// remote call with at-most-once semantics: the sender repeats its open requests on each new connection, and the
// owner puts each request to its lane only once, and answers any repeat as it did the first.
type forwarder struct {
	host forwardHost
	// boot tells this process's requests from those of the validator's earlier runs.
	boot    uint64
	pending *transit.Table[forwarded]
	owners  [chain.MaxValidators]laneOwner
	senders [chain.MaxValidators]transit.Decisions
}

// A laneOwner is a validator that we forward to.
type laneOwner struct {
	// mu keeps a request from being sent again while its answer is being taken.
	mu sync.Mutex
	// lastID numbers our requests to it, and connections counts those that we have had with it.
	lastID, connections uint64
	// The requests up to repeatedUpTo that are still open have been sent more than once.
	repeatedUpTo uint64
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

var (
	replyTexts   transit.Memo[forwardReply]
	refusalTexts transit.Memo[api.Error]
)

func (r forwardReply) append(b []byte) []byte {
	if r.Error == nil {
		return replyTexts.Append(b, r, func() any { return r })
	}
	return refusalTexts.Append(b, *r.Error, func() any { return forwardReply{Error: transit.Fit(r.Error, maxRefusal)} })
}

func (r *forwardReply) read(d *chain.Decoder) {
	var ok bool
	*r, ok = replyTexts.Decode(d.Rest())
	if d.Require(ok, "bad answer to a forwarded payment"); r.Error != nil {
		r.Error = new(*r.Error)
		r.Error.Hearsay()
	}
}

func newForwarder(host forwardHost) *forwarder {
	return &forwarder{host: host, boot: rand.Uint64(), pending: transit.NewTable[forwarded](maxForwarded, transit.ForwardTimeout)}
}

func (f *forwarder) send(payment *chain.Payment, reply func(api.Acceptance, *api.Error)) {
	if !f.host.hears(payment.Lane) {
		reply(api.Acceptance{}, api.Refusef(api.CodeCutOff, "lane %d's validator is out of reach; sign for another lane", payment.Lane))
		return
	}
	owner := &f.owners[payment.Lane]
	owner.mu.Lock()
	defer owner.mu.Unlock()
	if owner.lastID++; f.pending.Add(forwarded{payment.Lane, owner.lastID}, payment, reply) {
		f.request(owner.lastID, payment)
	} else {
		reply(api.Acceptance{}, admission.Overloaded(chain.SlotDuration))
	}
}

// request sends one copy. The caller holds the owner's mutex.
func (f *forwarder) request(id uint64, payment *chain.Payment) {
	request := transit.Request{Boot: f.boot, ID: id, Connection: f.owners[payment.Lane].connections}
	f.host.Send(payment.Lane, wire.Reliable, payment.Append(forwardHeader(kindForward, request)))
}

// reconnected repeats the open requests to a validator. They keep their order, which a payer's transfers need.
func (f *forwarder) reconnected(to chain.Validator) {
	owner := &f.owners[to]
	owner.mu.Lock()
	defer owner.mu.Unlock()
	owner.connections++
	owner.repeatedUpTo = owner.lastID
	open := f.pending.Open(func(key forwarded) bool { return key.owner == to })
	for _, key := range slices.SortedFunc(maps.Keys(open), func(a, b forwarded) int { return cmp.Compare(a.id, b.id) }) {
		f.request(key.id, open[key])
	}
}

func (f *forwarder) receive(from chain.Validator, data []byte) error {
	request, payment, answer, err := decodeForward(data)
	switch {
	case err != nil:
		return err
	case payment == nil:
		f.takeAnswer(from, request, answer)
		return nil
	}
	decide := func(reply transit.Reply) {
		// The sender has checked this too, but perhaps in another epoch. So a failure is no sign of a lie.
		if refusal := f.host.checkForwarded(payment); refusal != nil {
			reply(api.Acceptance{}, refusal)
		} else {
			f.host.Submit(payment, reply)
		}
	}
	f.senders[from].Once(request, decide, func(latest transit.Request, acceptance api.Acceptance, refusal *api.Error) {
		f.host.Send(from, wire.Reliable, forwardReply{acceptance, refusal}.append(forwardHeader(kindForwardReply, latest)))
	})
	return nil
}

// takeAnswer allows for an owner that has restarted between two copies of a request, and so has decided twice.
// It takes only the answer to the last copy, whose last slot is the later, and does not pass a refusal of that off as certain.
func (f *forwarder) takeAnswer(from chain.Validator, request transit.Request, answer forwardReply) {
	owner := &f.owners[from]
	owner.mu.Lock()
	defer owner.mu.Unlock()
	if request.Boot != f.boot || request.Connection != owner.connections {
		return
	}
	if answer.Error != nil && request.ID <= owner.repeatedUpTo {
		answer.Error = api.Errorf(api.CodeOutcomeUnknown, "the payment was passed on twice, and only the second answer came back: %s", answer.Error.Message)
	}
	f.pending.Answer(forwarded{from, request.ID}, answer.Acceptance, answer.Error)
}

// forwardHeader begins a request, or the answer to it.
func forwardHeader(kind byte, request transit.Request) []byte {
	header := binary.BigEndian.AppendUint64(append(make([]byte, 0, usualForward), kind), request.Boot)
	return binary.AppendUvarint(binary.AppendUvarint(header, request.ID), request.Connection)
}

// decodeForward returns a request's payment, or a reply's answer.
func decodeForward(data []byte) (request transit.Request, payment *chain.Payment, answer forwardReply, err error) {
	d := chain.NewDecoder(data)
	kind := d.Uint8()
	request = transit.Request{Boot: d.Uint64(), ID: d.Uvarint(), Connection: d.Uvarint()}
	if kind == kindForward {
		payment = new(chain.Payment)
		payment.Read(d)
	} else {
		d.Require(kind == kindForwardReply && len(data) <= maxAnswer, "no answer to a forwarded payment")
		answer.read(d)
	}
	return request, payment, answer, d.Finish()
}

// run gives up on the payments whose owners stay silent.
func (f *forwarder) run(ctx context.Context) {
	for wait.For(ctx, transit.ForwardSweep) {
		f.pending.Expire()
	}
}
