package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"kestrel/internal/protocol/successor"
	"kestrel/internal/state/genesis"
)

type compareCommand struct {
	Genesis string `required:"" placeholder:"DIR" help:"The chain's genesis folder."`
	clientFlags
	bucketFlags
}

func (*compareCommand) Help() string {
	return "Name every validator, read node and archive with --node, and an archive's bucket with --bucket. Those that are not shown to share a chain are on different sides. " +
		"It exits with 6 unless all have answered, and with 3 if no side may be kept."
}

func (c *compareCommand) Run(ctx context.Context, out io.Writer) error {
	network, err := genesis.LoadNetwork(c.Genesis)
	if err != nil {
		return err
	}
	bucket, err := c.openBucket()
	if err != nil {
		return err
	}
	nodes, failures := c.survey(ctx, network)
	var holders []*successor.Holder
	ended, sliced := map[*successor.Holder]any{}, map[*successor.Holder]bool{}
	for _, node := range nodes {
		holders, ended[node.Holder], sliced[node.Holder] = append(holders, node.Holder), node.ended, node.sliced
	}
	folders, err := surveyBucket(ctx, bucket, &genesis.Genesis{Network: network}, holders...)
	if err != nil {
		failures = errors.Join(failures, fmt.Errorf("the bucket: %w", err))
	}
	for _, saved := range folders {
		holders, ended[saved.Holder] = append(holders, saved.Holder), "-"
	}
	sides, rows := successor.Choose(holders), [][]any{{"SIDE", "NODE", "LOCKED", "HOLDS", "HASH", "ENDED"}}
	for i, side := range sides {
		for _, h := range side.Holders {
			rows = append(rows, []any{i + 1, h.Name, h.Lock.Seq, h.Rank.Seq, fmt.Sprintf("%.10s", h.Rank.Hash), ended[h]})
		}
	}
	advice, refusal := advise(sides, sliced)
	if _, err := io.WriteString(out, tabulate(rows)+"\n"+advice); err != nil {
		return err
	} else if failures != nil {
		return exitError{fmt.Errorf("these may hold more:\n%w", failures), exitStale}
	}
	return refusal
}

// nameBestFolder passes over sliced nodes, and reports whether the side has any other.
func nameBestFolder(text io.Writer, number int, side *successor.Side, sliced map[*successor.Holder]bool) bool {
	i := slices.IndexFunc(side.Holders, func(h *successor.Holder) bool { return !sliced[h] })
	if i < 0 {
		fmt.Fprintf(text, "Side %d has only sliced nodes, whose folders have no ledger to export.\n", number)
		return false
	}
	best := side.Holders[i]
	fmt.Fprintf(text, "The best folder of side %d is that of %s\n", number, best.Name)
	for _, h := range side.Holders[:i] {
		if h.Lock.Seq > best.Rank.Seq {
			fmt.Fprintf(text, "The sliced node %s has locked partial block %d, which that folder lacks. Look for a full node that has it, or name this one with --given-up.\n", h.Name, h.Lock.Seq)
		}
	}
	return true
}

// advise puts the choice into words. It fails if every side is refused.
func advise(sides []*successor.Side, sliced map[*successor.Holder]bool) (string, error) {
	var text strings.Builder
	var allowed []int
	for i, side := range sides {
		hasLedger := nameBestFolder(&text, i+1, side, sliced)
		if side.Refusal != nil {
			fmt.Fprintf(&text, "Side %d is refused, since %v.\n", i+1, side.Refusal)
		} else if hasLedger {
			allowed = append(allowed, i+1)
		}
		lock := side.Lock()
		if longer := slices.IndexFunc(sides[:i], func(other *successor.Side) bool { return other.Find(&lock) == successor.Unknown }); longer >= 0 {
			fmt.Fprintf(&text, "Side %d may only be behind side %d, which lacks the hashes to tell. An archive has them.\n", i+1, longer+1)
		}
	}
	switch {
	case len(sides) > 0 && len(allowed) == 0:
		return text.String(), exitError{errors.New("no side with a ledger is shown to have every block that may be sealed: see 'A fork' in docs/recovery.md"), exitDeclined}
	case len(sides) < 2:
		return text.String(), nil
	case len(allowed) == 1:
		fmt.Fprintf(&text, "Side %d must be kept: only it is shown to have every block that may be sealed.\n", allowed[0])
	default:
		fmt.Fprintf(&text, "Each of the sides %d has every block that may be sealed.\n", allowed)
	}
	return text.String() + "A successor keeps one side, and loses what was final only on the others. Name their nodes with --given-up.\n", nil
}
