package validator

import (
	"bytes"
	"context"
	"encoding/binary"
	"testing"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
)

func forwardMessage(kind byte, id uint64, body []byte) []byte {
	return append(binary.BigEndian.AppendUint64([]byte{kind}, id), body...)
}

func FuzzDecodeForward(f *testing.F) {
	n := chaintest.NewNetwork(1, 2, 1000)
	payment := n.Purchase(0, 1, 5).Sign(n.Network.ID, 0, 1, n.AccountKeys[0])
	f.Add(forwardMessage(kindForward, 7, payment.Append(nil)))
	f.Add(forwardMessage(kindForwardReply, 7, []byte(`{"acceptance":{"lane":1,"mark":{"epoch":2,"number":3},"last_slot":4}}`)))
	f.Add(forwardMessage(kindForwardReply, 7, []byte(`{"error":{"code":2001,"message":"no room","data":{"scope":"send"}}}`)))
	f.Add(forwardMessage(kindForwardReply, 7, append(bytes.Repeat([]byte(" "), maxAnswer), "{}"...)))
	f.Fuzz(func(t *testing.T, data []byte) {
		id, payment, _, err := decodeForward(data)
		switch {
		case err != nil:
		case len(data) > maxAnswer:
			t.Fatalf("took %d bytes", len(data))
		case payment != nil && !bytes.Equal(forwardMessage(kindForward, id, payment.Append(nil)), data):
			t.Fatal("a request has two encodings")
		}
	})
}

func TestOnlyALanesOwnerAnswersForItAndOnlyOnce(t *testing.T) {
	f, answers := newForwarder(nil), 0
	f.pending.Add(forwarded{owner: 1, id: 7}, func(api.Acceptance, *api.Error) { answers++ })
	for i, from := range []chain.Validator{2, 1, 1} {
		if err := f.receive(from, forwardMessage(kindForwardReply, 7, []byte("{}"))); err != nil || answers != min(i, 1) {
			t.Fatalf("after message %d: %d answers, %v", i, answers, err)
		}
	}
}

func TestASilentOwnerIsNoRefusal(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	f := newForwarder(nil)
	var answer *api.Error
	f.pending.Add(forwarded{owner: 1, id: 7}, func(_ api.Acceptance, err *api.Error) { answer = err; cancel() })
	f.run(ctx)
	f.pending.Answer(forwarded{owner: 1, id: 7}, api.Acceptance{}, nil) // It is forgotten, so this comes too late.
	if answer == nil || answer.Code != api.CodeOutcomeUnknown || answer.Data.Scope != "" {
		t.Errorf("the answer is %+v", answer)
	}
}

func TestALanesOwnerCannotEndAPurchase(t *testing.T) {
	_, _, answer, err := decodeForward(forwardMessage(kindForwardReply, 7, []byte(`{"error":{"code":1007,"data":{"scope":"purchase"}}}`)))
	if err != nil || answer.Error.Data.Scope != api.ScopeSend {
		t.Errorf("the answer is %+v, %v", answer.Error, err)
	}
}
