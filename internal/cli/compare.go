package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/state/genesis"
)

type compareCommand struct {
	Genesis string `required:"" placeholder:"DIR" help:"The chain's genesis folder."`
	clientFlags
}

func (*compareCommand) Help() string {
	return "Name every validator, read node and archive with --node. Nodes that are not shown to share a chain are on different sides. It exits with 6 unless all have answered."
}

func (c *compareCommand) Run(ctx context.Context, out io.Writer) error {
	network, err := genesis.LoadNetwork(c.Genesis)
	if err != nil {
		return err
	}
	nodes, failures := c.survey(ctx, network)
	sides, text, advice := c.sides(ctx, nodes), new(strings.Builder), "\n"
	table := tabwriter.NewWriter(text, 0, 0, 2, ' ', 0)
	_, _ = fmt.Fprintln(table, "SIDE\tNODE\tLOCKED\tHOLDS\tHASH\tENDED") // It writes to memory.
	for i, side := range sides {
		pledged := highestPledged(side)
		slices.SortStableFunc(side, func(a, b surveyed) int { return b.Compare(a.Standing, pledged.Seq) })
		for _, n := range side {
			_, _ = fmt.Fprintf(table, "%d\t%s\t%d\t%d\t%.10s\t%t\n", i+1, n.url, n.Lock.Seq, n.Rank.Seq, n.Rank.Hash, n.ended)
		}
		advice += fmt.Sprintf("The best folder of side %d is that of %s\n", i+1, side[0].url)
		if len(sides) > 1 && slices.ContainsFunc(sides, func(other []surveyed) bool { return !c.extends(ctx, other[0], &pledged) }) {
			advice += fmt.Sprintf("Side %d must be kept: its block %d may be sealed, and another side lacks that.\n", i+1, pledged.Block)
		}
	}
	_ = table.Flush()
	if len(sides) > 1 {
		advice += "A successor keeps one side, and loses what was final only on the others.\n"
	}
	if _, err := io.WriteString(out, text.String()+advice); err != nil || failures == nil {
		return err
	}
	return exitError{fmt.Errorf("these nodes may hold more:\n%w", failures), exitStale}
}

func highestPledged(side []surveyed) chain.Header {
	return slices.MaxFunc(side, func(a, b surveyed) int { return cmp.Compare(a.report.Highest().Seq, b.report.Highest().Seq) }).report.Highest()
}

// sides groups the nodes whose locks lie on one chain. The first of each group has locked the most.
func (c *compareCommand) sides(ctx context.Context, nodes []surveyed) (sides [][]surveyed) {
	slices.SortStableFunc(nodes, func(a, b surveyed) int { return cmp.Compare(b.Lock.Seq, a.Lock.Seq) })
	for _, node := range nodes {
		if i := slices.IndexFunc(sides, func(side []surveyed) bool { return c.extends(ctx, side[0], &node.Lock) }); i >= 0 {
			sides[i] = append(sides[i], node)
		} else {
			sides = append(sides, []surveyed{node})
		}
	}
	return sides
}

// extends reports whether a node proves that its chain has a lock.
func (c *compareCommand) extends(ctx context.Context, node surveyed, lock *chain.Header) bool {
	if lock.Seq == 0 || lock.Seq == node.Lock.Seq {
		return lock.Seq == 0 || lock.Hash == node.Lock.Hash
	}
	var answer api.Epochs
	err := c.call(ctx, string(node.url), api.MethodEpochs, api.EpochsParams{After: chain.MaxEpoch, Kept: lock.Seq, KeptIn: node.Lock.Seq}, &answer)
	return err == nil && answer.Kept != nil && answer.Kept.Hash == lock.Hash && answer.Kept.Of(&node.Lock)
}
