// Package saves judges the folders that archives have saved in a bucket, by the rule that chooses the side of a fork.
package saves

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"kestrel/chain"
	"kestrel/internal/protocol/successor"
	"kestrel/internal/state/genesis"
	"kestrel/internal/state/replica"
	"kestrel/internal/state/store"
)

// A Folder is the latest saved state of one archive. It is named after its catalog.
type Folder struct {
	*successor.Holder
	// Abandoned says that it knows of an epoch that has begun on another side of a fork.
	Abandoned bool
	// Catalogs is as in store.Saved.
	Catalogs []chain.Hash

	// base is that of the successor which it knows of, or nil.
	base   *chain.Header
	hashes map[uint64]chain.Hash
}

// Survey returns the folders that can be read, and why the others cannot. Each can tell whether it has the locks and pledges of the others, and of the holders beside them.
func Survey(ctx context.Context, g *genesis.Genesis, saved *store.Saves, beside ...*successor.Holder) (folders []*Folder, failures error) {
	var asked []uint64
	ask := func(h *successor.Holder) {
		asked = append(asked, h.Lock.Seq)
		for _, p := range h.Report.Pledged {
			asked = append(asked, p.Seq)
		}
	}
	for _, h := range beside {
		ask(h)
	}
	failures = visit(ctx, g, saved, func(s *store.Saved, sum *replica.Summary) {
		f := newFolder(s, sum)
		if ask(f.Holder); f.base != nil {
			asked = append(asked, f.base.Seq)
		}
		folders = append(folders, f)
	})
	// Only one database is on the disk at a time, so the questions take a second round.
	again := visit(ctx, g, saved, func(s *store.Saved, sum *replica.Summary) {
		if i := slices.IndexFunc(folders, func(f *Folder) bool { return f.Name == s.Name }); i >= 0 {
			for _, seq := range asked {
				if hash, known := sum.HashAt(seq); known {
					folders[i].hashes[seq] = hash
				}
			}
		}
	})
	if again != nil && !store.IsDamage(again) {
		return folders, again
	}
	return folders, cmp.Or(failures, again)
}

func visit(ctx context.Context, g *genesis.Genesis, saved *store.Saves, see func(*store.Saved, *replica.Summary)) (failures error) {
	err := saved.Visit(ctx, func(s *store.Saved) bool {
		sum, err := replica.Summarize(g, s.Store)
		if err == nil {
			if see(s, sum); sum.OutOfReach() { // Its silence must not pass for a missing hash.
				err = store.ErrUnavailable
			}
		} else if !errors.Is(err, store.ErrUnavailable) {
			err = fmt.Errorf("%w: %w", store.ErrCorrupt, err)
		}
		if err != nil {
			failures = errors.Join(failures, fmt.Errorf("%s: %w", s.Name, err))
		}
		return true
	})
	return errors.Join(err, failures)
}

func newFolder(s *store.Saved, sum *replica.Summary) *Folder {
	f := &Folder{Abandoned: sum.Abandoned(), Catalogs: s.Catalogs, hashes: map[uint64]chain.Hash{}}
	f.Holder = &successor.Holder{
		Name: s.Name, Standing: successor.Standing{Lock: sum.Lock, Rank: sum.Lock.Ballot(), Network: sum.Network}, Report: successor.ReportOf(sum.Network, &sum.Seals),
		HashAt: func(seq uint64) (chain.Hash, bool) {
			hash, known := f.hashes[seq]
			return hash, known
		},
	}
	if sum.Successor != nil {
		f.base = &sum.Successor.Parent.Base
	}
	return f
}

// Allowed returns the sides that an archive may take. If the operators have named a successor, they have made that choice.
func Allowed(folders []*Folder) []*successor.Side {
	var holders []*successor.Holder
	for _, f := range folders {
		holders = append(holders, f.Holder)
	}
	sides := successor.Choose(holders)
	for _, f := range folders {
		if i := slices.IndexFunc(sides, func(s *successor.Side) bool { return f.base != nil && s.Find(f.base) == successor.Held }); i >= 0 {
			return sides[i : i+1]
		}
	}
	return slices.DeleteFunc(sides, func(s *successor.Side) bool { return s.Refusal != nil })
}

// Unwanted is the [store.Chooser] of a refill. It leaves damaged catalogs to that.
func Unwanted(ctx context.Context, g *genesis.Genesis, saved *store.Saves, log *slog.Logger) (unwanted []chain.Hash, _ error) {
	folders, err := Survey(ctx, g, saved)
	if err != nil && !store.IsDamage(err) {
		return nil, errors.New(err.Error()) // No caller must take it for damage to the data folder.
	}
	var wanted []chain.Hash
	sides := Allowed(folders)
	for _, f := range folders {
		if slices.ContainsFunc(sides, func(s *successor.Side) bool { return slices.Contains(s.Holders, f.Holder) }) {
			wanted = append(wanted, f.Catalogs...)
		} else {
			log.Warn("not refilling from a catalog that is not shown to have every block that may be sealed", "catalog", f.Name, "locked", f.Lock.Seq)
			unwanted = append(unwanted, f.Catalogs...)
		}
	}
	return slices.DeleteFunc(unwanted, func(c chain.Hash) bool { return slices.Contains(wanted, c) }), nil
}
