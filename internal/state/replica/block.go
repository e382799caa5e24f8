package replica

import (
	"cmp"
	"fmt"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/state/store"
)

// Block returns as much of a block as is shown. It fails with ErrNotFound for one that has not
// begun, with ErrPruned, or with ErrNoBodies if sub-blocks are wanted and store.Wholes lacks them.
func (bs *Blocks) Block(params api.BlockParams) (api.Block, error) {
	v := bs.published.Load()
	first, err := bs.firstPart(v, cmp.Or(params.Number, v.tip(chain.Final).Header.Block))
	if err != nil {
		return api.Block{}, err
	}
	block := api.Block{Number: first.Block, Slot: first.Slot, AsOf: api.AsOf{Position: v.tip(chain.Provisional).Header.Position()}}
	for seq := first.Seq; seq <= v.shown && block.Anchor == nil; seq++ {
		partial, err := bs.partial(v, seq, params)
		if err != nil {
			return api.Block{}, err
		}
		block.Partials, block.Level = append(block.Partials, partial), v.level(seq)
		if !partial.Header.Closes {
			continue
		}
		if block.Level != chain.Final {
			break
		}
		anchor, err := bs.anchor(v, seq, seq)
		if err != nil {
			return api.Block{}, err
		}
		block.Anchor = &anchor
	}
	return block, nil
}

// firstPart returns the header of a block's first partial block.
func (bs *Blocks) firstPart(v *view, block uint64) (*chain.Header, error) {
	if block == 0 || block > v.tip(chain.Provisional).Header.Block {
		return nil, fmt.Errorf("block %d: %w", block, ErrNotFound)
	}
	for _, e := range v.entries {
		if e.Header.Block == block && e.Header.Part == 1 {
			return &e.Header, nil
		}
	}
	row, err := bs.store.Get(store.Blocks, block)
	switch {
	case err != nil:
		return nil, err
	case row == nil:
		return nil, fmt.Errorf("block %d is %w", block, ErrPruned)
	case len(row) != 8:
		return nil, bs.damaged(fmt.Errorf("block %d has no first partial block", block))
	}
	return bs.header(v, be.Uint64(row))
}

func (bs *Blocks) partial(v *view, seq uint64, params api.BlockParams) (api.Partial, error) {
	header, err := bs.header(v, seq)
	if err != nil {
		return api.Partial{}, err
	}
	partial := api.Partial{Header: *header}
	if partial.Certificate, err = bs.certificate(v, seq); err != nil {
		return api.Partial{}, err
	}
	if params.Receipts {
		frame, err := bs.frame(v, seq)
		if err != nil {
			return api.Partial{}, err
		}
		partial.Receipts = frame.Receipts
	}
	if params.SubBlocks {
		err = bs.addBodies(&partial)
	}
	return partial, err
}

func (bs *Blocks) addBodies(partial *api.Partial) error {
	whole, err := load[chain.Whole](bs.folder, store.Wholes, partial.Header.Seq)
	if whole == nil {
		return cmp.Or(err, ErrNoBodies)
	}
	if whole.Hash != partial.Header.Hash {
		return ErrNoBodies // they belong to another branch
	}
	partial.Marks = whole.Marks
	for _, sub := range whole.SubBlocks {
		partial.SubBlocks = append(partial.SubBlocks, sub.Append(nil))
	}
	return nil
}
