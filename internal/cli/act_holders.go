package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/wait"
)

// A holder is what a node says of its history. Only a validator has keys.
type holder struct {
	url  nodeURL
	keys []chain.PublicKey
	// final is the block with which that ends.
	final uint64
	api.History
	// lock is the latest, which says what branch that is on.
	lock chain.Header
	// forked says that a node which is further on has a chain without that lock.
	forked bool
}

// isOn reports whether the holder's blocks are known to be those of the network's branch. Below the base of a forced restart, they may be a fork's losing side.
func (h holder) isOn(network *chain.Network) bool {
	return !h.forked && network.VerifyHeader(&h.lock) == nil && network.ForcedAfter(h.lock.Seq) == nil
}

func (c *draftRestartCommand) askHistory(ctx context.Context, url string, lock chain.Header) (holder, error) {
	var status api.Status
	if err := c.call(ctx, url, api.MethodStatus, nil, &status); err != nil {
		return holder{}, err
	}
	var answer api.Epochs
	if err := c.call(ctx, url, api.MethodEpochs, api.EpochsParams{After: chain.MaxEpoch, History: true}, &answer); err != nil {
		return holder{}, err
	}
	if answer.History == nil {
		return holder{}, errors.New("it does not say what it holds")
	}
	h := holder{url: nodeURL(url), final: status.Final.Block, History: *answer.History, lock: lock}
	if answer.Log != nil {
		h.keys = answer.Log.Keys
	}
	return h, nil
}

// markForked finds the holders on a shorter side of a fork. Their locks are valid until a restart has settled it, so only the blocks of a longer side can tell.
// Of the nodes that are further on, the furthest that has the block after a lock decides. If none has it, that holder's history joins none of theirs.
func (c *draftRestartCommand) markForked(ctx context.Context, holders []holder, network *chain.Network) {
	witnesses := slices.DeleteFunc(slices.Clone(holders), func(h holder) bool { return !h.isOn(network) })
	slices.SortFunc(witnesses, func(a, b holder) int { return cmp.Compare(b.lock.Seq, a.lock.Seq) })
	for i, h := range holders {
		for j := 0; j < len(witnesses) && witnesses[j].lock.Seq > h.lock.Seq; j++ {
			if follows, err := c.goesOnFrom(ctx, witnesses[j], h.lock); err == nil {
				holders[i].forked = !follows
				break
			}
		}
	}
}

// goesOnFrom reports whether a lock is in the chain of a node that has locked more.
func (c *draftRestartCommand) goesOnFrom(ctx context.Context, witness holder, lock chain.Header) (bool, error) {
	next := lock.Child().Block
	if next > witness.lock.Block {
		return false, nil
	}
	var block api.Block
	err := c.call(ctx, string(witness.url), api.MethodBlock, api.BlockParams{Number: next}, &block)
	return slices.ContainsFunc(block.Partials, func(p api.Partial) bool { return p.Header.Parent == lock.Hash }), err
}

// readBackPatience is how long a draft waits for a node that has just started to read its history back, and readBackPoll how often it asks.
const readBackPatience, readBackPoll = 2 * time.Minute, 500 * time.Millisecond

// awaitHolders is checkHolders, but gives those that are still reading their history back time to finish before it fails.
func (c *draftRestartCommand) awaitHolders(ctx context.Context, out io.Writer, holders []holder, latest *chain.Network, seats []chain.Seat, base uint64) (warning string, err error) {
	c.markForked(ctx, holders, latest)
	for began, told := time.Now(), false; ; told = true {
		warning, err = checkHolders(holders, latest, seats, base)
		reading := slices.IndexFunc(holders, func(h holder) bool { return h.Unread })
		if err == nil || reading < 0 || c.GiveUpHistory {
			return warning, err
		}
		if !told {
			fmt.Fprintf(out, "waiting for %s, which is still reading its history back\n", holders[reading].url)
		}
		if time.Since(began) >= readBackPatience || !wait.For(ctx, readBackPoll) {
			return warning, fmt.Errorf("%w. But %s is still reading its history back, and may hold it all: try again later", err, holders[reading].url)
		}
		for i, h := range holders {
			if !h.Unread {
				continue
			}
			if again, err := c.askHistory(ctx, string(h.url), h.lock); err == nil {
				again.forked = h.forked
				holders[i] = again
			}
		}
	}
}

const keepFoldersWarning = "\nWARNING: the validators that this restart leaves behind may hold old blocks that no other node does. " +
	"Keep their folders: see 'History that only a removed validator has' in docs/operating.md.\n"

// checkHolders fails if a restart leaves a validator behind whose history none of the other holders has. A restart does not pass through a lane, which would check that.
// One that has not answered may hold everything. Those that count are the latest committee's, whose keys the nodes have, even if the restart goes back before it.
func checkHolders(holders []holder, latest *chain.Network, seats []chain.Seat, base uint64) (warning string, err error) {
	var staying, leaving []holder
	for _, h := range holders {
		if h.keys == nil || slices.ContainsFunc(seats, func(s chain.Seat) bool { return slices.Contains(h.keys, s.Key) }) {
			staying = append(staying, h)
		} else {
			leaving = append(leaving, h)
		}
	}
	onBranch := slices.DeleteFunc(slices.Clone(staying), func(h holder) bool { return !h.isOn(latest) })
	held := func(blocks, bodies uint64) bool {
		return holdTogether(onBranch, blocks, base, func(h holder) uint64 { return h.Blocks.All }) &&
			holdTogether(onBranch, bodies, base, func(h holder) uint64 { return h.SubBlocks.All })
	}
	whole := func(h holder) bool { return h.Blocks.All <= 1 && h.SubBlocks.All <= 1 && h.final+levelBlocks >= base }
	if held(1, 1) && slices.ContainsFunc(onBranch, whole) {
		return "", nil
	}
	for _, h := range leaving {
		if len(staying) > 0 && !held(h.Blocks.Any, h.SubBlocks.Any) {
			return keepFoldersWarning, fmt.Errorf("it could lose history: %s keeps blocks from %d on and signed payments from block %d on, and no node that stays is known to hold them all. "+
				"Name an archive that has caught up with --node, or wait until a validator that stays has fetched them. If the restart cannot wait, keep that folder, and add --give-up-history",
				h.url, h.Blocks.Any, h.SubBlocks.Any)
		}
	}
	for _, v := range latest.Voters() {
		key := latest.Key(v)
		stays := slices.ContainsFunc(seats, func(s chain.Seat) bool { return s.Key == key })
		if len(staying) > 0 && !stays && !held(1, 1) && !slices.ContainsFunc(holders, func(h holder) bool { return slices.Contains(h.keys, key) }) {
			return keepFoldersWarning, fmt.Errorf("it could lose history: validator %d has not said what it keeps, and no node that stays is known to hold every block and signed payment. "+
				"Name it, or an archive that has caught up, with --node. If it is gone, or the restart cannot wait, keep any folder of it, and add --give-up-history", v)
		}
	}
	if latest.KeysKept(seats) < latest.Members() {
		return keepFoldersWarning, nil
	}
	return "", nil
}

// levelBlocks is how far apart nodes may be, and still count as level. They are not all asked at the same moment.
const levelBlocks = 20

// holdTogether reports whether the holders have every block from one on and up to the restart's base, with no hole between where one's history ends and the next one's begins.
func holdTogether(holders []holder, from, base uint64, begins func(holder) uint64) bool {
	next, begun := from, false
	for _, h := range slices.SortedFunc(slices.Values(holders), func(a, b holder) int { return cmp.Compare(begins(a), begins(b)) }) {
		if begins(h) <= next {
			next, begun = max(next, h.final+1), true
		} else if begins(h) <= min(h.final, base) {
			return false
		}
	}
	return begun && next+levelBlocks > base
}
