package backfill

import (
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/state/replica"
	"kestrel/internal/state/store"
)

// A frontier has a neighbour, validator 1, which has each partial block's sub-blocks from some time on. Validator 2 is far away, and has all.
type frontier struct {
	*peers
	nearFrom time.Time
}

func (f *frontier) Self() chain.Validator { return 0 }

func (f *frontier) Live(peer chain.Validator) bool { return peer != 0 }

func (f *frontier) Queueing(chain.Validator) bool { return false }

func (f *frontier) Distance(peer chain.Validator) time.Duration {
	return []time.Duration{0, 2 * time.Millisecond, 60 * time.Millisecond}[peer]
}

func (f *frontier) SendBulk(to chain.Validator, _ []byte) {
	answer := beginAnswer(1)
	if to == 2 || !time.Now().Before(f.nearFrom) {
		answer = append(answer, 0)
	}
	f.answers <- answer
}

func TestSubBlocksAreAwaitedFromANeighbourThatIsFetchingThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := new(frontier)
		f.peers = &peers{replica: chaintest.NewNetwork(3, 1, 0).NewNode(replica.Options{}).Reader, mesh: f, answers: make(chan []byte, 1)}
		var sources []chain.Validator
		for _, lag := range []time.Duration{time.Second, 0, time.Second, time.Hour} {
			f.nearFrom = time.Now().Add(lag)
			source, _ := f.ask(t.Context(), &want{seq: 1, detail: withBodies})
			sources = append(sources, source.(chain.Validator))
		}
		if want := []chain.Validator{2, 1, 1, 2}; !slices.Equal(sources, want) {
			t.Errorf("its sources were %v, want %v", sources, want)
		}
	})
}

func TestAValidatorAsksForFewPaymentsAtOnce(t *testing.T) {
	w := newWorld(0)
	w.grow(5)
	w.follow()
	for seq := uint64(1); seq <= 10; seq++ {
		row, _ := w.skipper.Store.Get(store.Wholes, seq)
		whole, _ := chain.Decode[chain.Whole](row)
		whole.Count = burstPayments / 4
		w.skipper.Store.Put(store.Bodiless, seq, whole.Partial.Append(nil))
	}
	for mesh, lowest := range map[Mesh]uint64{new(frontier): 7, nil: 1} {
		b := &Backfill{Config: Config{Replica: w.skipper.Reader, Mesh: mesh}}
		if got := b.wantBodies(b.Replica.Bodies.LacksBodies(10)).lowest; got != lowest {
			t.Errorf("it asks down to seq %d, want %d", got, lowest)
		}
	}
}

// A farHost gets one partial block with each answer, and each takes answerTime.
type farHost struct {
	host
	source, own *Backfill
	queueing    bool
	answers     int
}

const answerTime = 300 * time.Millisecond

func (h *farHost) Queueing(chain.Validator) bool { return h.queueing }

func (h *farHost) SendBulk(to chain.Validator, message []byte) {
	w, _ := chain.Decode[want](message)
	w.lowest = w.seq
	h.answers++
	time.AfterFunc(answerTime, func() { _ = h.own.Receive(to, h.source.answer(w)) })
}

func TestFetchingSubBlocksRestsOnlyIfLiveMessagesQueue(t *testing.T) {
	for queueing, wantShare := range map[bool]float64{false: 1, true: 0.2} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(0)
			w.grow(10)
			w.follow()
			for seq := uint64(1); seq <= 10; seq++ {
				row, _ := w.skipper.Store.Get(store.Wholes, seq)
				whole, _ := chain.Decode[chain.Whole](row)
				w.skipper.Store.Put(store.Bodiless, seq, whole.Partial.Append(nil))
				w.skipper.Store.Delete(store.Wholes, seq)
			}
			w.skipper.Store.Commit()
			h := &farHost{source: New(Config{Store: w.source.Store, Replica: w.source.Reader}), queueing: queueing}
			h.own = New(Config{Store: w.skipper.Store, Replica: w.skipper.Reader, Host: h, Mesh: h, Log: slog.New(slog.DiscardHandler)})
			began := time.Now()
			h.own.fetchBodies(t.Context(), newPacer(t.Context(), h))
			share := float64(h.answers) * answerTime.Seconds() / time.Since(began).Seconds()
			if missing := w.skipper.History.Missing(); missing > 0 || share < 0.9*wantShare || share > 1.1*wantShare {
				t.Errorf("queueing is %v: it fetched for %.2f of the time, and lacks %d blocks", queueing, share, missing)
			}
		})
	}
}

// A farRegion has two peers that are 25 ms away, and take turns to seem a little nearer. Validator 1, a neighbour, has nothing.
type farRegion struct {
	frontier
	nearer chain.Validator
}

func (r *farRegion) Distance(peer chain.Validator) time.Duration {
	switch peer {
	case 1:
		return 2 * time.Millisecond
	case r.nearer:
		return 24 * time.Millisecond
	}
	return 25 * time.Millisecond
}

func (r *farRegion) SendBulk(to chain.Validator, _ []byte) {
	r.answers <- append(beginAnswer(1), make([]byte, to/2)...)
}

func TestSubBlocksKeepComingFromTheSameFarPeer(t *testing.T) {
	r := new(farRegion)
	r.peers = &peers{replica: chaintest.NewNetwork(4, 1, 0).NewNode(replica.Options{}).Reader, mesh: r, answers: make(chan []byte, 1)}
	for _, r.nearer = range []chain.Validator{2, 3} {
		if source, _ := r.ask(t.Context(), &want{seq: 1, detail: withBodies}); source != chain.Validator(2) {
			t.Errorf("its source is %v", source)
		}
	}
}
