package devnet

import (
	"fmt"
	"os"
	"runtime"
	"slices"
	"strings"

	"kestrel/api"
	"kestrel/internal/lab/geo"
)

// seeds returns whom a read node first asks for the stream: three of the nearest
// validators, an earlier read node of its region, and a validator elsewhere in case
// the region is lost. Successive read nodes start at successive validators.
func (n *Network) seeds(reader *Node) []*Node {
	regions := len(n.config.sites().ClientSites())
	rank := reader.Index / regions
	rings := geo.Rings(n.config.sites(), reader.Region, n.Validators, func(v *Node) int { return v.Region })

	seeds := inTurn(rings[0], rank, 3)
	if rank > 0 {
		seeds = append(seeds, n.Readers[(rank-1)/2*regions+reader.Index%regions])
	}
	far := slices.Concat(rings[1:]...)
	far = far[:min(len(far), max(len(rings[0]), 2))]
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
	if role == api.RoleReader && config.ReaderCores > 0 {
		return append(os.Environ(), fmt.Sprint("GOMAXPROCS=", config.ReaderCores))
	}
	if os.Getenv("GOMAXPROCS") != "" {
		return os.Environ()
	}
	cores, validators, readers := runtime.GOMAXPROCS(0), config.Validators, config.Readers
	if config.Share != nil {
		validators, readers = config.Share.count()
	}
	share := max(2*cores/max(validators, 1), 4)
	if role == api.RoleReader {
		// With one thread, a read node's goroutines hand work to each other without waking anything.
		share = max(cores/(readers+1), 1)
	}
	if config.Share != nil && (validators == 0 || validators+readers == 1) {
		share = max(cores/max(validators+readers, 1), 1) // The host is its own, or that of read nodes alone.
	}
	return append(os.Environ(), fmt.Sprintf("GOMAXPROCS=%d", min(share, cores)))
}

func commas(items []string) string { return strings.Join(items, ",") }
