package waittrace

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"
)

const (
	// late is the wait for 'paid' that a purchase should not exceed.
	late = 300 * time.Millisecond
	// listedDelays is how many causes a report keeps.
	listedDelays = 12
)

// A Delay is the step and node where some of the late purchases lost most of their time.
type Delay struct {
	Step string `json:"step"`
	Node string `json:"node"`
	// Purchases counts the samples, and Mean is their wait in that step.
	Purchases int     `json:"purchases"`
	Mean      float64 `json:"mean_ms"`
}

// delays blames each late purchase on the step that exceeded its mean by most. The commonest causes come first.
func delays(routes []route, steps []Step) (count int, causes []Delay) {
	for _, r := range routes {
		if r.total() <= late {
			continue
		}
		count++
		excess := func(step int) float64 { return r.path[step].Seconds()*1e3 - steps[step].Mean }
		worst := 0
		for step := range r.path {
			if excess(step) > excess(worst) {
				worst = step
			}
		}
		i := slices.IndexFunc(causes, func(d Delay) bool { return d.Step == stepNames[worst] && d.Node == r.nodes[worst] })
		if i < 0 {
			i, causes = len(causes), append(causes, Delay{Step: stepNames[worst], Node: r.nodes[worst]})
		}
		causes[i].Purchases++
		causes[i].Mean += r.path[worst].Seconds() * 1e3
	}
	for i := range causes {
		causes[i].Mean = math.Round(causes[i].Mean / float64(causes[i].Purchases))
	}
	slices.SortStableFunc(causes, func(a, b Delay) int { return cmp.Compare(b.Purchases, a.Purchases) })
	return count, causes[:min(len(causes), listedDelays)]
}

func (r *Report) writeDelays(text *strings.Builder) {
	if r.Late > 0 {
		fmt.Fprintf(text, "\nwhere the %d of them that took over %v lost most\n%-30s%8s%11s%6s\n", r.Late, late, "", "node", "purchases", "ms")
	}
	for _, d := range r.Delays {
		fmt.Fprintf(text, "%-30s%8s%11d%6.0f\n", d.Step, d.Node, d.Purchases, d.Mean)
	}
}
