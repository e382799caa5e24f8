package bench

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"time"

	"kestrel/internal/lab/devnet"
	"kestrel/internal/lab/load"
	"kestrel/internal/lab/scenario"
	"kestrel/internal/wait"
)

// SlicedCosts are those of the first sliced node and the first hub. Either may be nil.
type SlicedCosts struct {
	Sliced *SlicedCost `json:"sliced_node,omitempty"`
	Hub    *SlicedCost `json:"hub,omitempty"`
}

// SlicedCost is what one node took during the load. It has a process and a folder of its own.
type SlicedCost struct {
	Nodes  int     `json:"nodes"`
	Cores  float64 `json:"cores"`
	Memory float64 `json:"peak_rss_mib"`
	// Mbit is what its parents sent it together, and Receipts how many it got, in a second.
	Mbit     float64 `json:"mbit"`
	Receipts float64 `json:"receipts_per_second"`
	// Lies counts the times that it caught a parent.
	Lies int `json:"lies_caught"`
	// Readers are the full read nodes among its parents.
	Readers []string `json:"readers,omitempty"`
	// OthersShare is as devnet.Network.SlicedShareChecks.
	OthersShare bool `json:"others_share_signature_checks,omitzero"`
}

func (c *SlicedCosts) describeSliced(text io.Writer) {
	for i, cost := range []*SlicedCost{c.Sliced, c.Hub} {
		if cost != nil {
			fmt.Fprintf(text, "one of %d %s: %.3f cores, at most %.0f MiB, and %.2f Mbit/s for %.0f receipts a second; it caught %d lies\n",
				cost.Nodes, []string{"sliced nodes", "hubs"}[i], cost.Cores, cost.Memory, cost.Mbit, cost.Receipts, cost.Lies)
		}
	}
	if c.Sliced != nil && c.Sliced.OthersShare {
		fmt.Fprintln(text, "the others checked the signatures of headers and certificates once for each process, which real nodes cannot")
	}
}

// SlicedEndpoints returns the nodes as a load knows them.
func SlicedEndpoints(nodes []devnet.SlicedNode) (list []load.Endpoint) {
	for _, node := range nodes {
		list = append(list, load.Endpoint{Name: node.Name, URL: node.URL(), Region: node.Region})
	}
	return list
}

// MeterSliced measures the first sliced node and the first hub, if they run on this host.
func MeterSliced(ctx context.Context, network *devnet.Network, start time.Time, duration time.Duration) (costs SlicedCosts) {
	meter := func(hosts []*devnet.Node, nodes []devnet.SlicedNode) *SlicedCost {
		if len(hosts) == 0 || hosts[0].Index > 0 {
			return nil
		}
		wait.Until(ctx, start)
		before := slicedCounters(ctx, hosts[0])
		usage := Meter(ctx, hosts[:1], start, duration)[hosts[0].Name]
		after := slicedCounters(ctx, hosts[0])
		perSecond := func(counter string) float64 { return (after[counter] - before[counter]) / duration.Seconds() }
		return &SlicedCost{
			Nodes: len(nodes), Cores: math.Round(1e4*usage.CPU.Seconds()/duration.Seconds()) / 1e4, Memory: math.Round(float64(usage.PeakMemory) / (1 << 20)),
			Mbit: math.Round(perSecond("received_bytes")*8/1e4) / 100, Receipts: math.Round(perSecond("receipts")), Lies: int(after["lies"]),
			Readers:     devnet.Names(slices.DeleteFunc(slices.Clone(network.Readers), func(r *devnet.Node) bool { return !slices.Contains(nodes[0].Parents, r.URL) })),
			OthersShare: network.SlicedShareChecks(),
		}
	}
	var hub sync.WaitGroup
	hub.Go(func() { costs.Hub = meter(network.HubHosts, network.Hubs) })
	costs.Sliced = meter(network.SlicedHosts, network.Sliced)
	hub.Wait()
	return costs
}

var slicedCounter = regexp.MustCompile(`(?m)^kestrel_(?:sliced|relay)_(\w+)_total (\S+)$`)

func slicedCounters(ctx context.Context, node *devnet.Node) map[string]float64 {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	page, _ := node.Metrics(ctx) // The report then shows zeros.
	counters := map[string]float64{}
	for _, match := range slicedCounter.FindAllSubmatch(page, -1) {
		counters[string(match[1])], _ = strconv.ParseFloat(string(match[2]), 64)
	}
	return counters
}

// uncaughtLie reports whether the first sliced node, or its hub, had a parent that omitted its receipts, and did not notice.
func (r *run) uncaughtLie() bool {
	child := cmp.Or(r.sliced.Hub, r.sliced.Sliced)
	return child != nil && child.Lies == 0 && slices.ContainsFunc(r.injections, func(in injection) bool {
		return in.Do == scenario.Omit && slices.ContainsFunc(in.nodes, func(parent *devnet.Node) bool { return slices.Contains(child.Readers, parent.Name) })
	})
}
