package verify

import (
	"context"
	"errors"
	"fmt"

	"kestrel/api"
	"kestrel/internal/state/genesis"
	"kestrel/internal/state/replica"
	"kestrel/internal/state/store"
)

// Folder checks every final block in a stopped validator's data folder, and the checkpoint that
// it would start from. It changes none of the data. An error about damage wraps store.ErrCorrupt.
func Folder(ctx context.Context, g *genesis.Genesis, dir string) (summary Summary, err error) {
	s, err := store.OpenReadOnly(dir, g.Network.ID)
	if err != nil {
		return Summary{}, err
	}
	defer func() { err = errors.Join(err, s.Close()) }()
	r, err := replica.Open(g, s, replica.Options{LazyRoots: true})
	if err != nil {
		return Summary{}, err
	}
	summary, err = Replica(ctx, g, r.Reader)
	if isLostRow(r.Reader, err) {
		err = fmt.Errorf("%w: %w", store.ErrCorrupt, err)
	}
	return summary, err
}

// isLostRow reports whether an error is about something that the replica should have held. It is no damage
// to lack history that was pruned or never fetched, or for a read node to lack the sub-blocks.
func isLostRow(r *replica.Reader, err error) bool {
	hasBodies := func(block uint64) bool {
		_, err := r.Block(api.BlockParams{Number: block, SubBlocks: true})
		return err == nil
	}
	tips := r.Tips()
	if errors.Is(err, replica.ErrNoBodies) {
		bodiless, _ := r.LastBodiless()
		return bodiless == nil && (hasBodies(1) || hasBodies(tips.Final.Block))
	}
	return errors.Is(err, replica.ErrPruned) && tips.Oldest == 1
}

// Replica checks every block that is final in a validator's replica.
func Replica(ctx context.Context, g *genesis.Genesis, r *replica.Reader) (Summary, error) {
	source := func(_ context.Context, params api.BlockParams) (api.Block, error) { return r.Block(params) }
	return Run(ctx, g, r.Network(), source, r.Tips().Final.Block)
}
