package index

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/index/database"
)

// noteEnd saves the end that an error reports, unless the database holds another chain. From then on the index says nothing
// about money, since nobody knows yet what a successor will keep.
func (f *follower) noteEnd(ctx context.Context, err error) {
	end, ok := errors.AsType[*client.EndedError](err)
	if !ok || f.holds != end.ChainID && f.holds != (chain.Hash{}) {
		return
	}
	f.freshness.update(func() { f.freshness.successor = end.Successor })
	if !f.Health().Ended {
		_ = f.beginConflict(ctx, database.Conflict{End: hex.EncodeToString(end.Proof.Append(nil))}) // It holds even if the database fails, and is saved later.
	}
}

var errSavedEnd = fmt.Errorf("%w, although the nodes in reach do not say so", client.ErrEnded)

// checkEnd fails while a saved end stands. It lifts one that is of a chain which the database has left, or whose signers had been replaced.
func (f *follower) checkEnd(ctx context.Context, nodes *client.Client) error {
	if !f.Health().Ended {
		return nil
	}
	known := nodes.Network()
	err := f.changeConflict(ctx, func(c database.Conflict) database.Conflict {
		encoded, _ := hex.DecodeString(c.End)
		end, err := chain.Decode[chain.EndProof](encoded)
		switch {
		case err != nil: // A damaged proof still shows that there was an end.
			return c
		case end.Act.Chain != known.ID, known.Proof != nil && len(known.Proof.Succession) > len(end.Succession) && known.VerifyEnd(end, nil) != nil:
			return database.Conflict{}
		}
		return c
	})
	if err != nil || !f.Health().Ended {
		return err
	}
	asking, cancel := context.WithTimeout(ctx, staleAfter)
	defer cancel()
	if _, err := nodes.Time(asking); errors.Is(err, client.ErrEnded) {
		return err
	}
	return errSavedEnd
}

// openWriter returns a Writer for the nodes' chain. If that is a successor, the operator has pinned its id, and the database adopts it.
func (f *follower) openWriter(ctx context.Context, nodes *client.Client) (*database.Writer, error) {
	opening, cancel := context.WithTimeout(ctx, databasePatience)
	defer cancel()
	if err := f.db.Upgrade(opening); err != nil {
		return nil, fmt.Errorf("database: %w", err)
	}
	held, err := f.db.Progress(opening)
	if err != nil {
		return nil, fmt.Errorf("database: %w", err)
	}
	first, parents := nodes.Network().ID, nodes.Parents()
	if held.ChainID != (chain.Hash{}) {
		parents = parents[:1+slices.IndexFunc(parents, func(p *client.Parent) bool { return p.ChainID == held.ChainID })]
	}
	if len(parents) > 0 {
		first = parents[len(parents)-1].ChainID
	}
	writer, err := f.db.NewWriter(opening, first, f.scope)
	if err != nil {
		return nil, fmt.Errorf("database: %w", err)
	}
	for _, parent := range slices.Backward(parents) {
		end := parent.End()
		f.holds = parent.ChainID
		f.noteEnd(ctx, end)
		if err := f.adopt(ctx, writer, parent); err != nil {
			return nil, fmt.Errorf("adopting the successor %v: %w", end.Successor, err)
		}
		f.config.Log.Info("adopted the successor", "parent", parent.ChainID, "base", end.Base.Seq, "successor", end.Successor)
	}
	f.holds = nodes.Network().ID
	return writer, nil
}

// adopt makes the rows end with a parent's base, and then hands them to its successor. It can be repeated after any failure.
func (f *follower) adopt(ctx context.Context, writer *database.Writer, parent *client.Parent) error {
	kept, err := writer.LastKept(ctx, parent.Base.Seq, parent.Keeps)
	if err == nil {
		err = writer.Rewind(ctx, kept)
	}
	if err != nil {
		return err
	}
	p := writer.Progress()
	origin := p.Origin()
	beginsLater := p.Began > origin.Time+1 || p.Time == 0 && (f.config.SkipPast || len(f.config.Nodes.ParentURLs) == 0)
	if kept.Seq > origin.Seq || !beginsLater {
		rest := f.subscription(&p, chain.FirstProtocol)
		rest.Cursor, rest.FromSeq = "", p.OwnSeq(kept.Seq)+1
		if err := catchUp(ctx, writer, parent, rest); err != nil {
			return err
		}
	}
	return writer.Adopt(ctx, parent.End().Successor, &parent.Base)
}

func catchUp(ctx context.Context, writer *database.Writer, parent *client.Parent, rest api.SubscribeParams) error {
	var batch []api.Event
	var rows int
	for event, err := range parent.Follow(ctx, rest) {
		if err != nil {
			return err
		}
		if batch, rows = append(batch, event), rows+writer.Rows(&event); rows >= batchRows || len(batch) >= batchEvents || event.Position.Seq == parent.Base.Seq {
			if _, err := writer.Apply(ctx, batch); err != nil {
				return fmt.Errorf("database: %w", err)
			}
			batch, rows = nil, 0
		}
	}
	return nil
}
