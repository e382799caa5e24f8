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
	return bs.block(params.Number, func(v *view, partial *api.Partial) error {
		if !params.Fills(&partial.Header) {
			return nil
		}
		if params.Receipts {
			frame, err := bs.frame(v, partial.Header.Seq)
			if err != nil {
				return err
			}
			partial.Receipts = frame.Receipts
		}
		if params.SubBlocks {
			return bs.addBodies(partial)
		}
		return nil
	})
}

// block returns the headers and certificates of a block, or for 0 of the latest final one, and lets fill add to each partial block.
func (c *Chain) block(number uint64, fill func(*view, *api.Partial) error) (api.Block, error) {
	v := c.published.Load()
	first, err := c.firstPart(v, cmp.Or(number, v.tip(chain.Final).Header.Block))
	if err != nil {
		return api.Block{}, err
	}
	block := api.Block{Number: first.Block, Slot: first.Slot, AsOf: api.AsOf{Position: v.tip(chain.Provisional).Header.Position()}}
	for seq := first.Seq; seq <= v.shown && block.Anchor == nil; seq++ {
		partial, err := c.partial(v, seq)
		if err == nil {
			err = fill(v, &partial)
		}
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
		anchor, err := c.anchor(v, seq, seq)
		if err != nil {
			return api.Block{}, err
		}
		block.Anchor = &anchor
	}
	return block, nil
}

// firstPart returns the header of a block's first partial block.
func (c *Chain) firstPart(v *view, block uint64) (*chain.Header, error) {
	if block == 0 || block > v.tip(chain.Provisional).Header.Block {
		return nil, fmt.Errorf("block %d: %w", block, ErrNotFound)
	}
	for _, e := range v.entries {
		if e.Header.Block == block && e.Header.Part == 1 {
			return &e.Header, nil
		}
	}
	row, err := c.store.Get(store.Blocks, block)
	switch {
	case err != nil:
		return nil, err
	case row == nil:
		return nil, fmt.Errorf("block %d is %w", block, ErrPruned)
	case len(row) != 8:
		return nil, c.damaged(fmt.Errorf("block %d has no first partial block", block))
	}
	return c.header(v, be.Uint64(row))
}

func (c *Chain) partial(v *view, seq uint64) (api.Partial, error) {
	header, err := c.header(v, seq)
	if err != nil {
		return api.Partial{}, err
	}
	partial := api.Partial{Header: *header}
	partial.Certificate, err = c.certificate(v, seq)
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
