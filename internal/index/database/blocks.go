package database

import (
	"context"

	"kestrel/api"
	"kestrel/chain"
)

// A Block is a summary, with the span of its payments.
type Block struct {
	api.IndexedBlock
	Span Span
}

// inEmptyBlock is the condition that a row of partials belongs to a block without any payments in the index's scope.
const inEmptyBlock = "(SELECT MAX(payments) FROM partials sibling WHERE sibling.block = partials.block) = 0"

// Blocks lists the present chain's blocks up to a number, the newest first. Each is summarised as far as it has reached the level.
func (v *View) Blocks(ctx context.Context, newest int64, level chain.Level, limit int) ([]Block, error) {
	type partial struct {
		api.IndexedBlock
		seq uint64
	}
	dropped, err := v.lastDroppedBlock(ctx)
	if err != nil {
		return nil, err
	}
	listed, origin := "TRUE", v.Origin().Block
	if v.scope != (Scope{}).String() {
		listed = "(seq + 0 > (SELECT final_seq FROM progress) OR NOT " + inEmptyBlock + ")"
	}
	partials, err := collect(ctx, v.tx, func(p *partial) []any {
		return []any{&p.seq, &p.Number, &p.Parts, &p.Time, &p.Proposer, bytesInto(p.Hash[:]), &p.Payments}
	}, `SELECT seq, block, part, time_ms, proposer, hash, payments FROM partials WHERE block <= $1 AND block > $4 AND seq + 0 <= $2 AND `+listed+`
		ORDER BY block DESC, seq DESC LIMIT $3`, min(newest, int64(v.Head.Block))+int64(origin), v.Reached(level), limit*chain.PartialsPerBlock*int(v.widest()), max(origin, dropped))
	blocks := []Block{}
	for _, p := range partials {
		p.Number -= origin
		if last := len(blocks) - 1; last >= 0 && blocks[last].Number == p.Number {
			blocks[last].Payments += p.Payments
			blocks[last].Span.From = PositionOf(p.seq, 0)
			continue
		}
		p.Level = v.levelOf(p.seq)
		blocks = append(blocks, Block{p.IndexedBlock, Span{PositionOf(p.seq, 0), PositionOf(p.seq+1, 0)}})
	}
	return blocks[:min(len(blocks), limit)], err
}

// lastDroppedBlock returns the number before that of the first block that is kept, by the database's count.
func (v *View) lastDroppedBlock(ctx context.Context) (number uint64, err error) {
	if v.keptSeq > 0 {
		err = v.tx.QueryRowContext(ctx, "SELECT COALESCE((SELECT block - 1 FROM partials WHERE seq >= $1 ORDER BY seq LIMIT 1), $2)", v.keptSeq, v.Head.Block).Scan(&number)
	}
	return number, err
}

// HasPassedBlock reports whether the present chain has a block with this number at a level, even if the index does not hold it.
func (v *View) HasPassedBlock(ctx context.Context, number int64, level chain.Level) (bool, error) {
	var last uint64
	err := v.tx.QueryRowContext(ctx, "SELECT COALESCE((SELECT block - 1 FROM partials WHERE seq > $1 ORDER BY seq LIMIT 1), $2)", v.Reached(level), v.Head.Block).Scan(&last)
	return v.Origin().Block+uint64(number) <= last, err
}

// Block returns one block as Blocks does, or ErrNotFound.
func (v *View) Block(ctx context.Context, number int64, level chain.Level) (Block, error) {
	block, err := first(v.Blocks(ctx, number, level, 1))
	if err == nil && block.Number != uint64(number) {
		return Block{}, ErrNotFound
	}
	return block, err
}

// Holds reports whether a partial block is on the index's chain.
func (v *View) Holds(ctx context.Context, partial chain.Position) (bool, error) {
	var count int
	err := v.tx.QueryRowContext(ctx, "SELECT COUNT(*) FROM partials WHERE seq = $1 AND hash = $2", v.StoredSeq(partial.Seq), partial.Hash[:]).Scan(&count)
	return count > 0 || partial.Seq == 0 && v.Head.Seq == v.Origin().Seq, err
}
