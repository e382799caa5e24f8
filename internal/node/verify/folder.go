package verify

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/node/parallel"
	"kestrel/internal/state/bucket"
	"kestrel/internal/state/genesis"
	"kestrel/internal/state/replica"
	"kestrel/internal/state/store"
)

// Folder checks a range of the blocks in a stopped node's data folder, its database and its checkpoints. It also reads
// every other row that a node might read about the blocks from the first on. It changes none of the data. An error about damage wraps store.ErrCorrupt.
func Folder(ctx context.Context, g *genesis.Genesis, dir string, blocks Range) (Summary, error) {
	return FolderWithBucket(ctx, g, dir, nil, blocks)
}

// FolderWithBucket is Folder for an archive that may have moved history to a bucket, which it only reads. It also tries a refill from there.
func FolderWithBucket(ctx context.Context, g *genesis.Genesis, dir string, moved bucket.Bucket, blocks Range) (summary Summary, err error) {
	s, err := store.OpenReadOnly(dir, g.Network.ID)
	if err != nil {
		return Summary{}, err
	}
	defer func() { err = errors.Join(err, s.Close()) }()
	if moved != nil {
		s.UseBucket(moved, g.Network.ID)
	} else if s.NeedsBucket() {
		return Summary{}, store.ErrNeedsBucket
	}
	if err := s.Scan(blocks.First <= 1); err != nil {
		return Summary{}, err
	}
	options := replica.Options{LazyRoots: true, SideBySide: parallel.For}
	if s.WasOlder() {
		if err := replica.CheckOlder(g, s, options); err != nil {
			return Summary{}, s.ExplainAge(err)
		}
	}
	r, err := replica.Open(g, s, options)
	if err == nil {
		err = r.CheckCheckpoints()
	}
	if err == nil && blocks.First > 1 {
		err = r.History.ScanIndexes(blocks.First)
	}
	if err != nil {
		return Summary{}, s.ExplainAge(err)
	}
	summary, err = Replica(ctx, g, r.Reader, blocks)
	if isLostRow(r.Reader, err) {
		err = fmt.Errorf("%w: %w", store.ErrCorrupt, err)
	}
	if err == nil && s.NeedsBucket() {
		err = s.CheckLocalUploads(ctx)
	}
	if err == nil && s.NeedsBucket() {
		err = store.CheckRefill(ctx, g.Network.ID, moved, func(saved *store.Store) error {
			_, err := replica.Open(g, saved, options)
			return err
		})
	}
	return summary, err
}

// isLostRow reports whether an error is about something that the replica should have held. It is no damage
// to lack history that was pruned or never fetched, or for a read node to lack the sub-blocks.
func isLostRow(r *replica.Reader, err error) bool {
	tips := r.Tips()
	if errors.Is(err, replica.ErrNoBodies) {
		return r.History.OwesAllBodies() && r.Bodies.LastBodiless(tips.Final.Seq) == nil
	}
	return errors.Is(err, replica.ErrPruned) && tips.Oldest == 1
}

// Replica checks a range of a replica's blocks.
func Replica(ctx context.Context, g *genesis.Genesis, r *replica.Reader, blocks Range) (Summary, error) {
	tips := r.Tips()
	if base := r.Ending().Base(); base != nil {
		if err := blocks.CheckBase(tips.Locked.Position(), base.Position()); err != nil {
			return Summary{}, err
		}
	}
	final := tips.Final.Block
	// An archive's sub-blocks come a little after its stream, so it stops without the very latest.
	if blocks.Last == 0 && !blocks.SkipBodies && r.Bodies.WasStreamed() {
		for block := final - min(final, archiveLag) + 1; block <= final; block++ {
			if block > 1 && awaitsBodies(r, block) {
				final = block - 1
			}
		}
	}
	network := r.Network()
	// A node that a restart has removed may not know that it is abandoned, though a later epoch rules its lock out.
	abandoned := errors.Is(r.Epochs.Obstacle(), replica.ErrAbandoned) || tips.Locked.Seq > 0 && errors.Is(network.VerifyHeader(&tips.Locked), chain.ErrEpochEnded)
	if abandoned { // it is the record of what was undone
		network = r.Epochs.Branch()
	}
	summary, err := Run(ctx, g, Source{
		Network: network, Final: final,
		Block:  func(_ context.Context, params api.BlockParams) (api.Block, error) { return r.Block(params) },
		Ledger: func(_ context.Context, before uint64) (*replica.Past, error) { return r.Snapshots.PastBefore(before) },
	}, blocks)
	summary.LeftOut, summary.Abandoned = tips.Final.Block-final, abandoned
	return summary, err
}

// archiveLag is a minute's blocks.
const archiveLag = uint64(time.Minute / chain.SlotDuration)

func awaitsBodies(r *replica.Reader, block uint64) bool {
	b, _ := r.Block(api.BlockParams{Number: block}) // An error shows when the block is verified.
	return slices.ContainsFunc(b.Partials, func(p api.Partial) bool { return r.Bodies.LacksBodies(p.Header.Seq) != nil })
}
