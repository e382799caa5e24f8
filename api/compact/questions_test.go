package compact

import (
	"bytes"
	"reflect"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"kestrel/api"
	"kestrel/chain"
)

func questionsIn(message []byte) (questions []Question, sends [][]byte, err error) {
	r := SendReader{Asked: func(q *Question) bool {
		questions = append(questions, *q)
		return true
	}}
	err = r.Read(message, func(_ uint64, payment []byte) bool {
		sends = append(sends, payment)
		return true
	})
	return questions, sends, err
}

func TestQuestionsAmongSendsArriveAsTheyWereAsked(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		params := rapid.Make[api.PaymentParams]().Draw(t, "question")
		params.Transaction, params.NotBefore, params.AfterEnd = chain.Hash{}, 0, false
		params.Wait, params.TimeoutMS = params.Wait%chain.Sealed, int(uint16(params.TimeoutMS))
		var w SendWriter
		var message []byte
		var want []Question
		onlyChain := make([]byte, chainSize)
		for method, params := range map[string]any{api.MethodPayment: params, api.MethodAbsence: api.AbsenceParams{ID: params.ID}, api.MethodRequest: api.RequestParams{}} {
			q, fits := NewQuestion(method, params)
			if q.ID = rapid.Uint64().Draw(t, "id"); !fits {
				t.Fatalf("%+v does not fit", params)
			}
			message, want = w.Append(q.Append(message), onlyChain), append(want, q)
		}
		if got, sends, err := questionsIn(message); err != nil || !reflect.DeepEqual(got, want) || !reflect.DeepEqual(sends, [][]byte{onlyChain, onlyChain, onlyChain}) {
			t.Fatalf("got %+v, %x and %v, want %+v", got, sends, err, want)
		}
	})
}

func TestAQuestionWithAnOptionThatNoRecordHasDoesNotFit(t *testing.T) {
	for method, all := range map[string][]any{
		api.MethodPayment: {
			api.PaymentParams{Transaction: chain.Hash{1}}, api.PaymentParams{NotBefore: 1}, api.PaymentParams{AfterEnd: true},
			api.PaymentParams{Wait: chain.Sealed}, api.PaymentParams{TimeoutMS: -1}, api.AbsenceParams{}, nil,
		},
		api.MethodAbsence: {api.AbsenceParams{Request: &chain.Request{Reference: strings.Repeat("x", longestText)}}, api.RequestParams{}, api.PaymentParams{}},
	} {
		for _, params := range all {
			if _, fits := NewQuestion(method, params); fits {
				t.Errorf("%s with %+v fits", method, params)
			}
		}
	}
}

func FuzzQuestions(f *testing.F) {
	f.Add((&Question{ID: 7, Method: api.MethodPayment, Payment: api.PaymentParams{Wait: chain.Final, Proof: true, Cursor: "c"}}).Append(nil))
	f.Add((&Question{Method: api.MethodRequest, Params: []byte("{}")}).Append((&Question{Method: api.MethodAbsence}).Append(nil)))
	f.Fuzz(func(t *testing.T, message []byte) {
		questions, sends, err := questionsIn(message)
		var again []byte
		for _, q := range questions {
			again = q.Append(again)
		}
		if err == nil && sends == nil && !bytes.Equal(again, message) {
			t.Fatalf("%x is written again as %x", message, again)
		}
	})
}

// anchorOf returns the anchor of a final receipt, with a vote.
func anchorOf(seq uint64) chain.Anchor {
	header := chain.Header{Version: uint8(chain.LatestProtocol), Seq: seq, Part: 1, Closes: true}
	header.Sign(chain.Hash{}, chain.NewKey([32]byte{}))
	return chain.Anchor{Headers: []chain.Header{header}, Certificate: &chain.Certificate{Ballot: header.Ballot(), Votes: []chain.Vote{{Voter: 2}}}}
}

func finalAt(seq uint64) *api.Payment {
	receipt := &api.Receipt{Receipt: chain.Receipt{ID: chain.ID{1}, Outcome: chain.Paid}, Seq: seq}
	return &api.Payment{ID: receipt.ID, State: api.StateFinal, Receipt: receipt, Proof: &chain.ReceiptProof{Path: []chain.Hash{{2}}, Anchor: anchorOf(seq)}}
}

func provenExample() []byte {
	var w AnswerWriter
	absent := &api.Absence{Proof: chain.AbsenceProof{AbsencePath: chain.AbsencePath{Closed: chain.Closed{From: 1}, Path: make([]chain.Hash, 3)}, Anchor: anchorOf(1)}}
	return w.Payment(w.Absence(w.Absence(w.Payment(nil, 1, finalAt(1)), 2, absent), 3, absent), 4, &api.Payment{State: api.StatePending})
}

func TestProofsArriveAsTheyWereWrittenWhateverTheyShare(t *testing.T) {
	var anchors []chain.Anchor
	for seq := range uint64(keptAnchors) {
		anchors = append(anchors, anchorOf(seq), chain.Anchor{Headers: anchorOf(seq).Headers})
	}
	rapid.Check(t, func(t *rapid.T) {
		roots, hashes := rapid.SliceOfN(rapid.Make[chain.AbsenceProof](), 2, 2).Draw(t, "roots"), rapid.SampledFrom([]chain.Hash{{}, {1}})
		var w AnswerWriter
		var r AnswerReader
		for range 60 {
			a, asOf := Answer{Number: rapid.Uint64().Draw(t, "id")}, api.AsOf{Stale: rapid.Bool().Draw(t, "stale"), Slow: rapid.Bool().Draw(t, "slow")}
			anchor, path := rapid.SampledFrom(anchors).Draw(t, "anchor"), append([]chain.Hash{}, rapid.SliceOfN(hashes, 0, 5).Draw(t, "path")...)
			switch rapid.IntRange(0, 2).Draw(t, "kind") {
			case 0:
				a.Absence = &api.Absence{Proof: rapid.SampledFrom(roots).Draw(t, "root"), AsOf: asOf}
				a.Absence.Proof.Anchor, a.Absence.Proof.Path, a.Absence.Proof.Page = anchor, path, append(chain.Bytes{}, a.Absence.Proof.Page...)
			case 1:
				a.Payment = finalAt(1)
				a.Payment.Proof, a.Payment.AsOf = &chain.ReceiptProof{Index: rapid.Uint32().Draw(t, "index"), Path: path, Anchor: anchor}, asOf
			default:
				a.Payment = &api.Payment{ID: chain.ID{3}, State: rapid.SampledFrom(states[:]).Draw(t, "state"), Scope: api.ScopePurchase, Cursor: "c", Revoked: true, AsOf: asOf}
			}
			got, err := readAll(&r, write(&w, nil, a))
			if err != nil || !reflect.DeepEqual(got, []Answer{a}) {
				t.Fatalf("got %+v and %v, want %+v", got, err, a)
			}
			if proven := got[0].Absence; proven != nil { // Its caller may change it, and the next must not.
				clear(proven.Proof.Path)
				clear(proven.Proof.Headers)
			}
		}
	})
}

func TestAnAnchorIsStatedOnce(t *testing.T) {
	var w AnswerWriter
	if first, second := w.Payment(nil, 1, finalAt(1)), w.Payment(nil, 2, finalAt(1)); len(first)-len(second) < chain.MaxHeaderSize {
		t.Errorf("the first proof takes %d bytes, and the second %d", len(first), len(second))
	}
}
