package waittrace

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"kestrel/internal/node/monitor"
)

// listedLaggards is how many nodes a phase names.
const listedLaggards = 4

// A Phase says how long after a beat began the nodes of one role were done with its partial block.
type Phase struct {
	Name string `json:"name"`
	// Half, Most and Last are when half of the nodes were, 90% of them, and all that ever were.
	Half Spread `json:"half_ms"`
	Most Spread `json:"ninety_percent_ms"`
	Last Spread `json:"last_ms"`
	// Laggards are the nodes that were last most often.
	Laggards []Laggard `json:"laggards"`
}

// A Spread has the median and the 99th percentile of some times, in milliseconds.
type Spread struct {
	P50 float64 `json:"p50"`
	P99 float64 `json:"p99"`
}

// A Laggard is a node, with the share of the beats in which it was the last.
type Laggard struct {
	Node    string  `json:"node"`
	Percent float64 `json:"percent"`
}

func spreadOf(times []time.Duration) Spread {
	slices.Sort(times)
	at := func(percent int) float64 { return math.Round(rank(times, percent).Seconds()*1e4) / 10 }
	return Spread{at(50), at(99)}
}

// rank returns the first of some sorted values that a share of them do not exceed.
func rank[T any](sorted []T, percent int) T { return sorted[(len(sorted)*percent+99)/100-1] }

func (s Spread) String() string { return fmt.Sprintf("%.1f; %.1f", s.P50, s.P99) }

// A beat has the notes of one partial block.
type beat struct {
	began time.Duration
	notes []note
}

// beats returns the sampled partial blocks, but for those that were proposed twice, whose notes cannot be told apart.
func (n *notes) beats() (beats []beat) {
	for about, all := range n.bySubject {
		proposed := slices.DeleteFunc(slices.Clone(all), func(x note) bool { return x.step != monitor.Proposed })
		if !about.isSubBlock && len(proposed) == 1 {
			beats = append(beats, beat{proposed[0].from, all})
		}
	}
	return beats
}

// phases follows each beat through all the nodes. A node's role shows in the step by which a partial block reaches it.
func phases(beats []beat) (all []Phase) {
	for _, role := range []struct {
		name    string
		arrival monitor.Step
	}{{"validators", monitor.Followed}, {"read nodes", monitor.Received}} {
		var have, show [][]finish
		for _, b := range beats {
			arrived, shown := b.firsts(role.arrival), b.firsts(monitor.Shown)
			maps.DeleteFunc(shown, func(node string, _ time.Duration) bool { _, ours := arrived[node]; return !ours })
			if len(shown) > 0 {
				have, show = append(have, inOrder(arrived)), append(show, inOrder(shown))
			}
		}
		if len(show) > 0 {
			all = append(all, phaseOf(role.name+" have it", have), phaseOf(role.name+" show it", show))
		}
	}
	return all
}

// firsts returns how long after the beat each node first began a step.
func (b beat) firsts(step monitor.Step) map[string]time.Duration {
	times := map[string]time.Duration{}
	for _, x := range b.notes {
		if earlier, seen := times[x.node]; x.step == step && (!seen || x.from-b.began < earlier) {
			times[x.node] = x.from - b.began
		}
	}
	return times
}

// A finish is when a node was done with a phase of one beat.
type finish struct {
	node string
	at   time.Duration
}

func inOrder(times map[string]time.Duration) (finishes []finish) {
	for node, at := range times {
		finishes = append(finishes, finish{node, at})
	}
	slices.SortFunc(finishes, func(a, b finish) int { return cmp.Or(cmp.Compare(a.at, b.at), strings.Compare(a.node, b.node)) })
	return finishes
}

func phaseOf(name string, beats [][]finish) Phase {
	var half, most, last []time.Duration
	lags := map[string]int{}
	for _, finishes := range beats {
		half, most, last = append(half, rank(finishes, 50).at), append(most, rank(finishes, 90).at), append(last, rank(finishes, 100).at)
		lags[rank(finishes, 100).node]++
	}
	phase := Phase{Name: name, Half: spreadOf(half), Most: spreadOf(most), Last: spreadOf(last)}
	nodes := slices.SortedFunc(maps.Keys(lags), func(a, b string) int { return cmp.Or(cmp.Compare(lags[b], lags[a]), strings.Compare(a, b)) })
	for _, node := range nodes[:min(len(nodes), listedLaggards)] {
		phase.Laggards = append(phase.Laggards, Laggard{node, math.Round(100 * float64(lags[node]) / float64(len(beats)))})
	}
	return phase
}

func (r *Report) writePhases(text *strings.Builder) {
	const row = "%-22s%16s%16s%16s  %s\n"
	if len(r.Phases) > 0 {
		fmt.Fprintf(text, "\nms from a beat until its partial block is everywhere, as median; p99 of the beats\n"+row, "", "half", "90%", "the last", "which was")
	}
	for _, p := range r.Phases {
		var laggards []string
		for _, l := range p.Laggards {
			laggards = append(laggards, fmt.Sprintf("%s in %.0f%%", l.Node, l.Percent))
		}
		fmt.Fprintf(text, row, p.Name, p.Half, p.Most, p.Last, strings.Join(laggards, ", "))
	}
}
