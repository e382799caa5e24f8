package compact

import (
	"bytes"
	"fmt"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"kestrel/api"
	"kestrel/chain"
)

func TestAnyBytesArriveAsTheyWereSent(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var w SendWriter
		var r SendReader
		var sent, got [][]byte
		for range rapid.IntRange(1, 5).Draw(t, "messages") {
			var message []byte
			for range rapid.IntRange(0, 5).Draw(t, "sends") {
				// Few beginnings, so that they repeat, and some too short to be a chain's id.
				payment := bytes.Repeat([]byte{rapid.ByteMax(2).Draw(t, "chain")}, rapid.IntRange(chainSize-2, chainSize).Draw(t, "size"))
				payment = append(payment, rapid.SliceOf(rapid.Byte()).Draw(t, "rest")...)
				sent, message = append(sent, payment), w.Append(message, payment)
			}
			err := r.Read(message, func(number uint64, payment []byte) bool {
				got = append(got, payment)
				return number == uint64(len(got)-1)
			})
			if clear(message); err != nil || !reflect.DeepEqual(got, sent) {
				t.Fatalf("got %x and %v, want %x", got, err, sent)
			}
		}
	})
}

func write(w *AnswerWriter, b []byte, a Answer) []byte {
	switch {
	case a.Payment != nil:
		return w.Payment(b, a.Number, a.Payment)
	case a.Absence != nil:
		return w.Absence(b, a.Number, a.Absence)
	case a.Acceptance != nil:
		return w.Accepted(b, a.Number, *a.Acceptance, a.AsOf)
	case a.Error != nil:
		return w.Failed(b, a.Number, a.Error, *a.Error.Data.AsOf)
	}
	return w.Response(b, a.Number, a.Response)
}

func readAll(r *AnswerReader, message []byte) (answers []Answer, err error) {
	err = r.Read(message, func(a Answer) error {
		answers = append(answers, a)
		return nil
	})
	return answers, err
}

func TestAnswersInAnyOrderArriveAsTheyWereWritten(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		positions := rapid.SliceOfN(rapid.Make[api.AsOf](), 2, 2).Draw(t, "positions")
		positions[0].Slow, positions[1].Slow = false, false // Only a response in JSON has that.
		acceptances := rapid.SliceOfN(rapid.Make[api.Acceptance](), 2, 2).Draw(t, "acceptances")
		var w AnswerWriter
		var r AnswerReader
		for range 30 {
			a, asOf := Answer{Number: rapid.Uint64().Draw(t, "number")}, rapid.SampledFrom(positions).Draw(t, "as of")
			switch rapid.IntRange(0, 3).Draw(t, "kind") {
			case 0:
				a.Acceptance, a.AsOf = new(rapid.SampledFrom(acceptances).Draw(t, "acceptance")), asOf
			case 1:
				a.Error = api.Refusef(api.CodeOverloaded, "full").After(time.Duration(rapid.Uint32().Draw(t, "hint")))
			case 2:
				a.Error = api.Errorf(api.CodeOverloaded, "full") // It has no scope, and so is no refusal.
			default:
				a.Response = []byte("{}")
			}
			if a.Error != nil {
				a.Error.Data.AsOf = &asOf
			}
			if got, err := readAll(&r, write(&w, nil, a)); err != nil || !reflect.DeepEqual(got, []Answer{a}) {
				t.Fatalf("got %+v and %v, want %+v", got, err, a)
			}
		}
	})
}

func TestWhatRepeatsIsLeftOut(t *testing.T) {
	payment := chain.Purchase{Amount: 1}.Sign(chain.Hash{7}, 0, 0, chain.NewKey([32]byte{}))
	encoded := payment.Append(nil)
	var sends SendWriter
	sends.Append(nil, encoded)
	var answers AnswerWriter
	refusal := api.Refusef(api.CodeOverloaded, "full")
	answers.Failed(answers.Accepted(nil, 0, api.Acceptance{}, api.AsOf{}), 1, refusal, api.AsOf{})
	got := [...]int{
		len(sends.Append(nil, encoded)),
		len(answers.Accepted(nil, 2, api.Acceptance{}, api.AsOf{})),
		len(answers.Failed(nil, 3, refusal.After(100*time.Millisecond), api.AsOf{})),
	}
	if want := [...]int{len(encoded) - 30, 2, 3}; got != want {
		t.Fatalf("a send, an acceptance and a refusal took %d bytes, want %d", got, want)
	}
}

func example() []byte {
	var w AnswerWriter
	asOf := api.AsOf{Position: chain.Position{Seq: 300, Block: 60, Part: 5, Hash: chain.Hash(bytes.Repeat([]byte{0xab}, 32))}}
	acceptance := api.Acceptance{Lane: 7, Mark: chain.Mark{Epoch: 1, Number: 9}, LastSlot: 1000}
	return w.Accepted(w.Accepted(w.Accepted(nil, 0, acceptance, asOf), 2, acceptance, asOf), 1, acceptance, asOf)
}

func TestTheDocumentedExampleIsExact(t *testing.T) {
	page, err := os.ReadFile("README.md")
	if err != nil {
		t.Fatal(err)
	}
	_, text, _ := strings.Cut(string(page), "the sends 0, 2 and 1:\n\n")
	text, _, _ = strings.Cut(text, "\n\n")
	var digits string
	for line := range strings.Lines(text) {
		line, _, _ = strings.Cut(line, "#")
		digits += strings.Join(strings.Fields(strings.Replace(line, "ab × 32", strings.Repeat("ab", 32), 1)), "")
	}
	if want := fmt.Sprintf("%x", example()); digits != want {
		t.Fatalf("the page has %s, want %s", digits, want)
	}
}

// Whatever a reader accepts must mean the same when it is written and read again.
func FuzzAnswers(f *testing.F) {
	var w AnswerWriter
	f.Add(example())
	f.Add(provenExample())
	f.Add(w.Response(w.Failed(nil, 5, api.Refusef(api.CodeCutOff, "down"), api.AsOf{}), 0, []byte("{}")))
	f.Fuzz(func(t *testing.T, message []byte) {
		answers, _ := readAll(new(AnswerReader), message)
		// A writer takes anchors of one name for the same, and no path of a true proof is so long.
		answers = slices.DeleteFunc(answers, func(a Answer) bool { return a.Absence != nil || a.Payment != nil && a.Payment.Proof != nil })
		var w AnswerWriter
		var again []byte
		for _, a := range answers {
			again = write(&w, again, a)
		}
		if got, err := readAll(new(AnswerReader), again); err != nil || !reflect.DeepEqual(got, answers) {
			t.Fatalf("got %+v and %v, want %+v", got, err, answers)
		}
	})
}
