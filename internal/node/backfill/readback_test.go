package backfill

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"kestrel/internal/lab/chaintest"
	"kestrel/internal/state/replica"
)

func TestAnArchiveThatWasDamagedSinceItsScrubLetsNobodyPrune(t *testing.T) {
	for _, series := range []string{"bodies", "receipts", "none"} {
		synctest.Test(t, func(t *testing.T) {
			w, dir := newWorld(0), t.TempDir()
			w.skipper = w.NewNode(replica.Options{CheckpointEvery: 2, Retain: 4, AwaitArchives: true})
			run := func() *chaintest.Node {
				w.grow(10)
				w.follow()
				archive := w.NewNodeIn(dir, replica.Options{KeepBodies: true})
				archive.FollowSealed(w.source)
				archive.Store.Commit()
				return archive
			}
			succeed(t, run().Store.Close())
			volumes, _ := filepath.Glob(filepath.Join(dir, "volumes", series+"-*"))
			archive := run()
			defer archive.Store.Close()
			succeed(t, archive.Store.Tolerate(func(error) {}))
			seed, first := checkedSeed(archive), replica.Archived{Blocks: 1, Bodies: 1}
			seed.readBack.confirm(t.Context(), first, archive.History.HeldFrom(first))
			for _, volume := range volumes {
				data, err := os.ReadFile(volume)
				succeed(t, err)
				flipBits(t, volume, data)
			}
			time.Sleep(readBackLifetime)
			w.askArchive(t, seed)
			if kept, found := w.holdsBlock(1), len(archive.Store.Damaged()) > 0; kept != (series != "none") || found != kept {
				t.Errorf("with damage to %s, the validator keeps its copy: %v, and the archive knows of damage: %v", series, kept, found)
			}
		})
	}
}

func TestALongBacklogIsPrunedAfterOneRoundOfQuestions(t *testing.T) {
	for _, options := range []replica.Options{{Retain: 4}, {RetainBodies: 4}} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(0)
			options.CheckpointEvery, options.AwaitArchives = 50, true
			w.source, w.skipper = w.NewNode(replica.Options{}), w.NewNode(options)
			archive := w.NewNode(replica.Options{KeepBodies: true})
			for range 2 { // The second time, the oldest sub-blocks may lie far ahead of the oldest blocks.
				for range readBackSpan + 400 {
					w.source.LockAt(w.source.Seal(true, nil).Seq)
				}
				w.follow()
				archive.FollowSealed(w.source)
				archive.Store.Commit()
				old := w.source.Final().Header.Block - 200
				if w.askArchive(t, checkedSeed(archive)); w.holdsBlock(old) {
					t.Errorf("with %+v it keeps block %d", options, old)
				}
			}
		})
	}
}
