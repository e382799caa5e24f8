package relay

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/protocol/tree"
	"kestrel/internal/state/replica"
)

// A logWatch notes whether a text has been logged.
type logWatch struct {
	text string
	seen atomic.Bool
}

func (w *logWatch) Write(line []byte) (int, error) {
	w.seen.CompareAndSwap(false, strings.Contains(string(line), w.text))
	return len(line), nil
}

func TestARelayThatInflatesAGenuineSnapshotIsNamedAndLeft(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		r := newRig(t, replica.Options{CheckpointEvery: 2})
		r.growBy(5 * chain.PartialsPerBlock)
		at, snapshot := r.source.LatestSnapshot()
		end := 4 + int(binary.BigEndian.Uint32(snapshot))
		governance, _ := r.source.Governance(chain.Final)
		binary.BigEndian.PutUint64(snapshot[end-len(governance.Append(nil))-4-32-8:], 39*1_000_000) // the size of the last bucket
		digest := sha256.Sum256(snapshot[4:end])
		at.ID = binary.BigEndian.Uint64(digest[:]) | 1

		log := &logWatch{text: "false snapshot"}
		r.log = slog.New(slog.NewTextHandler(log, nil))
		reader := r.reader(r.liar((&chunk{at: at, data: snapshot[:end]}).encode()))
		if r.awaitCurrent(reader); count(reader.lies) != 1 || !log.seen.Load() {
			t.Errorf("%v lies noticed, and logged: %v", count(reader.lies), log.seen.Load())
		}
	})
}

// A hostile is the far end of one link of a Follower that is not running, so what would reach its goroutine stays in its queue.
type hostile struct {
	*downstream
	network *chaintest.Network
	source  *chaintest.Node
}

func newHostile(followed bool) *hostile {
	network := chaintest.NewNetwork(3, 4, 1000)
	node := network.NewNode(replica.Options{})
	f := NewFollower(FollowerConfig{Genesis: network.Genesis, Store: node.Store, Replica: node.Writer, Log: quiet})
	h := &hostile{&downstream{uplink: newUplink(1, "http://hostile", func() {}), follower: f}, network, network.NewNode(replica.Options{})}
	h.followed.Store(followed)
	return h
}

func TestOnlyWhatIsWantedSignedAndOfModestSizeIsQueued(t *testing.T) {
	genuine := func(h *hostile) []byte {
		return encodeFrame(&h.source.Propose(h.network.Purchase(0, 1, 1)).Frame, h.network)
	}
	for name, test := range map[string]struct {
		message                   func(*hostile) []byte
		followed, queued, refused bool
	}{
		"a partial block":                {message: genuine, followed: true, queued: true},
		"a partial block from a standby": {message: genuine},
		"a chunk from a standby":         {message: func(*hostile) []byte { return (&chunk{data: []byte{1}}).encode() }},
		"a partial block that is locked": {followed: true, message: func(h *hostile) []byte {
			link := h.source.Finalize()
			(&chaintest.Node{Writer: h.follower.config.Replica, Store: h.follower.config.Store}).Follow(h.source)
			return encodeFrame(&link.Frame, h.network)
		}},
		"a partial block that nobody signed": {followed: true, refused: true, message: func(h *hostile) []byte {
			link := h.source.Build(false, h.network.Purchase(0, 1, 1))
			link.Header.Signature = chain.Signature{}
			return encodeFrame(&link.Frame, h.network)
		}},
		"a huge chunk": {followed: true, refused: true, message: func(*hostile) []byte { return (&chunk{data: make([]byte, 8<<20)}).encode() }},
		"proofs of epochs": {message: func(h *hostile) []byte {
			h.source.ChangeValidators(h.network.Rekey(0))
			return h.source.Network().ProofsAfter(0).Append([]byte{kindEpochs})
		}},
	} {
		h := newHostile(test.followed)
		err := h.take(t.Context(), test.message(h))
		if queued := len(h.inbox.parcels) > 0; queued != test.queued || (err != nil) != test.refused {
			t.Errorf("%s: queued %v, with the error %v", name, queued, err)
		}
	}
}

func TestAFloodOfValidMessagesSlowsOnlyItsOwnLinkAndNeverAStop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHostile(false)
		message := (&status{header: h.source.Propose().Header, Status: tree.Status{Path: []tree.ID{1}}}).encode()
		ctx, stop := context.WithCancel(t.Context())
		defer time.AfterFunc(10*time.Second, stop).Stop()
		var err error
		for taken := 0; err == nil; taken++ {
			if taken > 5000 {
				t.Fatalf("%d statuses were let through within ten seconds", taken)
			}
			if err = h.take(ctx, slices.Clone(message)); len(h.follower.news) > 0 {
				<-h.follower.news
			}
		}
		if !errors.Is(err, context.Canceled) {
			t.Errorf("the link ended with %v", err)
		}
	})
}

func TestAnUpstreamIsExcusedForOneSnapshotAndOnlyForItsCertifiedPart(t *testing.T) {
	const late = downloadGrace + time.Second
	for name, test := range map[string]struct {
		download download
		excused  bool
	}{
		"a brisk snapshot":       {download{certified: downloadRate}, true},
		"a trickle":              {download{certified: downloadRate / 2}, false},
		"a head that never ends": {download{bytes: 100 * downloadRate}, false},
		"a second snapshot":      {download{certified: downloadRate, loaded: true}, false},
	} {
		if test.download.excuses(late) != test.excused {
			t.Errorf("%s: want %v", name, test.excused)
		}
	}
}
