package reader

import (
	"cmp"
	"context"
	"errors"
	"path/filepath"
	"slices"
	"time"

	"kestrel/chain"
	"kestrel/internal/node/daemon"
	"kestrel/internal/node/saves"
	"kestrel/internal/protocol/branch"
	"kestrel/internal/protocol/successor"
	"kestrel/internal/state/replica"
	"kestrel/internal/state/store"
	"kestrel/internal/wait"
)

const (
	// The bucket is searched once the lock has stood still for a pause. That doubles while the searches bring nothing, since each may download databases.
	shortestSearchPause, longestSearchPause = 5 * time.Second, time.Hour
	// followingName is the folder, in the data folder, that has those databases.
	followingName = "following"
)

// A bucketSeed takes an archive forward along what its bucket holds while no seed does, as on an old backup after the validators' disks are lost.
// It checks all that a seed's stream is checked for. The signed payments follow by the backfill.
type bucketSeed struct {
	*daemon.Settings
	node     *daemon.Daemon
	asWriter func(func())
	// passed are the catalogs that end no later than the lock. No search downloads them again.
	passed []chain.Hash
}

func (b *bucketSeed) lock() chain.Header { return *b.node.Replica.Tip(chain.Locked) }

func (b *bucketSeed) run(ctx context.Context) {
	pause := shortestSearchPause
	for before, since := b.lock().Seq, time.Now(); wait.For(ctx, time.Second); {
		if now := b.lock().Seq; now != before {
			before, since, pause = now, time.Now(), shortestSearchPause
		} else if time.Since(since) >= pause {
			if err := b.search(ctx); err != nil && ctx.Err() == nil {
				b.Log.Warn("the bucket cannot be searched for later blocks", "error", err)
			}
			since, pause = time.Now(), min(2*pause, longestSearchPause)
		}
	}
}

func (b *bucketSeed) search(ctx context.Context) error {
	saved, err := b.node.Store.OtherSaves(ctx, filepath.Join(b.Data, followingName), b.passed...)
	if err != nil {
		return err
	}
	defer saved.Close()
	lock := b.lock()
	folders, damage := saves.Survey(ctx, b.Genesis, saved, &successor.Holder{Standing: successor.Standing{Lock: lock}})
	if damage != nil && !store.IsDamage(damage) {
		return damage
	}
	for _, f := range folders {
		if f.Lock.Seq <= lock.Seq {
			b.passed = append(b.passed, slices.DeleteFunc(f.Catalogs, func(c chain.Hash) bool { return slices.Contains(b.passed, c) })...)
		}
	}
	names := onward(folders, &lock)
	if len(names) == 0 {
		return damage
	}
	var failures error
	err = saved.Visit(ctx, func(s *store.Saved) bool {
		if slices.Contains(names, s.Name) {
			failures = errors.Join(failures, b.follow(ctx, s.Store))
		}
		return ctx.Err() == nil
	})
	if now := b.lock(); now.Seq > lock.Seq {
		b.Log.Info("followed the bucket beyond this folder's last block", "from", lock.Seq, "to", now.Seq)
	}
	return cmp.Or(failures, err)
}

// onward names the folders that go on from a lock. If two sides of a fork do, and both may be kept, the choice is not the archive's.
func onward(folders []*saves.Folder, lock *chain.Header) (names []string) {
	folders = slices.DeleteFunc(folders, func(f *saves.Folder) bool { return f.Abandoned })
	sides := slices.DeleteFunc(saves.Allowed(folders), func(s *successor.Side) bool { return s.Lock().Seq == lock.Seq || s.Find(lock) != successor.Held })
	if len(sides) == 1 {
		for _, h := range sides[0].Holders {
			names = append(names, h.Name)
		}
	}
	return names
}

// follow takes a folder's epochs, its locked partial blocks after ours, and its seal.
func (b *bucketSeed) follow(ctx context.Context, other *store.Store) error {
	r := b.node.Replica
	sum, err := replica.Summarize(b.Genesis, other)
	if err != nil {
		return err
	}
	blocks, err := r.SavedIn(other)
	if err = cmp.Or(err, r.Epochs.Learn(sum.Network.ProofsAfter(0)...)); err != nil {
		return err
	}
	chooser := branch.NewChooser(r)
	for seq := b.lock().Seq + 1; seq <= sum.Lock.Seq && ctx.Err() == nil; seq++ {
		frame, err := blocks.Decoded(seq)
		if err != nil {
			return err
		}
		certificate := blocks.Certificate(seq)
		b.asWriter(func() {
			if r.Forks().Open() != nil || isAbandoned(r.Chain) {
				err = replica.ErrFork
			} else if err = chooser.Frame(frame); err == nil && certificate != nil {
				err = chooser.Certificate(certificate)
			}
		})
		if err != nil {
			return err
		}
	}
	err = r.Seals().Handovers.Take(sum.Seals.Handovers...)
	if i := slices.IndexFunc(sum.Seals.Testimony, func(a *chain.Attestation) bool { return a.Stage == chain.StageSeal }); i >= 0 && err == nil {
		err = r.Seals().Take(sum.Seals.Testimony[i])
	}
	return err
}
