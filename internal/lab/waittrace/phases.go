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

const (
	// listedLaggards is how many nodes a phase names.
	listedLaggards = 4
	// ShowIt ends the name of each role's last phase.
	ShowIt = " show it"
)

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
	seq      uint64
	proposed note
	notes    []note
}

// beats returns the sampled partial blocks, the last first, but for those that were proposed twice, whose notes cannot be told apart.
func (n *notes) beats() (beats []beat) {
	for about, all := range n.bySubject {
		proposed := slices.DeleteFunc(slices.Clone(all), func(x note) bool { return x.step != monitor.Proposed })
		if !about.isSubBlock && len(proposed) == 1 {
			beats = append(beats, beat{about.number, proposed[0], all})
		}
	}
	slices.SortFunc(beats, func(a, b beat) int { return cmp.Compare(b.seq, a.seq) })
	return beats
}

// phases follows each beat through all the nodes but its proposer.
func (n *notes) phases() (all []Phase) {
	beats := n.beats()
	var made [][]finish
	for _, b := range beats {
		made = append(made, []finish{{b.proposed.node, b.proposed.until - b.proposed.from}})
	}
	if len(made) > 0 {
		all = append(all, phaseOf("the proposer made it", made))
	}
	return slices.Concat(all, n.phasesOf("validators", 'v', monitor.Followed, beats), n.phasesOf("read nodes", 'r', monitor.Received, beats))
}

// phasesOf is for the nodes whose names have an initial. One that leapt over a partial block, as by a snapshot, was done with it when it showed a later one.
func (n *notes) phasesOf(role string, initial byte, arrival monitor.Step, beats []beat) []Phase {
	var could, have, show [][]finish
	shown := maps.Clone(n.afterwards)
	for _, b := range beats {
		maps.Copy(shown, b.firsts(monitor.Shown))
		arrived := b.firsts(arrival)
		var limits, arrivals, showings []finish
		for node, at := range shown {
			if node[0] == initial && node != b.proposed.node {
				limits = append(limits, finish{node, n.places.between(b.proposed.node, node)})
				arrivals = append(arrivals, finish{node, cmp.Or(arrived[node], at) - b.proposed.from})
				showings = append(showings, finish{node, at - b.proposed.from})
			}
		}
		if len(showings) > 0 {
			could, have, show = append(could, limits), append(have, arrivals), append(show, showings)
		}
	}
	if len(show) == 0 {
		return nil
	}
	limit := phaseOf(role+", the limit", could)
	limit.Laggards = nil
	return []Phase{limit, phaseOf(role+" have it", have), phaseOf(role+ShowIt, show)}
}

// firsts returns when each node first began a step.
func (b beat) firsts(step monitor.Step) map[string]time.Duration {
	times := map[string]time.Duration{}
	for _, x := range b.notes {
		if earlier, seen := times[x.node]; x.step == step && (!seen || x.from < earlier) {
			times[x.node] = x.from
		}
	}
	return times
}

// A finish is when a node was done with a phase of one beat.
type finish struct {
	node string
	at   time.Duration
}

func phaseOf(name string, beats [][]finish) Phase {
	var half, most, last []time.Duration
	lags := map[string]int{}
	for _, finishes := range beats {
		slices.SortFunc(finishes, func(a, b finish) int { return cmp.Or(cmp.Compare(a.at, b.at), strings.Compare(a.node, b.node)) })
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
	const row = "%-22s%18s%18s%18s  %s\n"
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
