package reader

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/lab/buckettest"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/node/daemon"
	"kestrel/internal/node/verify"
	"kestrel/internal/state/replica"
	"kestrel/internal/state/store"
	"kestrel/internal/transport"
	"kestrel/internal/wait"
)

// A bucketTest has an archive with a bucket, and a validator that prunes what that vouches for.
type bucketTest struct {
	*archiving
	bucket        buckettest.Fake
	address, data string
	stop          func() error
	first         chain.ID
}

func newBucketTest(t *testing.T) *bucketTest {
	return newBucketTestWith(t, replica.Options{CheckpointEvery: 4, KeepBodies: true, Retain: 4, AwaitArchives: true})
}

func newBucketTestWith(t *testing.T, validator replica.Options) *bucketTest {
	a := &archiving{T: t, net: memnet.New(), network: chaintest.NewNetworkIn(chain.LatestProtocol, 3, 2, 1000)}
	return a.withBucket(validator)
}

func (a *archiving) withBucket(validator replica.Options) *bucketTest {
	b := &bucketTest{archiving: a, address: a.net.Addresses(1)[0], data: a.TempDir()}
	a.startValidator(validator, "http://"+b.address)
	b.first = b.pay()
	b.startArchive()
	return b
}

// slowDials let a node save a checkpoint that is due at its start before a snapshot comes. That waits for a mutex, which would stop the clock.
type slowDials struct{ *memnet.Net }

func (s slowDials) Dialer(allow func(string) error) transport.DialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		wait.For(ctx, 200*time.Millisecond)
		return s.Net.Dialer(allow)(ctx, network, address)
	}
}

func (b *bucketTest) startArchive() {
	listener, err := b.net.Listen(b.address)
	check(b.T, err)
	settings := daemon.Settings{Genesis: b.network.Genesis, Data: b.data, Bucket: &b.bucket, Net: slowDials{b.net}, Listener: listener, Log: slog.New(slog.DiscardHandler)}
	ctx, cancel := context.WithCancel(b.Context())
	stopped := make(chan error, 1)
	go func() {
		stopped <- Run(ctx, Config{Settings: settings, Seeds: []string{b.validator}, Archive: true, SaveEvery: 20 * time.Second})
	}()
	b.stop = func() error { cancel(); return <-stopped }
}

// pay makes a block, so much later than the one before that its purchases are soon found only in the index.
func (b *bucketTest) pay() chain.ID {
	b.network.Slot += 20
	purchase := b.network.Purchase(0, 1, 1)
	b.source.LockAt(b.source.Seal(true, nil, b.network.Signed(purchase)...).Seq)
	return b.network.ID(purchase)
}

func (b *bucketTest) runAMinute() {
	for range 30 {
		b.pay()
		time.Sleep(2*time.Second + time.Microsecond)
	}
}

// moveFirstBlocks has restarts close volumes, for which megabytes would otherwise be needed.
func (b *bucketTest) moveFirstBlocks() {
	for range 2 {
		b.runAMinute()
		check(b.T, b.stop())
		b.startArchive()
	}
	if b.runAMinute(); len(b.bucket.Names("/volumes/")) < 2 || b.source.Tips().Oldest < 30 {
		b.Fatalf("the bucket has %v, and the validator keeps block %d", b.bucket.Names("/volumes/"), b.source.Tips().Oldest)
	}
}

func (b *bucketTest) lookUp(id chain.ID) (answer api.Payment, _ error) {
	conn, err := client.DialWith(b.Context(), "http://"+b.address, client.Config{DialContext: b.net.DialContext})
	check(b.T, err)
	defer conn.Close()
	err = conn.Call(b.Context(), api.MethodPayment, api.PaymentParams{ID: id, Proof: true}, &answer)
	return answer, err
}

func (b *bucketTest) expectProof(id chain.ID) {
	b.Helper()
	if answer, err := b.lookUp(id); answer.State != api.StateFinal || answer.Proof == nil {
		b.Errorf("the archive says %+v, %v", answer, err)
	}
}

func TestAValidatorPrunesNothingWhileTheArchivesBucketFails(t *testing.T) {
	for _, fault := range []buckettest.Fault{buckettest.Down, buckettest.Hangs, buckettest.DropsWrites, buckettest.GarblesReads} {
		memnet.Run(t, string(fault), func(t *testing.T) {
			b := newBucketTest(t)
			time.Sleep(time.Second / 2)
			b.bucket.Fail(fault)
			if b.runAMinute(); b.source.Tips().Oldest > 1 {
				t.Errorf("the validator has pruned up to block %d", b.source.Tips().Oldest)
			}
			latest := b.pay()
			time.Sleep(chain.PartialInterval)
			b.expectProof(latest)
			b.bucket.Fail("")
			b.runAMinute()
			if b.runAMinute(); b.source.Tips().Oldest < 30 {
				t.Errorf("the validator still keeps block %d", b.source.Tips().Oldest)
			}
			check(t, b.stop())
		})
	}
}

func TestAnArchiveAsksForPatienceWhileItsBucketIsDown(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		b := newBucketTest(t)
		b.moveFirstBlocks()
		b.bucket.Fail(buckettest.Down)
		b.runAMinute()
		_, err := b.lookUp(b.first)
		if refusal, ok := errors.AsType[*api.Error](err); !ok || refusal.Code != api.CodeOverloaded {
			t.Errorf("a look-up gave %v", err)
		}
		b.bucket.Fail("")
		b.expectProof(b.first)
		check(t, b.stop())
	})
}

func TestAnArchiveStartsAndFollowsTheChainWhileItsBucketFails(t *testing.T) {
	for name, loses := range map[string]bool{"on its own disk": false, "just after it was restored": true} {
		memnet.Run(t, name, func(t *testing.T) {
			b := newBucketTest(t)
			b.moveFirstBlocks()
			for range 2 { // This closes a volume with blocks that are later than the checkpoint.
				b.pay()
				time.Sleep(chain.PartialInterval)
				check(t, b.stop())
				b.startArchive()
				time.Sleep(5 * time.Second)
			}
			if loses {
				check(t, errors.Join(b.stop(), os.RemoveAll(b.data)))
				b.startArchive()
				b.await("http://"+b.address, true)
			}
			for _, fault := range []buckettest.Fault{buckettest.Down, buckettest.FindsNothing, buckettest.GarblesReads} {
				check(t, b.stop())
				b.bucket.Fail(fault)
				b.startArchive()
				time.Sleep(5 * time.Second)
				latest := b.pay()
				time.Sleep(chain.PartialInterval)
				b.expectProof(latest)
			}
			check(t, b.stop())
		})
	}
}

func TestAnArchiveFindsItsHistoryInTheBucketAgain(t *testing.T) {
	for name, lose := range map[string]string{"after losing its disk": ".", "after damage": "volumes"} {
		memnet.Run(t, name, func(t *testing.T) {
			b := newBucketTest(t)
			b.moveFirstBlocks()
			check(t, errors.Join(b.stop(), os.RemoveAll(filepath.Join(b.data, lose))))
			b.bucket.Fail(buckettest.Down)
			b.startArchive()
			if b.runAMinute(); b.stop() == nil {
				t.Error("it has begun afresh without its bucket")
			}
			b.bucket.Fail("")
			b.startArchive()
			last := b.await("http://"+b.address, true)
			b.expectProof(b.first)
			check(t, b.stop())
			if _, err := verify.FolderWithBucket(t.Context(), b.network.Genesis, b.data, &b.bucket, verify.Range{Last: last}); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestAFolderWithoutItsBucketIsNeitherUsedNorCalledDamaged(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		b := newBucketTest(t)
		b.moveFirstBlocks()
		check(t, b.stop())
		_, unverified := verify.Folder(t.Context(), b.network.Genesis, b.data, verify.Range{})
		_, stop := b.start(b.data, true, b.validator)
		if err := stop(); !errors.Is(err, daemon.ErrSettings) || !errors.Is(unverified, store.ErrNeedsBucket) || store.HasSetAside(b.data) {
			t.Errorf("a start gave %v, and verify %v", err, unverified)
		}
		for fault, want := range map[buckettest.Fault]error{
			buckettest.Down: store.ErrUnavailable, buckettest.GarblesReads: store.ErrCorrupt, buckettest.FindsNothing: store.ErrCorrupt, "": nil,
		} {
			b.bucket.Fail(fault)
			if _, err := verify.FolderWithBucket(t.Context(), b.network.Genesis, b.data, &b.bucket, verify.Range{}); !errors.Is(err, want) {
				t.Errorf("if the bucket %s, verify gives %v", fault, err)
			}
		}
	})
}

// The validator goes on without the archive, and prunes by age alone. The catalogs from before that gap have a longer unbroken history.
func TestALostDiskComesBackWithTheHistoryOnBothSidesOfAGap(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		b := newBucketTestWith(t, replica.Options{CheckpointEvery: 4, KeepBodies: true, Retain: 4})
		for range 3 {
			b.runAMinute()
		}
		check(t, b.stop())
		b.runAMinute()
		b.startArchive()
		time.Sleep(10 * time.Second)
		afterGap := b.pay()
		b.runAMinute()
		check(t, errors.Join(b.stop(), os.RemoveAll(b.data)))
		b.startArchive()
		b.runAMinute()
		b.expectProof(b.first)
		b.expectProof(afterGap)
		check(t, b.stop())
	})
}

// The archive's disk keeps only the latest history, so its bucket is the one copy of the rest.
func TestAnArchiveAndItsBucketAreOneCopy(t *testing.T) {
	for name, copies := range map[string]int{"one is enough": 1, "two are needed": 2} {
		memnet.Run(t, name, func(t *testing.T) {
			a := &archiving{T: t, net: memnet.New(), network: chaintest.NewNetworkIn(chain.LatestProtocol, 3, 2, 1000), copies: copies}
			b := a.withBucket(replica.Options{CheckpointEvery: 4, KeepBodies: true, Retain: 4, AwaitArchives: true})
			if b.runAMinute(); (b.source.Tips().Oldest > 1) != (copies == 1) {
				t.Errorf("a validator that needs %d copies keeps the blocks from %d on", copies, b.source.Tips().Oldest)
			}
			check(t, b.stop())
		})
	}
}
