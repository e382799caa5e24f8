package reader

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"net/http/httputil"
	neturl "net/url"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/lab/buckettest"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/node/backfill"
	"kestrel/internal/node/daemon"
	"kestrel/internal/node/relay"
	"kestrel/internal/node/rpc"
	"kestrel/internal/node/verify"
	"kestrel/internal/state/bucket"
	"kestrel/internal/state/replica"
)

// An archiving test has a chain with sub-blocks, behind a stand-in for a validator that serves the stream and history but no API.
type archiving struct {
	*testing.T
	net       *memnet.Net
	network   *chaintest.Network
	source    *chaintest.Node
	validator string
	// address, if not empty, is that of the nodes that start from now on.
	address string
	// withholds makes it give no history but the stream.
	withholds atomic.Bool
	// refusesAhead makes it refuse a request for a partial block that is yet to come, as the previous release does.
	refusesAhead atomic.Bool
	// confirmRetain is the setting of the nodes that start from now on.
	confirmRetain time.Duration
	// retainAll makes them keep all receipts, and not only a second's.
	retainAll bool
	// bucket, if not nil, is theirs.
	bucket *buckettest.Fake
	// mirror, if not nil, returns a real store to use in its place, which begins with the same objects.
	mirror func(*buckettest.Fake) bucket.Bucket
	// copies is how many the next validator needs before it prunes.
	copies int
}

type idleHost struct{}

func (idleHost) Idle() bool              { return true }
func (idleHost) Mend(*replica.Mend) bool { return false }

func newArchiving(t *testing.T) *archiving {
	a := &archiving{T: t, net: memnet.New(), network: chaintest.NewNetwork(3, 2, 1000)}
	a.startValidator(replica.Options{CheckpointEvery: 50})
	return a
}

func (a *archiving) startValidator(options replica.Options, archives ...string) {
	t, log := a.T, slog.New(slog.DiscardHandler)
	a.source = a.network.NewNode(options)
	history, mux := backfill.New(backfill.Config{Store: a.source.Store, Replica: a.source.Reader, Host: idleHost{}, Seeds: archives, Copies: a.copies, Net: a.net, Log: log}), http.NewServeMux()
	mux.HandleFunc(backfill.Path, func(w http.ResponseWriter, r *http.Request) {
		const kindWantAhead = 0xcc
		body, _ := io.ReadAll(r.Body) // The handler refuses what is cut short.
		if r.Body = io.NopCloser(bytes.NewReader(body)); a.refusesAhead.Load() && bytes.HasPrefix(body, []byte{kindWantAhead}) {
			w.WriteHeader(http.StatusBadRequest)
		} else if !a.withholds.Load() {
			history.ServeHTTP(w, r)
		}
	})
	mux.Handle(relay.Path, relay.NewServer(relay.ServerConfig{
		Genesis: a.network.Genesis, Replica: a.source.Reader, Log: log, Health: func() rpc.Health { return rpc.Health{CaughtUp: true} },
	}))
	var running sync.WaitGroup
	running.Go(func() { history.Run(t.Context()) })
	server := a.net.Server(mux)
	t.Cleanup(func() { server.Close(); running.Wait() })
	a.validator = server.URL
}

func (a *archiving) grow(blocks int) {
	for range blocks {
		a.source.LockAt(a.source.Seal(true, nil, a.network.Signed(a.network.Purchase(0, 1, 1))...).Seq)
	}
}

// store returns the bucket that nodes use, or nil.
func (a *archiving) store() bucket.Bucket {
	switch {
	case a.bucket == nil:
		return nil
	case a.mirror != nil:
		return a.mirror(a.bucket)
	}
	return a.bucket
}

// start runs a read node until stop, which returns its error.
func (a *archiving) start(data string, archive bool, seeds ...string) (url string, stop func() error) {
	listener := a.net.Listener()
	if a.address != "" {
		check(a.T, listener.Close())
		var err error
		listener, err = a.net.Listen(a.address)
		check(a.T, err)
	}
	ctx, cancel := context.WithCancel(a.Context())
	stopped := make(chan error, 1)
	go func() {
		settings := daemon.Settings{Genesis: a.network.Genesis, Data: data, Net: a.net, Listener: listener, Retain: time.Second, Log: slog.New(slog.DiscardHandler)}
		if settings.ConfirmRetain = a.confirmRetain; a.retainAll {
			settings.Retain = 0
		}
		if a.bucket != nil {
			settings.Bucket, settings.Net = a.store(), slowDials{a.net}
		}
		stopped <- Run(ctx, Config{Settings: settings, Seeds: seeds, Archive: archive, LocalHistory: 16 << 10, SaveEvery: saveEvery})
	}()
	return "http://" + listener.Addr().String(), func() error { cancel(); return <-stopped }
}

// withoutAPI returns another URL of a node, at which a follower cannot ask for the sub-blocks that it lacks itself.
func (a *archiving) withoutAPI(node string) string {
	target, err := neturl.Parse(node)
	check(a.T, err)
	proxy, mux := httputil.NewSingleHostReverseProxy(target), http.NewServeMux()
	proxy.Transport = a.net.Client().Transport
	proxy.ErrorLog = slog.NewLogLogger(slog.DiscardHandler, slog.LevelError)
	mux.Handle(backfill.Path, proxy)
	mux.Handle(relay.Path, proxy)
	server := a.net.Server(mux)
	a.Cleanup(server.Close)
	return server.URL
}

// await keeps the chain going until a node gives every block that is final now.
func (a *archiving) await(url string, subBlocks bool) (last uint64) {
	a.Helper()
	ctx, cancel := context.WithTimeout(a.Context(), 3*time.Minute)
	defer cancel()
	conn, err := client.DialWith(ctx, url, client.Config{DialContext: a.net.DialContext})
	check(a.T, err)
	defer conn.Close()
	last = a.source.Final().Header.Block
	for block := last; block > 0; {
		if err := conn.Call(ctx, api.MethodBlock, api.BlockParams{Number: block, SubBlocks: subBlocks}, new(api.Block)); err == nil {
			block--
		} else if time.Sleep(chain.PartialInterval); ctx.Err() != nil {
			a.Fatalf("block %d: %v", block, err)
		} else {
			a.grow(1)
		}
	}
	return last
}

func TestAnArchiveGetsEverythingAndPassesItOn(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		a, data := newArchiving(t), t.TempDir()
		a.grow(400) // so that it starts from a snapshot
		url, stop := a.start(data, true, "http://127.0.0.1:1", a.validator)
		a.await(url, true)
		check(t, stop())

		a.grow(20)
		url, stop = a.start(data, true, a.validator)
		a.await(url, true)
		second := t.TempDir()
		secondURL, stopSecond := a.start(second, true, a.withoutAPI(url))
		last := a.await(secondURL, true)
		check(t, stopSecond())
		check(t, stop())
		if summary, err := verify.Folder(t.Context(), a.network.Genesis, second, verify.Range{}); err != nil || summary.Last.Block < last {
			t.Errorf("the second archive verifies up to block %d of %d: %v", summary.Last.Block, last, err)
		}
	})
}

func TestAnOrdinaryReadNodesFolderCannotBecomeAnArchive(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		a, data := newArchiving(t), t.TempDir()
		a.grow(2)
		url, stop := a.start(data, false, a.validator)
		a.await(url, false)
		check(t, stop())
		_, stop = a.start(data, true, a.validator)
		if err := stop(); err == nil || !strings.Contains(err.Error(), "no archive") {
			t.Errorf("got %v", err)
		}
	})
}

func TestAnArchivesFolderIsNotPrunedWithoutTheOperatorsWord(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		a, data := newArchiving(t), t.TempDir()
		a.grow(20)
		url, stop := a.start(data, true, a.validator)
		a.await(url, true)
		check(t, stop())
		for _, confirmed := range []time.Duration{0, time.Hour, time.Second} {
			a.confirmRetain = confirmed
			_, stop = a.start(data, false, a.validator)
			if err := stop(); errors.Is(err, replica.ErrPurpose) == (confirmed == time.Second) {
				t.Errorf("with %v confirmed, retaining a second gave %v", confirmed, err)
			}
		}
	})
}

func TestAnArchiveFetchesItsLastSubBlocksWhileTheChainIsHalted(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		a, data := newArchiving(t), t.TempDir()
		a.grow(20)
		_, stop := a.start(data, true, a.validator)
		time.Sleep(time.Minute)
		check(t, stop())
		if _, err := verify.Folder(t.Context(), a.network.Genesis, data, verify.Range{Last: 20}); err != nil {
			t.Error(err)
		}
	})
}

func TestAnArchiveMakesUpForARunWithoutItsSetting(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		a, data := newArchiving(t), t.TempDir()
		a.retainAll = true
		for _, archive := range []bool{true, false, true} {
			a.grow(10)
			url, stop := a.start(data, archive, a.validator)
			a.await(url, archive)
			check(t, stop())
		}
	})
}

func TestAPlainReadNodeMendsADamagedRowFromAnother(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		a, data := newArchiving(t), t.TempDir()
		a.retainAll = true
		a.grow(3)
		seed, stopSeed := a.start(t.TempDir(), false, a.validator)
		url, stop := a.start(data, false, seed)
		for range 30 { // so that a start does not read the first blocks
			a.grow(10)
			a.await(url, false)
		}
		check(t, stop())
		header, _ := a.source.Header(2)
		volumes, _ := filepath.Glob(filepath.Join(data, "volumes", "receipts-*"))
		rows, err := os.ReadFile(volumes[0])
		check(t, err)
		rows[bytes.Index(rows, header.Append(nil))] ^= 1
		check(t, os.WriteFile(volumes[0], rows, 0o644))
		url, stop = a.start(data, false, seed)
		a.await(url, false)
		check(t, errors.Join(stop(), stopSeed()))
	})
}

func TestAnArchivesDiskHasEachLockWithItsSubBlocksAtOnce(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		a, data, image := newArchiving(t), t.TempDir(), t.TempDir()
		a.grow(3)
		url, stop := a.start(data, true, a.validator)
		a.await(url, true)
		for range 30 {
			time.Sleep(chain.PartialInterval)
			a.grow(1)
		}
		time.Sleep(chain.PartialInterval / 2)
		check(t, os.CopyFS(image, os.DirFS(data))) // as if its process were killed with the validators
		check(t, stop())
		last := a.source.Final().Header.Block
		if _, err := verify.Folder(t.Context(), a.network.Genesis, image, verify.Range{Last: last}); err != nil {
			t.Error(err)
		}
	})
}

func TestAnArchiveGetsSubBlocksThroughAPlainReadNode(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		a, data := newArchiving(t), t.TempDir()
		a.retainAll = true
		a.grow(3)
		plain, stopPlain := a.start(t.TempDir(), false, a.validator)
		a.await(plain, false)
		url, stop := a.start(data, true, "http://127.0.0.1:1", plain)
		last := a.await(url, false)
		time.Sleep(time.Minute)
		check(t, errors.Join(stop(), stopPlain()))
		if _, err := verify.Folder(t.Context(), a.network.Genesis, data, verify.Range{Last: last}); err != nil {
			t.Error(err)
		}
	})
}

func TestEveryReadNodeTimesItsSyncs(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		a := newArchiving(t)
		for _, archive := range []bool{false, true} {
			url, stop := a.start(t.TempDir(), archive, a.validator)
			defer func() { check(t, stop()) }()
			time.Sleep(time.Minute)
			response, err := a.net.Client().Get(url + "/metrics")
			check(t, err)
			defer response.Body.Close()
			page, err := io.ReadAll(response.Body)
			if check(t, err); !bytes.Contains(page, []byte("\nkestrel_disk_latest_sync_seconds ")) || bytes.Contains(page, []byte("\nkestrel_disk_sync_seconds_count 0\n")) {
				t.Errorf("with archive = %v, no metric would show a hung disk", archive)
			}
		}
	})
}
