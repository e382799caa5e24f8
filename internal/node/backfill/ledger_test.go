package backfill

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/lab/realclock"
	"kestrel/internal/state/replica"
	"kestrel/internal/transport/socket"
)

func TestOnlyATrueLedgerFromBeforeTheBlockIsFetched(t *testing.T) {
	realclock.Need()
	const opened = 70_000 // Their addresses take several answers.
	network := chaintest.NewNetwork(3, 2, 1000)
	node := network.NewNode(replica.Options{CheckpointEvery: 10, CheckpointPhase: 7})
	for range 7 {
		node.Finalize(network.Openings(0, opened/7)...)
		network.Slot += 200
	}
	for range 12 { // The checkpoints are those of blocks 7 and 17.
		node.Finalize(network.Purchase(0, 1, 1))
	}
	b := New(Config{Store: node.Store, Replica: node.Reader})
	fetch := func(before uint64, answer func(*wantLedger) []byte) (*replica.Past, error) {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			body, _ := io.ReadAll(r.Body)
			if wanted, err := chain.Decode[wantLedger](body); err == nil {
				_, _ = w.Write(answer(wanted))
			}
		}))
		defer server.Close()
		return FetchLedger(t.Context(), server.URL, socket.Credentials{}, network.Genesis, node.Network(), before)
	}

	for before, want := range map[uint64]uint64{8: 7, 17: 7, 18: 17} {
		if past, err := fetch(before, b.answerLedger); err != nil || past.Closing.Block != want || past.Ledger.Len() != 2+opened {
			t.Errorf("before block %d: got %+v and %v", before, past, err)
		}
	}
	if _, err := fetch(7, b.answerLedger); !errors.Is(err, errNoLedger) {
		t.Errorf("before the first checkpoint: got %v", err)
	}
	for lie, answer := range map[string]func(*wantLedger) []byte{
		"a later ledger": func(w *wantLedger) []byte { return b.answerLedger(&wantLedger{before: 18, part: w.part}) },
		"a false head": func(w *wantLedger) []byte {
			answer := b.answerLedger(w)
			if w.part == 0 {
				answer[len(answer)-1] ^= 1
			}
			return answer
		},
		"a false piece in a later answer": func(w *wantLedger) []byte {
			answer := b.answerLedger(w)
			if w.part > 1 {
				answer[100] ^= 1
			}
			return answer
		},
	} {
		if _, err := fetch(12, answer); !errors.Is(err, replica.ErrFalseSnapshot) {
			t.Errorf("%s: got %v", lie, err)
		}
	}
}
