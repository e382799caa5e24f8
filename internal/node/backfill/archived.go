package backfill

import (
	"context"
	"encoding/binary"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"kestrel/chain"
	"kestrel/internal/state/replica"
	"kestrel/internal/state/store"
	"kestrel/internal/wait"
)

// A validator prunes only what its archives hold enough copies of. It asks at Path, and the seqs are those of a replica.Archived.
//
//	want copies = kind ‖ seq of blocks u64 ‖ seq of sub-blocks u64
//	its answer  = kindWantHeld ‖ each seq moved past what is held ‖ the hash of the partial block before the first seq ‖ its keeper u64
//
// A validator of the previous release asks with kindWantHeld, and gets no keeper.
const kindWantCopies, kindWantHeld = 0xcb, 0xce

const (
	// archivedInterval is how often the archives are asked. Each time starts afresh, since one may have lost its disk.
	archivedInterval = 2 * time.Second
	// maxHeldQuestions bounds one such turn. It takes a question to get past each hole that both nodes have, and each readBackSpan.
	maxHeldQuestions = 32
	// overdueBlocks is how many blocks may be kept beyond the retention before that is logged.
	overdueBlocks = 120
	// syncPause is the least time between two syncs for such questions.
	syncPause = 50 * time.Millisecond
)

type wantHeld struct{ replica.Archived }

func (w *wantHeld) encode() []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte{kindWantHeld}, w.Blocks), w.Bodies)
}

// Read reads what encode wrote.
func (w *wantHeld) Read(d *chain.Decoder) {
	d.Require(d.Uint8() == kindWantHeld, "no question about what is held")
	w.Blocks, w.Bodies = d.Uint64(), d.Uint64()
}

func (b *Backfill) answerHeld(w *wantHeld) []byte {
	return b.vouchFor(wantHeld{b.Replica.History.HeldFrom(w.Archived)})
}

func (b *Backfill) vouchFor(held wantHeld) []byte {
	last, err := b.Replica.Header(held.Blocks - 1)
	if err != nil || !b.Checked() { // Any row that it has not read may be damaged.
		return nil
	}
	return append(held.encode(), last.Hash[:]...)
}

// confirmHeld cuts an answer of answerHeld down to what is synced and has been read back, or else returns nil. Whoever asked may delete the only other copy.
func (b *Backfill) confirmHeld(ctx context.Context, question, answer []byte) []byte {
	var asked, held wantHeld
	asked.Read(chain.NewDecoder(question))
	if held.Read(chain.NewDecoder(answer)); held == asked {
		return answer
	}
	if !b.Store.AwaitCommit(ctx) {
		return nil
	}
	held.Bodies = min(held.Bodies, b.Replica.History.HeldFrom(asked.Archived).Bodies) // It sees a lack of sub-blocks only once that is committed.
	if !b.syncs.await(ctx, b.Store) {
		return nil
	}
	return b.vouchFor(wantHeld{b.readBack.confirm(ctx, asked.Archived, held.Archived)})
}

// sharedSyncs lets all who ask at about the same time share one sync, so that questions cannot keep the disk busy.
type sharedSyncs struct {
	begun atomic.Uint64
	// turn guards the number of the latest that has succeeded, and when the latest ended.
	turn    chan struct{}
	done    uint64
	endedAt time.Time
}

// await reports whether all that was committed before the call is durable.
func (s *sharedSyncs) await(ctx context.Context, disk *store.Store) bool {
	needed := s.begun.Load() + 1
	select {
	case s.turn <- struct{}{}:
		defer func() { <-s.turn }()
	case <-ctx.Done():
		return false
	}
	if s.done < needed && wait.Until(ctx, s.endedAt.Add(syncPause)) {
		if number := s.begun.Add(1); disk.Sync() == nil {
			s.done = number
		}
		s.endedAt = time.Now()
	}
	return s.done >= needed
}

// watchArchives tells the replica how far it may prune, and how far back it must fetch.
func (b *Backfill) watchArchives(ctx context.Context, archives *seeds) {
	warning, stuck := rate.Sometimes{Interval: time.Minute}, rate.Sometimes{Interval: time.Minute}
	var unheldBefore uint64
	defer archives.client.CloseIdleConnections()
	var listening sync.WaitGroup
	defer listening.Wait()
	listening.Go(func() { // An archive that hangs must not keep the other validators' word from counting.
		for wait.For(ctx, archivedInterval) {
			b.Replica.History.SetAwaited(b.awaitedByPeers())
		}
	})
	for wait.For(ctx, archivedInterval) {
		unheld := b.Replica.History.LastUnheld()
		check := replica.ArchiveCheck{Archived: b.askAll(ctx, archives), LastUnheld: max(unheld, b.Replica.History.LastUnheld()), Awaited: b.awaitedByPeers()}
		if overdue := b.Replica.History.SetArchived(check); overdue > overdueBlocks && ctx.Err() == nil {
			warning.Do(func() {
				b.Log.Warn("not pruning, because the nodes in archives are not known to hold enough copies of those blocks; mend, upgrade or add an archive, with a bucket of its own or none, before the disk is full",
					"blocks_overdue", overdue, "copies_needed", max(b.Copies, 1), "archives", len(archives.urls))
			})
		}
		if unheld == unheldBefore && b.Replica.History.WantedForArchives(unheld) && ctx.Err() == nil {
			stuck.Do(func() {
				b.Log.Warn("blocks beyond the retention count as missing, because a validator keeps older ones that no node in archives is known to hold; "+
					"if no validator has them, that lasts until an archive is running and has caught up", "latest_block", unheld)
			})
		}
		unheldBefore = unheld
	}
}

// awaitedByPeers returns what the other validators last said that they keep for an archive. Until those in touch have, that may be everything.
func (b *Backfill) awaitedByPeers() replica.Awaited {
	awaited, voters := replica.NoneAwaited, b.Replica.Network().Voters()
	if b.Mesh == nil {
		return awaited
	}
	heard := len(voters) == 1
	for _, v := range voters {
		if r := b.reports[v].Load(); r != nil {
			theirs := r.Awaited(r.final)
			awaited, heard = replica.Awaited{Blocks: min(awaited.Blocks, theirs.Blocks), Bodies: min(awaited.Bodies, theirs.Bodies)}, true
		} else if v != b.Mesh.Self() && b.Mesh.Live(v) {
			return replica.Awaited{}
		}
	}
	if !heard {
		return replica.Awaited{}
	}
	return awaited
}
