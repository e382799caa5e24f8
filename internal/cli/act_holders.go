package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
)

// A holder is what a node says of its history. Only a validator has keys.
type holder struct {
	url  nodeURL
	keys []chain.PublicKey
	api.History
}

func (c *draftRestartCommand) askHistory(ctx context.Context, url string) (holder, error) {
	ctx, cancel := context.WithTimeout(ctx, draftPatience)
	defer cancel()
	config, err := c.config()
	if err != nil {
		return holder{}, err
	}
	conn, err := client.DialWith(ctx, url, config)
	if err != nil {
		return holder{}, err
	}
	defer conn.Close()
	var answer api.Epochs
	if err := conn.Call(ctx, api.MethodEpochs, api.EpochsParams{After: chain.MaxEpoch, History: true}, &answer); err != nil {
		return holder{}, err
	}
	if answer.History == nil {
		return holder{}, errors.New("it does not say what it holds")
	}
	h := holder{url: nodeURL(url), History: *answer.History}
	if answer.Log != nil {
		h.keys = answer.Log.Keys
	}
	return h, nil
}

const keepFoldersWarning = "\nWARNING: the validators that this restart leaves behind may hold old blocks that no other node does. " +
	"Keep their folders: see 'History that only a removed validator has' in the runbook.\n"

// checkHolders fails if a restart leaves a validator behind whose history none of the other holders has. A restart does not pass through a lane, which would check that.
// One that has not answered may hold everything. Those that count are the latest committee's, whose keys the nodes have, even if the restart goes back before it.
func checkHolders(holders []holder, latest *chain.Committee, seats []chain.Seat) (warning string, err error) {
	var staying, leaving []holder
	for _, h := range holders {
		if h.keys == nil || slices.ContainsFunc(seats, func(s chain.Seat) bool { return slices.Contains(h.keys, s.Key) }) {
			staying = append(staying, h)
		} else {
			leaving = append(leaving, h)
		}
	}
	held := func(blocks, bodies uint64) bool {
		return slices.ContainsFunc(staying, func(h holder) bool { return h.Blocks.All <= blocks && h.SubBlocks.All <= bodies })
	}
	if held(1, 1) {
		return "", nil
	}
	for _, h := range leaving {
		if len(staying) > 0 && !held(h.Blocks.Any, h.SubBlocks.Any) {
			return keepFoldersWarning, fmt.Errorf("it could lose history: %s keeps blocks from %d on and signed payments from block %d on, and no node that stays is known to hold them all. "+
				"Name an archive with --node, or wait until a validator that stays has fetched them. If the restart cannot wait, keep that folder, and add --give-up-history",
				h.url, h.Blocks.Any, h.SubBlocks.Any)
		}
	}
	for _, v := range latest.Voters() {
		key := latest.Key(v)
		stays := slices.ContainsFunc(seats, func(s chain.Seat) bool { return s.Key == key })
		if len(staying) > 0 && !stays && !slices.ContainsFunc(holders, func(h holder) bool { return slices.Contains(h.keys, key) }) {
			return keepFoldersWarning, fmt.Errorf("it could lose history: validator %d has not said what it keeps, and no node that stays is known to hold every block and signed payment. "+
				"Name it or an archive with --node. If it is gone, or the restart cannot wait, keep any folder of it, and add --give-up-history", v)
		}
	}
	if latest.KeysKept(seats) < latest.Members() {
		return keepFoldersWarning, nil
	}
	return "", nil
}
