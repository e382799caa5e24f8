package bench

import (
	"context"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"time"

	"kestrel/internal/lab/devnet"
	"kestrel/internal/lab/load"
	"kestrel/internal/lab/scenario"
)

// SlicedCost is what the first sliced node took during the load. It has a process and a folder of its own.
type SlicedCost struct {
	Nodes  int     `json:"nodes"`
	Cores  float64 `json:"cores"`
	Memory float64 `json:"peak_rss_mib"`
	// Mbit is what its parents sent it together, and Receipts how many it got, in a second.
	Mbit     float64 `json:"mbit"`
	Receipts float64 `json:"receipts_per_second"`
	// Lies counts the times that it caught a parent.
	Lies int `json:"lies_caught"`
	// OthersShare is as devnet.Network.SlicedShareChecks.
	OthersShare bool `json:"others_share_signature_checks,omitzero"`
}

func (c *SlicedCost) String() string {
	text := fmt.Sprintf("one of %d sliced nodes: %.3f cores, at most %.0f MiB, and %.2f Mbit/s for %.0f receipts a second; it caught %d lies",
		c.Nodes, c.Cores, c.Memory, c.Mbit, c.Receipts, c.Lies)
	if c.OthersShare {
		text += "\nthe others checked the signatures of headers and certificates once for each process, which real nodes cannot"
	}
	return text
}

func slicedEndpoints(nodes []devnet.SlicedNode) (list []load.Endpoint) {
	for _, node := range nodes {
		list = append(list, load.Endpoint{Name: node.Name, URL: node.URL(), Region: node.Region})
	}
	return list
}

// meterSliced returns nil without sliced nodes.
func (r *run) meterSliced(ctx context.Context) *SlicedCost {
	if len(r.network.SlicedHosts) == 0 {
		return nil
	}
	node, duration := r.network.SlicedHosts[0], r.schedule.Duration
	Meter(ctx, nil, r.start, 0)
	before := slicedCounters(ctx, node)
	usage := Meter(ctx, []*devnet.Node{node}, r.start, duration)[node.Name]
	after := slicedCounters(ctx, node)
	perSecond := func(counter string) float64 { return (after[counter] - before[counter]) / duration.Seconds() }
	return &SlicedCost{
		Nodes: len(r.network.Sliced), Cores: math.Round(1e4*usage.CPU.Seconds()/duration.Seconds()) / 1e4, Memory: math.Round(float64(usage.PeakMemory) / (1 << 20)),
		Mbit: math.Round(perSecond("received_bytes")*8/1e4) / 100, Receipts: math.Round(perSecond("receipts")), Lies: int(after["lies"]),
		OthersShare: r.network.SlicedShareChecks(),
	}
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

// uncaughtLie reports whether the first sliced node had a parent that omitted its receipts, and did not notice.
func (r *run) uncaughtLie() bool {
	return r.sliced != nil && r.sliced.Lies == 0 && slices.ContainsFunc(r.injections, func(in injection) bool {
		return in.Do == scenario.Omit && slices.ContainsFunc(in.nodes, func(parent *devnet.Node) bool { return slices.Contains(r.network.Sliced[0].Parents, parent.URL) })
	})
}
