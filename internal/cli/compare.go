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
		if len(sides) > 1 && slices.ContainsFunc(sides, func(other []surveyed) bool { return c.find(ctx, other, &pledged) == lockAbsent }) {
			advice += fmt.Sprintf("Side %d must be kept: its block %d may be sealed, and another side lacks that.\n", i+1, pledged.Block)
		} else if longer := slices.IndexFunc(sides[:i], func(other []surveyed) bool { return c.find(ctx, other, &side[0].Lock) == lockUnknown }); longer >= 0 {
			advice += fmt.Sprintf("Side %[1]d may only be behind side %[2]d, which lacks the hashes to tell. Unless you know of a fork, keep side %[2]d, and name no node of side %[1]d in the export. "+
				"After a fork, first find a node that has those hashes.\n", i+1, longer+1)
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
		if i := slices.IndexFunc(sides, func(side []surveyed) bool { return c.find(ctx, side, &node.Lock) == lockHeld }); i >= 0 {
			sides[i] = append(sides[i], node)
		} else {
			sides = append(sides, []surveyed{node})
		}
	}
	return sides
}

// A lockFinding says whether a chain has a lock.
type lockFinding int

const (
	lockUnknown lockFinding = iota
	lockHeld
	lockAbsent
)

// find asks a side's nodes in turn, since one that began with a snapshot may lack the hash. The first has locked the most.
func (c *compareCommand) find(ctx context.Context, side []surveyed, lock *chain.Header) lockFinding {
	if lock.Seq > side[0].Lock.Seq {
		return lockAbsent
	}
	for _, node := range side {
		switch hash, known := c.provenHash(ctx, node, lock.Seq); {
		case lock.Seq == 0 || known && hash == lock.Hash:
			return lockHeld
		case known:
			return lockAbsent
		}
	}
	return lockUnknown
}

func (c *compareCommand) provenHash(ctx context.Context, node surveyed, seq uint64) (_ chain.Hash, known bool) {
	if seq == 0 || seq >= node.Lock.Seq {
		return node.Lock.Hash, seq == node.Lock.Seq
	}
	var answer api.Epochs
	err := c.call(ctx, string(node.url), api.MethodEpochs, api.EpochsParams{After: chain.MaxEpoch, Kept: seq, KeptIn: node.Lock.Seq}, &answer)
	if err != nil || answer.Kept == nil || answer.Kept.Seq != seq || !answer.Kept.Of(&node.Lock) {
		return chain.Hash{}, false
	}
	return answer.Kept.Hash, true
}
