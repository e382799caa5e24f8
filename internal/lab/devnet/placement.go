package devnet

import (
	"cmp"
	"fmt"
	"os"
	"runtime"
	"slices"
	"strings"

	"kestrel/api"
	"kestrel/internal/lab/netem"
)

// seeds returns whom a read node first asks for the stream: three of the nearest
// validators, an earlier read node of its region, and a validator elsewhere in case
// the region is lost. Successive read nodes start at successive validators.
func (n *Network) seeds(reader *Node) []*Node {
	regions := 1
	if n.config.Regions {
		regions = netem.Regions
	}
	rank := reader.Index / regions
	distance := func(node *Node) int64 { return int64(netem.RoundTrip(reader.Region, node.Region)) }
	validators := slices.Clone(n.Validators)
	slices.SortStableFunc(validators, func(a, b *Node) int { return cmp.Compare(distance(a), distance(b)) })
	nearest := 1
	for nearest < len(validators) && distance(validators[nearest]) == distance(validators[0]) {
		nearest++
	}

	seeds := inTurn(validators[:nearest], rank, 3)
	if rank > 0 {
		seeds = append(seeds, n.Readers[(rank-1)/2*regions+reader.Region])
	}
	far := validators[nearest:]
	far = far[:min(len(far), max(nearest, 2))]
	return append(seeds, inTurn(far, rank, max(4-len(seeds), 1))...)
}

// inTurn returns up to count nodes, starting at the first-th and wrapping around.
func inTurn(nodes []*Node, first, count int) []*Node {
	chosen := make([]*Node, min(count, len(nodes)))
	for i := range chosen {
		chosen[i] = nodes[(first+i)%len(nodes)]
	}
	return chosen
}

// environment keeps each of many nodes from behaving as if it had the machine to
// itself: idle threads spin, and every garbage collection would wake one for each core.
func environment(role api.Role, config Config) []string {
	if os.Getenv("GOMAXPROCS") != "" {
		return os.Environ()
	}
	cores := runtime.GOMAXPROCS(0)
	share := max(2*cores/config.Validators, 4)
	if role == api.RoleReader {
		// With one thread, a read node's goroutines hand work to each other without waking anything.
		share = max(cores/(config.Readers+1), 1)
	}
	return append(os.Environ(), fmt.Sprintf("GOMAXPROCS=%d", min(share, cores)))
}

func commas(items []string) string { return strings.Join(items, ",") }
