package backfill

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/state/ancestry"
	"kestrel/internal/state/store"
	"kestrel/internal/transport"
	"kestrel/internal/transport/socket"
	"kestrel/internal/wait"
)

func TestAnArchiveAsksItsSeedsInTurnAndWastesLittleTimeOnOneThatIsDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, asked := newSeeds(transport.OS{}, []string{"a", "down", "b"}, socket.Credentials{}), map[string]time.Duration{}
		var first []string
		for began := time.Now(); time.Since(began) < 10*time.Hour; {
			url, took := s.choose(time.Now()), time.Second
			if url == "down" {
				took = transferPatience
			}
			if time.Sleep(took); url == "down" {
				s.passOver()
			}
			if asked[url] += took; len(first) < 6 {
				first = append(first, url)
			}
		}
		if got := strings.Join(first, " "); got != "a down b a b a" {
			t.Errorf("it asked %s", got)
		}
		if down := asked["down"]; down <= transferPatience || down > 10*time.Hour/20 {
			t.Errorf("it spent %v of ten hours on the seed that is down", down)
		}
	})
}

// The slow seed's answers are true, so it is never passed over.
func TestASeedThatTricklesCannotTakeMostOfAnArchivesTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, spent := newSeeds(transport.OS{}, []string{"http://slow", "http://honest"}, socket.Credentials{}), map[string]*atomic.Int64{"slow": {}, "honest": {}}
		s.client.Transport = roundTripper(func(r *http.Request) (*http.Response, error) {
			took := map[string]time.Duration{"slow": transferPatience - time.Second, "honest": 100 * time.Millisecond}[r.Host]
			time.Sleep(took)
			spent[r.Host].Add(int64(took))
			return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, nil
		})
		for began := time.Now(); time.Since(began) < 10*time.Minute; {
			s.ask(t.Context(), new(want))
		}
		if honest, slow := time.Duration(spent["honest"].Load()), time.Duration(spent["slow"].Load()); honest < slow {
			t.Errorf("it spent %v on the honest seed, and %v on the slow one", honest, slow)
		}
	})
}

// A trickle is a response's body that gives a byte every second, so many times, and then ends or freezes.
type trickle struct {
	request context.Context
	left    int
	freezes bool
}

func (r *trickle) Read([]byte) (int, error) {
	switch {
	case r.left > 0:
		time.Sleep(time.Second)
		r.left--
		return 1, r.request.Err()
	case r.freezes:
		<-r.request.Done()
		return 0, r.request.Err()
	}
	return 0, io.EOF
}

func TestAFrozenSeedIsSoonGivenUpButNotASlowOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSeeds(transport.OS{}, []string{"http://frozen", "http://freezing", "http://slow"}, socket.Credentials{})
		s.client.Transport = roundTripper(func(r *http.Request) (*http.Response, error) {
			body := map[string]*trickle{"freezing": {r.Context(), 2, true}, "slow": {r.Context(), 20, false}}[r.Host]
			if body == nil {
				<-r.Context().Done()
				return nil, r.Context().Err()
			}
			return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(body)}, nil
		})
		// One question gives up on both of the first two.
		began := time.Now()
		if seed, _ := s.ask(t.Context(), new(want)); time.Since(began) > 2*answerPatience {
			t.Errorf("%v took %v", seed, time.Since(began))
		}
		if _, answer := s.ask(t.Context(), new(want)); len(answer) != 20 {
			t.Errorf("the slow seed gave %d bytes", len(answer))
		}
	})
}

func TestASilentFirstSeedCostsOnlyItsHeadStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSeeds(transport.OS{}, []string{"http://silent", "http://sound"}, socket.Credentials{})
		s.client.Transport = roundTripper(func(r *http.Request) (*http.Response, error) {
			if r.Host == "silent" {
				<-r.Context().Done()
				return nil, r.Context().Err()
			}
			return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader("answer"))}, nil
		})
		for range 300 {
			began := time.Now()
			if seed, answer := s.ask(t.Context(), new(want)); seed != "http://sound" || answer == nil || time.Since(began) > 250*time.Millisecond {
				t.Fatalf("%v gave %q after %v", seed, answer, time.Since(began))
			}
			time.Sleep(time.Second)
		}
	})
}

// Its sub-blocks would otherwise be a second behind its receipts, and lost if the chain resumed from it.
func TestAnArchiveIsServedWhatIsNotFinalYet(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(0)
		w.grow(2)
		shown := w.source.Seal(false, nil, w.Signed(w.Purchase(0, 1, 1))...)
		seed := New(Config{Store: w.source.Store, Replica: w.source.Reader, Host: spareHost{w.source}})
		go seed.serve(t.Context())
		question, response := &want{seq: shown.Seq, lowest: shown.Seq, detail: withBodies}, httptest.NewRecorder()
		seed.ServeHTTP(response, httptest.NewRequestWithContext(t.Context(), http.MethodPost, Path, bytes.NewReader(question.encode())))
		if pieces, err := decodeAnswer(w.source.Reader, response.Body.Bytes(), shown.Seq, shown.Hash); len(pieces) != 1 || pieces[0].Brief {
			t.Errorf("got %d partial blocks, and %v", len(pieces), err)
		}
	})
}

type roundTripper func(*http.Request) (*http.Response, error)

func (f roundTripper) RoundTrip(r *http.Request) (*http.Response, error) { return f(r) }

func TestTheReceiptsOfPartialBlocksThatWereNotAskedForAreNotDecoded(t *testing.T) {
	w := newWorld(0)
	w.grow(1)
	purchases := make([]chain.Purchase, 1000)
	for i := range purchases {
		purchases[i] = w.Purchase(0, 1, 1)
	}
	large := w.source.Finalize(purchases...).Header
	w.source.Settle()
	w.detail = inBrief
	piece := New(Config{Store: w.source.Store, Replica: w.source.Reader}).answer(&want{seq: large.Seq, lowest: large.Seq, detail: inBrief})[9:]
	answer := append(beginAnswer(large.Seq), bytes.Repeat(piece, maxPieces)...)
	for name, wanted := range map[string]chain.Hash{"after a true one": large.Hash, "from the start": {1}} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err := decodeAnswer(w.source.Reader, answer, large.Seq, wanted)
		runtime.ReadMemStats(&after)
		if taken := int(after.TotalAlloc - before.TotalAlloc); err == nil || taken > len(answer) {
			t.Errorf("%s: %d bytes took %d of memory, and gave %v", name, len(answer), taken, err)
		}
	}
}

type spareHost struct{ *chaintest.Node }

func (spareHost) Idle() bool { return true }

func TestAnArchiveCanProveTheAncestorsThatASnapshotSkipped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(0)
		w.skip(t, ancestry.Width)
		source := New(Config{Store: w.source.Store, Replica: w.source.Reader})
		archive := New(Config{Store: w.skipper.Store, Replica: w.skipper.Reader, Host: spareHost{w.skipper}, Seeds: []string{"http://seed"}, Log: slog.New(slog.DiscardHandler)})
		archive.sources.(*seeds).client.Transport = roundTripper(func(r *http.Request) (*http.Response, error) {
			question, _ := io.ReadAll(r.Body)
			wanted, err := chain.Decode[want](question)
			return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(bytes.NewReader(source.answer(wanted)))}, err
		})
		ctx, cancel := context.WithTimeout(t.Context(), 10*lookInterval)
		defer cancel()
		archive.Run(ctx)
		final := &w.skipper.Final().Header
		if proof, ok := w.skipper.Ancestry().Prove(9, final.Seq); !ok || !proof.Of(final) {
			t.Errorf("the proof is %+v", proof)
		}
	})
}

func TestAnArchiveThatCannotGetTheFirstBlocksProvesTheLaterOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(0)
		w.skip(t, 3*ancestry.Width/2)
		source := New(Config{Store: w.source.Store, Replica: w.source.Reader})
		archive := New(Config{Store: w.skipper.Store, Replica: w.skipper.Reader, Host: spareHost{w.skipper}, Seeds: []string{"http://seed"}, Log: slog.New(slog.DiscardHandler)})
		archive.sources.(*seeds).client.Transport = roundTripper(func(r *http.Request) (*http.Response, error) {
			question, _ := io.ReadAll(r.Body)
			wanted, err := chain.Decode[want](question)
			if err != nil || wanted.seq <= 100 {
				return nil, io.EOF
			}
			wanted.lowest = max(wanted.lowest, 100)
			return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(bytes.NewReader(source.answer(wanted)))}, nil
		})
		ctx, cancel := context.WithTimeout(t.Context(), 10*lookInterval)
		defer cancel()
		archive.Run(ctx)
		if _, err := w.skipper.Header(9); err == nil {
			t.Fatal("the archive has the first blocks")
		}
		final := &w.skipper.Final().Header
		if proof, ok := w.skipper.Ancestry().Prove(ancestry.Width+9, final.Seq); !ok || !proof.Of(final) {
			t.Errorf("the proof is %+v", proof)
		}
	})
}

func TestTheUpstreamIsAskedOnlyWhileNoSeedIsOfUse(t *testing.T) {
	for _, fault := range []string{"none", "refuses", "freezes"} {
		synctest.Test(t, func(t *testing.T) {
			asked, client := map[string]int{}, new(http.Client)
			s := New(Config{Replica: newWorld(0).source.Reader, Seeds: []string{"http://seed"}, Upstream: func() (string, *http.Client) { return "http://upstream", client }}).newSeeds()
			client.Transport = roundTripper(func(r *http.Request) (*http.Response, error) {
				if time.Sleep(100 * time.Millisecond); r.Host == "seed" && fault != "none" {
					if fault == "freezes" {
						<-r.Context().Done()
					}
					return nil, io.ErrUnexpectedEOF
				}
				asked[r.Host]++
				return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader("answer"))}, nil
			})
			s.client = client
			for began := time.Now(); time.Since(began) < time.Minute; {
				if _, answer := s.ask(t.Context(), new(want)); answer == nil {
					s.passOver()
				}
			}
			if fault == "none" && asked["upstream"] > 0 || fault != "none" && asked["upstream"] < 500 {
				t.Errorf("with a seed whose fault is %q, the answers came from %v", fault, asked)
			}
		})
	}
}

func TestSeedsThatAreAllSlowToBeginAreWaitedFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, answers := newSeeds(transport.OS{}, []string{"http://a", "http://b"}, socket.Credentials{}), 0
		s.client.Transport = roundTripper(func(r *http.Request) (*http.Response, error) {
			if !wait.For(r.Context(), 2*answerPatience) {
				return nil, r.Context().Err()
			}
			return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader("answer"))}, nil
		})
		for range 9 {
			if _, answer := s.ask(t.Context(), new(want)); answer != nil {
				answers++
			}
		}
		if answers < 3 {
			t.Errorf("%d of 9 questions were answered", answers)
		}
	})
}

type slowDisk struct{ store.Engine }

func (d slowDisk) Get(key store.Key) ([]byte, error) {
	time.Sleep(100 * time.Millisecond)
	return d.Engine.Get(key)
}

func TestAnAnswerFromASlowDiskIsShortAndInTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(0)
		w.grow(maxPieces)
		w.source.Store.Commit()
		top, began := w.source.Final().Header, time.Now()
		answer := New(Config{Store: store.New(slowDisk{w.source.Disk}), Replica: w.source.Reader}).answer(&want{seq: top.Seq})
		if pieces, err := decodeAnswer(w.skipper.Reader, answer, top.Seq, top.Hash); len(pieces) == 0 || time.Since(began) >= answerPatience {
			t.Errorf("after %v it gave %d partial blocks: %v", time.Since(began), len(pieces), err)
		}
	})
}
