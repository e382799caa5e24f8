package validator

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/node/transit"
	"kestrel/internal/protocol/admission"
	"kestrel/internal/protocol/wire"
)

func forwardMessage(kind byte, id uint64, body []byte) []byte {
	return append(forwardHeader(kind, transit.Request{ID: id}), body...)
}

func FuzzDecodeForward(f *testing.F) {
	n := chaintest.NewNetworkIn(chain.LatestProtocol, 1, 2, 1000)
	payment := n.Purchase(0, 1, 5).Sign(n.Network.ID, 0, 1, n.AccountKeys[0])
	f.Add(forwardMessage(kindForward, 7, payment.Append(nil)))
	f.Add(forwardMessage(kindForwardReply, 7, []byte(`{"acceptance":{"lane":1,"mark":{"epoch":2,"number":3},"last_slot":4}}`)))
	f.Add(forwardMessage(kindForwardReply, 7, []byte(`{"error":{"code":2001,"message":"no room","data":{"scope":"send"}}}`)))
	f.Add(forwardMessage(kindForwardReply, 7, append(bytes.Repeat([]byte(" "), maxAnswer), "{}"...)))
	f.Fuzz(func(t *testing.T, data []byte) {
		request, payment, _, err := decodeForward(data)
		switch {
		case err != nil:
		case len(data) > maxAnswer:
			t.Fatalf("took %d bytes", len(data))
		case payment != nil && !bytes.Equal(payment.Append(forwardHeader(kindForward, request)), data):
			t.Fatal("a request has two encodings")
		}
	})
}

// A post is one run of a validator's forwarder. The test delivers its messages, and decides for its lane.
type post struct {
	*forwarder
	self chain.Validator
	sent [][]byte
	// door holds the replies to the payments that its lane has been given, and answers what its own clients were told.
	door    []func(api.Acceptance, *api.Error)
	answers []string
	// objection is what it has against every payment that is forwarded to it.
	objection *api.Error
}

// The posts of these tests forward from validator 0 to validator 1.
func newPost(self chain.Validator) *post {
	p := &post{self: self}
	p.forwarder = newForwarder(p)
	return p
}

func (p *post) Send(_ chain.Validator, _ wire.Class, message []byte) {
	p.sent = append(p.sent, message)
}
func (*post) hears(chain.Validator) bool                 { return true }
func (p *post) checkForwarded(*chain.Payment) *api.Error { return p.objection }
func (p *post) Submit(_ *chain.Payment, reply func(api.Acceptance, *api.Error)) {
	p.door = append(p.door, reply)
}

var forwardedPayment = sync.OnceValue(func() *chain.Payment {
	n := chaintest.NewNetworkIn(chain.LatestProtocol, 2, 2, 1000)
	return new(n.Purchase(0, 1, 5).Sign(n.Network.ID, 1, 1, n.AccountKeys[0]))
})

// pay forwards a payment, and returns the request.
func (p *post) pay() []byte {
	p.send(forwardedPayment(), func(acceptance api.Acceptance, err *api.Error) {
		switch {
		case err == nil:
			p.answers = append(p.answers, fmt.Sprint("accepted until ", acceptance.LastSlot))
		case err.Data.Scope != "":
			p.answers = append(p.answers, "refused")
		default:
			p.answers = append(p.answers, err.Data.Reason)
		}
	})
	return p.last()
}

func (p *post) last() []byte { return p.sent[len(p.sent)-1] }

func (p *post) take(messages ...[]byte) {
	for _, message := range messages {
		if err := p.receive(1-p.self, message); err != nil {
			panic(err)
		}
	}
}

func (p *post) accept(lastSlot chain.Slot) {
	p.door[len(p.door)-1](api.Acceptance{LastSlot: lastSlot}, nil)
}
func (p *post) refuse() { p.door[len(p.door)-1](api.Acceptance{}, admission.CutOff()) }

func (p *post) expectAnswers(t *testing.T, want ...string) {
	t.Helper()
	if !slices.Equal(p.answers, want) {
		t.Errorf("the clients were told %q, want %q", p.answers, want)
	}
}

// While TCP is down a request goes by datagram, and late parity can deliver it again.
func TestARefusedSendGetsNoSecondChanceIfItArrivesAgain(t *testing.T) {
	for name, meanwhile := range map[string]func(via, owner *post){
		"at once": func(_, _ *post) {},
		"after very many others": func(via, owner *post) {
			for range 5000 {
				owner.take(via.pay())
			}
		},
		"after its sender has restarted": func(_, owner *post) { owner.take(newPost(0).pay()) },
	} {
		t.Run(name, func(t *testing.T) {
			via, owner := newPost(0), newPost(1)
			request := via.pay()
			owner.take(request)
			owner.refuse()
			via.take(owner.last())
			via.expectAnswers(t, "refused")
			meanwhile(via, owner)
			before := len(owner.door)
			if owner.take(request); len(owner.door) > before {
				t.Error("the lane was given the payment again, and may accept it")
			}
		})
	}
}

func TestANewConnectionMakesUpForWhatTheLastOneLost(t *testing.T) {
	via, owner := newPost(0), newPost(1)
	owner.take(via.pay())
	owner.accept(7) // The answer is lost.
	owner.take(via.pay())
	via.pay() // The request is lost.
	via.reconnected(1)
	owner.sent = nil
	owner.take(via.sent[3:]...)
	if len(owner.door) != 3 {
		t.Fatalf("the lane was given %d payments for 3", len(owner.door))
	}
	owner.door[1](api.Acceptance{LastSlot: 8}, nil)
	owner.accept(9)
	via.take(owner.sent...)
	via.expectAnswers(t, "accepted until 7", "accepted until 8", "accepted until 9")

	owner.take(via.pay())
	owner.refuse()
	via.take(owner.last())
	via.expectAnswers(t, "accepted until 7", "accepted until 8", "accepted until 9", "refused")
}

// The client must never be told of a refusal, or of a last slot, that the other decision could make untrue.
func TestAnOwnerThatRestartsMayDecideTwice(t *testing.T) {
	accept := func(lastSlot chain.Slot) func(*post) { return func(p *post) { p.accept(lastSlot) } }
	for _, test := range []struct {
		before, after func(*post)
		want          string
	}{
		{accept(7), (*post).refuse, "outcome_unknown"},
		{(*post).refuse, accept(9), "accepted until 9"},
		{accept(7), accept(9), "accepted until 9"},
	} {
		via, before, after := newPost(0), newPost(1), newPost(1)
		before.take(via.pay())
		test.before(before)
		via.reconnected(1)
		after.take(via.last())
		test.after(after)
		via.take(before.last(), after.last())
		via.expectAnswers(t, test.want)
	}
}

func TestAnAnswerToAnEarlierRunIsIgnored(t *testing.T) {
	earlier, via, owner := newPost(0), newPost(0), newPost(1)
	owner.take(earlier.pay())
	owner.refuse()
	owner.take(via.pay())
	owner.accept(7)
	via.take(owner.sent...)
	via.expectAnswers(t, "accepted until 7")
}

func TestOnlyALanesOwnerAnswersForItAndOnlyOnce(t *testing.T) {
	f, answers := newForwarder(nil), 0
	f.boot = 0 // as in the messages
	f.pending.Add(forwarded{owner: 1, id: 7}, nil, func(api.Acceptance, *api.Error) { answers++ })
	for i, from := range []chain.Validator{2, 1, 1} {
		if err := f.receive(from, forwardMessage(kindForwardReply, 7, []byte("{}"))); err != nil || answers != min(i, 1) {
			t.Fatalf("after message %d: %d answers, %v", i, answers, err)
		}
	}
}

func TestASilentOwnerIsNoRefusal(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		f := newForwarder(nil)
		var answer *api.Error
		f.pending.Add(forwarded{owner: 1, id: 7}, nil, func(_ api.Acceptance, err *api.Error) { answer = err; cancel() })
		f.run(ctx)
		f.pending.Answer(forwarded{owner: 1, id: 7}, api.Acceptance{}, nil) // It is forgotten, so this comes too late.
		if answer == nil || answer.Code != api.CodeOutcomeUnknown || answer.Data.Scope != "" {
			t.Errorf("the answer is %+v", answer)
		}
	})
}

func TestALanesOwnerCannotEndAPurchase(t *testing.T) {
	_, _, answer, err := decodeForward(forwardMessage(kindForwardReply, 7, []byte(`{"error":{"code":1007,"data":{"scope":"purchase"}}}`)))
	if err != nil || answer.Error.Data.Scope != api.ScopeSend {
		t.Errorf("the answer is %+v, %v", answer.Error, err)
	}
}

func TestARefusalOfAnyLengthIsNoLie(t *testing.T) {
	for _, letter := range []string{"x", "<", "é"} {
		for length := 0; length < 8*maxAnswer; length += 1 + length/500 {
			sender, owner := newPost(0), newPost(1)
			owner.take(sender.pay())
			owner.door[0](api.Acceptance{}, api.Refusef(api.CodeActNotAllowed, "%s", strings.Repeat(letter, length)))
			// The two numbers in the header are as short as can be here.
			if err := sender.receive(1, owner.last()); err != nil || len(owner.last())+2*binary.MaxVarintLen64 > maxAnswer {
				t.Fatalf("a refusal of %d times %q made an answer of %d bytes: %v", length, letter, len(owner.last()), err)
			}
			sender.expectAnswers(t, "refused")
		}
	}
}

func TestValidatorsInDifferentEpochsDisagreeAboutALaneWithoutALie(t *testing.T) {
	sender, owner := newPost(0), newPost(1)
	owner.objection = api.Refusef(api.CodeNoSuchLane, "not yet")
	owner.take(sender.pay())
	sender.take(owner.last())
	if sender.expectAnswers(t, "refused"); len(owner.door) > 0 {
		t.Error("the lane was given the payment")
	}
}
