package bench

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"kestrel/internal/lab/devnet"
	"kestrel/internal/lab/waittrace"
)

// A Laggard is a node that was often the last of its role to show a partial block, with what may explain that.
type Laggard struct {
	waittrace.Laggard
	// Stolen is what its host lost, if that is known.
	Stolen *float64 `json:"stolen_percent,omitempty"`
	// Cores is how many it used, and UsualCores the median of its role.
	Cores      float64  `json:"cores"`
	UsualCores float64  `json:"usual_cores"`
	Faults     []string `json:"faults,omitempty"`
}

func coresOf(usage map[string]devnet.Usage, duration time.Duration) map[string]float64 {
	cores := map[string]float64{}
	for node, used := range usage {
		cores[node] = math.Round(100*used.CPU.Seconds()/max(duration.Seconds(), 1e-3)) / 100
	}
	return cores
}

// AddWaits completes the report with the trace of its purchases, which may be nil.
func (r *Report) AddWaits(waits *waittrace.Report) {
	if r.Waits = waits; waits == nil {
		return
	}
	for _, phase := range waits.Phases {
		for _, last := range phase.Laggards {
			if strings.HasSuffix(phase.Name, waittrace.ShowIt) {
				r.Laggards = append(r.Laggards, r.explain(last))
			}
		}
	}
}

func (r *Report) explain(last waittrace.Laggard) Laggard {
	l := Laggard{Laggard: last, Stolen: r.stolenAt(last.Node), Cores: r.Cores[last.Node]}
	var peers []float64
	for node, cores := range r.Cores {
		if node[0] == last.Node[0] {
			peers = append(peers, cores)
		}
	}
	l.UsualCores = rank(peers, 50)
	for _, f := range r.Faults {
		if slices.Contains(f.Nodes, last.Node) && !slices.Contains(l.Faults, string(f.Do)) {
			l.Faults = append(l.Faults, string(f.Do))
		}
	}
	return l
}

// stolenAt returns what a node's host lost, or nil.
func (r *Report) stolenAt(node string) *float64 {
	for _, h := range r.Hosts {
		if len(r.Hosts) == 1 || slices.Contains(h.Nodes, node) {
			return &h.Stolen
		}
	}
	return nil
}

func laggardTable(laggards []Laggard) string {
	var rows []string
	for _, l := range laggards {
		rows = append(rows, fmt.Sprintf("%s\t%.0f%%\t%s\t%.2f\t%.2f\t%s", l.Node, l.Percent, percent(l.Stolen), l.Cores, l.UsualCores, strings.Join(l.Faults, " ")))
	}
	return table("the last to show it\tin\tits host lost\tcores used\tits role's median\tfaults", rows)
}
