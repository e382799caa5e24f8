package verify

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/state/genesis"
	"kestrel/internal/state/replica"
	"kestrel/internal/state/store"
)

// Folder checks a range of the blocks in a stopped node's data folder, and the checkpoint that
// it would start from. It changes none of the data. An error about damage wraps store.ErrCorrupt.
func Folder(ctx context.Context, g *genesis.Genesis, dir string, blocks Range) (summary Summary, err error) {
	s, err := store.OpenReadOnly(dir, g.Network.ID)
	if err != nil {
		return Summary{}, err
	}
	defer func() { err = errors.Join(err, s.Close()) }()
	r, err := replica.Open(g, s, replica.Options{LazyRoots: true, SideBySide: sideBySide})
	if err != nil {
		return Summary{}, err
	}
	summary, err = Replica(ctx, g, r.Reader, blocks)
	if isLostRow(r.Reader, err) {
		err = fmt.Errorf("%w: %w", store.ErrCorrupt, err)
	}
	return summary, err
}

// isLostRow reports whether an error is about something that the replica should have held. It is no damage
// to lack history that was pruned or never fetched, or for a read node to lack the sub-blocks.
func isLostRow(r *replica.Reader, err error) bool {
	tips := r.Tips()
	if errors.Is(err, replica.ErrNoBodies) {
		// Sub-blocks are dropped from the oldest on, so those of the first block show that none were.
		return r.LastBodiless(tips.Final.Seq) == nil && hasBodies(r, 1)
	}
	return errors.Is(err, replica.ErrPruned) && tips.Oldest == 1
}

// Replica checks a range of a replica's blocks.
func Replica(ctx context.Context, g *genesis.Genesis, r *replica.Reader, blocks Range) (Summary, error) {
	final := r.Tips().Final.Block
	// An archive's sub-blocks come a little after its stream, so it stops without some of the latest.
	for block := final - min(final, archiveLag) + 1; blocks.Last == 0 && !blocks.SkipBodies && block <= final; block++ {
		if block > 1 && awaitsBodies(r, block) {
			final = block - 1
		}
	}
	return Run(ctx, g, Source{
		Network: r.Network(), Final: final,
		Block:  func(_ context.Context, params api.BlockParams) (api.Block, error) { return r.Block(params) },
		Ledger: func(_ context.Context, before uint64) (*replica.Past, error) { return r.PastBefore(before) },
	}, blocks)
}

func hasBodies(r *replica.Reader, block uint64) bool {
	_, err := r.Block(api.BlockParams{Number: block, SubBlocks: true})
	return err == nil
}

// archiveLag is a minute's blocks.
const archiveLag = uint64(time.Minute / chain.SlotDuration)

func awaitsBodies(r *replica.Reader, block uint64) bool {
	b, _ := r.Block(api.BlockParams{Number: block}) // An error shows when the block is verified.
	return slices.ContainsFunc(b.Partials, func(p api.Partial) bool { return r.LacksBodies(p.Header.Seq) != nil })
}
