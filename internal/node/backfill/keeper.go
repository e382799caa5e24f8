package backfill

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"
	"strings"
	"time"

	"kestrel/internal/wait"
)

// A bucket's name counts once it has lasted for nameSettles, which is over the second to which stores date their objects. It is read again after nameLifetime.
const nameSettles, nameLifetime = 2 * time.Second, time.Minute

// A keeper names the place where an archive's history rests, which is one copy. It is 0 if no archive has answered, or the archive cannot tell yet.
// Archives in one bucket share their objects, and their disks keep only the latest, so they have the bucket's name.
type keeper uint64

// randomKeeper is for an archive without a bucket, so that one with two URLs counts once.
func randomKeeper() uint64 { return rand.Uint64() | 1 }

func (b *Backfill) hasBucket() bool { return b.BucketURL != "" && b.Store.HasBucket() }

// followBucketName keeps the name that the bucket holds. One without a name gets the hash of its URL, by which the archives of 0.4.0 call it.
func (b *Backfill) followBucketName(ctx context.Context) {
	sum := sha256.Sum256([]byte(strings.TrimRight(b.BucketURL, "/")))
	var before uint64
	for pause := time.Duration(0); wait.For(ctx, pause); {
		name, err := b.Store.BucketName(ctx, cmp.Or(b.name.Load(), binary.BigEndian.Uint64(sum[:])|1))
		switch pause = nameSettles; {
		case err != nil: // The uploads report a bucket that fails.
			pause = 5 * nameSettles
		case name == before:
			b.name.Store(name)
			pause = nameLifetime
		default:
			before = name
		}
	}
}

// signHeld ends the answer to a question for copies.
func (b *Backfill) signHeld(answer []byte) []byte {
	return binary.BigEndian.AppendUint64(answer, b.name.Load())
}
