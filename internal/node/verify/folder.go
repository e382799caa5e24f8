package verify

import (
	"context"
	"errors"

	"kestrel/api"
	"kestrel/internal/state/genesis"
	"kestrel/internal/state/replica"
	"kestrel/internal/state/store"
)

// Folder checks every final block in a stopped validator's data folder, and the checkpoint that
// it would start from. Unlike a node, it leaves damaged data where it is.
func Folder(ctx context.Context, g *genesis.Genesis, dir string) (summary Summary, err error) {
	s, err := store.OpenExisting(dir, g.Network.ID)
	if err != nil {
		return Summary{}, err
	}
	defer func() { err = errors.Join(err, s.Close()) }()
	r, err := replica.Open(g, s, replica.Options{LazyRoots: true})
	if err != nil {
		return Summary{}, err
	}
	return Replica(ctx, g, r)
}

// Replica checks every block that is final in a validator's replica.
func Replica(ctx context.Context, g *genesis.Genesis, r *replica.Replica) (Summary, error) {
	source := func(_ context.Context, params api.BlockParams) (api.Block, error) { return r.Block(params) }
	return Run(ctx, g, source, r.Tips().Final.Block)
}
