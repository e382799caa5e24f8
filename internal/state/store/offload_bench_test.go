package store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"kestrel/chain"
	"kestrel/internal/lab/buckettest"
	"kestrel/internal/state/bucket"
	"kestrel/internal/state/bucket/s3"
)

// A farBucket adds a delay to each read.
type farBucket struct {
	bucket.Bucket
	delay time.Duration
}

func (f farBucket) Get(ctx context.Context, name string, offset, size int64) (io.ReadCloser, error) {
	time.Sleep(f.delay)
	return f.Bucket.Get(ctx, name, offset, size)
}

// These are the rows of half a minute at 100,000 payments a second, each of 235 bytes.
const benchPartials, benchPayments, benchRuns, benchRunSize, benchWholeSize = 300, 10_000, 40, 12_750, 1_840_000

// Run it with -benchtime 1x. The rates are in payments a second.
func BenchmarkOffloadToSeaweedFS(b *testing.B) {
	server := buckettest.StartSeaweed(b)
	for _, delay := range []time.Duration{0, 30 * time.Millisecond} {
		b.Run(fmt.Sprint("delay=", delay), func(b *testing.B) {
			near, failure := s3.New(server.Config)
			id := chain.Hash{byte(rand.Uint32()), byte(rand.Uint32())}
			s, err := Open(b.TempDir(), id)
			if err = errors.Join(failure, err); err != nil {
				b.Fatal(err)
			}
			s.UseBucket(farBucket{near, delay}, id)
			if err := errors.Join(measureOffload(b, s, id), s.Close()); err != nil {
				b.Fatal(err)
			}
		})
	}
}

func measureOffload(b *testing.B, s *Store, seed chain.Hash) (err error) {
	o, noise := s.Offloader(1<<30), rand.NewChaCha8(seed)
	eachRow := func(unit string, visit func(t Table, n uint64, size int), finish func() error) {
		began := time.Now()
		for seq := range uint64(benchPartials) {
			for run := range uint64(benchRuns) {
				visit(Receipts, seq*benchRuns+run, benchRunSize)
			}
			visit(Wholes, seq, benchWholeSize)
			s.Commit()
		}
		err = errors.Join(err, finish())
		b.ReportMetric(benchPartials*benchPayments/time.Since(began).Seconds(), unit)
	}
	eachRow("written/s", func(t Table, n uint64, size int) {
		value := make([]byte, size)
		_, _ = noise.Read(value)
		s.PutShared(t, n, value)
	}, s.Sync)
	o.keep = 0
	eachRow("moved/s", func(Table, uint64, int) {}, func() error {
		_, err := o.Move(b.Context())
		return errors.Join(err, o.Save(b.Context(), 0))
	})
	eachRow("vouched/s", func(t Table, n uint64, _ int) {
		_, failure := s.Reread(t, n)
		err = errors.Join(err, failure)
	}, s.Err)
	waits := make([]time.Duration, 200)
	for i := range waits {
		s.remote.chunks = newChunkCache(s.remote.objects)
		began := time.Now()
		_, failure := s.Get(Receipts, noise.Uint64()%(benchPartials*benchRuns/2))
		waits[i], err = time.Since(began), errors.Join(err, failure)
	}
	slices.Sort(waits)
	b.ReportMetric(waits[100].Seconds()*1000, "row-p50-ms")
	b.ReportMetric(waits[197].Seconds()*1000, "row-p99-ms")
	return err
}
