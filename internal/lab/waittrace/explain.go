package waittrace

import (
	"cmp"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"kestrel/chain"
	"kestrel/internal/lab/geo"
	"kestrel/internal/lab/netem"
	"kestrel/internal/node/monitor"
)

// A Sample is what the load saw of one purchase. Its times count from the load's start.
type Sample struct {
	Scheduled time.Duration `json:"scheduled"`
	// Sent and Accepted are of the send that took effect, which is in the sub-block with this Lane and Mark.
	Sent     time.Duration   `json:"sent"`
	Accepted time.Duration   `json:"accepted"`
	Lane     chain.Validator `json:"lane"`
	Mark     uint64          `json:"mark"`
	// Node showed it to its shop, in the partial block Seq, which arrived at Paid.
	Node string        `json:"node"`
	Seq  uint64        `json:"seq"`
	Paid time.Duration `json:"paid"`
	// If the shop has ever changed its subscription, it last did so at Turned, and had been at Left.
	Left   string        `json:"left,omitempty"`
	Turned time.Duration `json:"turned,omitzero"`
	// Spread is from the event's first byte at the shop's host to its last.
	Spread time.Duration `json:"spread"`
	// SentLate and ReadLate are the load's own parts of the wait: its beginning and its end.
	SentLate time.Duration `json:"sent_late"`
	ReadLate time.Duration `json:"read_late"`
	// Site is where its wallet and shop were. Host names their host, in a run on several.
	Site int    `json:"site"`
	Host string `json:"host,omitempty"`
}

// stepNames are in a payment's order.
var stepNames = [...]string{
	"the load sends it late", "until it is sent", "until it is accepted", "its cut, and to the proposer", "the proposer's check", "waiting for the beat",
	"the proposer executes", "to the shop's validator", "that one executes", "to the read node", "that one decodes", "it executes",
	"it queues the event", "the shop turns to it", "to the shop's host", "the rest of the event", "the load reads it",
}

// A path is one purchase's wait in each step.
type path [len(stepNames)]time.Duration

func (p *path) total() (sum time.Duration) {
	for _, wait := range p {
		sum += wait
	}
	return sum
}

// A route is a path with the node that answers for each step: the load, the lane's owner, the proposer, the shop's validator or its read node.
type route struct {
	path
	nodes [len(stepNames)]string
	// distance is how long the direct way takes, from the wallet through the lane and the proposer to the shop.
	distance time.Duration
}

// A Report says where the sampled purchases waited.
type Report struct {
	// Traced are the samples in the figures. Untraced have no note from their proposer, or no acceptance.
	Traced   int    `json:"traced"`
	Untraced int    `json:"untraced"`
	Steps    []Step `json:"steps"`
	// Limit is the least wait that the distances and the beat allow, with no work at all.
	Limit Spread `json:"limit_ms"`
	// Late counts the traced samples that took over 300 ms, and Delays has their commonest causes.
	Late   int     `json:"late"`
	Delays []Delay `json:"delays,omitempty"`
	// Phases follow the samples' partial blocks to all the nodes, and not only to their shops'.
	Phases []Phase `json:"phases,omitempty"`
}

// A Step has the mean wait of all the traced purchases, and that of the 1% which were slowest from end to end.
// Alone is the step's own median and 99th percentile, which do not add up.
type Step struct {
	Name    string  `json:"name"`
	Mean    float64 `json:"mean_ms"`
	Slowest float64 `json:"slowest_1_percent_ms"`
	Alone   Spread  `json:"alone_ms"`
}

// Explain reads the nodes' files in some folders, and follows each sample through them. Without samples there is no report.
// The map may be nil.
func Explain(start time.Time, sites *geo.Map, samples []Sample, folders ...string) (*Report, error) {
	if len(samples) == 0 {
		return nil, nil
	}
	n := newNotes(start, sites, samples)
	for _, folder := range folders {
		files, err := os.ReadDir(folder)
		if err != nil {
			return nil, err
		}
		for _, file := range files {
			if node, ours := strings.CutSuffix(file.Name(), Suffix); ours {
				if err := readFile(filepath.Join(folder, file.Name()), func(e entry) { n.add(node, e) }); err != nil {
					return nil, err
				}
			}
		}
	}
	var paths []route
	for i := range samples {
		if p, traced := n.follow(&samples[i]); traced {
			paths = append(paths, p)
		}
	}
	report := &Report{Traced: len(paths), Untraced: len(samples) - len(paths), Limit: limitOf(paths)}
	slices.SortFunc(paths, func(a, b route) int { return cmp.Compare(b.total(), a.total()) })
	for step := 0; len(paths) > 0 && step < len(stepNames); step++ {
		waits := make([]time.Duration, len(paths))
		for i := range paths {
			waits[i] = paths[i].path[step]
		}
		report.Steps = append(report.Steps, Step{stepNames[step], mean(paths, step), mean(paths[:(len(paths)+99)/100], step), spreadOf(waits)})
	}
	report.Late, report.Delays = delays(paths, report.Steps)
	report.Phases = n.phases()
	return report, nil
}

func mean(paths []route, step int) float64 {
	var sum time.Duration
	for i := range paths {
		sum += paths[i].path[step]
	}
	return math.Round(sum.Seconds()*1e4/float64(len(paths))) / 10
}

func (r *Report) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "where %d sampled purchases waited for 'paid', in ms; %d more could not be traced\n%-30s%8s%12s%20s\n",
		r.Traced, r.Untraced, "", "mean", "slowest 1%", "its median; p99")
	var all Step
	for _, s := range r.Steps {
		all.Mean, all.Slowest = all.Mean+s.Mean, all.Slowest+s.Slowest
		fmt.Fprintf(&text, "%-30s%8.1f%12.1f%20s\n", s.Name, s.Mean, s.Slowest, s.Alone)
	}
	fmt.Fprintf(&text, "%-30s%8.1f%12.1f\n", "all", all.Mean, all.Slowest)
	fmt.Fprintf(&text, "%-50s%20s\n", "the limit, from distances and the beat alone", r.Limit)
	r.writeDelays(&text)
	r.writePhases(&text)
	return text.String()
}

// clockSlack is how far the hosts' clocks may differ before a note is missed.
const clockSlack = 50 * time.Millisecond

// notes holds the nodes' entries about the samples.
type notes struct {
	start time.Time
	// bySubject has a key for each sub-block and partial block of a sample.
	bySubject map[subject][]note
	// afterwards is when each node first showed a partial block beyond lastSeq, which is the last of any sample.
	afterwards map[string]time.Duration
	lastSeq    uint64
	places     places
}

// A subject is a sub-block, or a partial block, which has no lane.
type subject struct {
	isSubBlock bool
	lane       chain.Validator
	number     uint64
}

type note struct {
	node        string
	step        monitor.Step
	lane        chain.Validator
	from, until time.Duration
}

func newNotes(start time.Time, sites *geo.Map, samples []Sample) *notes {
	n := &notes{start: start, bySubject: map[subject][]note{}, afterwards: map[string]time.Duration{}, places: places{cmp.Or(sites, geo.OneSite())}}
	for _, s := range samples {
		n.lastSeq = max(n.lastSeq, s.Seq)
		n.bySubject[subject{true, s.Lane, s.Mark}], n.bySubject[subject{number: s.Seq}] = nil, nil
	}
	return n
}

func (n *notes) add(node string, e entry) {
	about := subject{number: e.number}
	if e.step == monitor.Checked {
		about.isSubBlock, about.lane = true, e.lane
	}
	if _, seen := n.afterwards[node]; !seen && e.step == monitor.Shown && e.number > n.lastSeq {
		n.afterwards[node] = e.from.Sub(n.start)
	}
	if others, wanted := n.bySubject[about]; wanted {
		n.bySubject[about] = append(others, note{node, e.step, e.lane, e.from.Sub(n.start), e.until.Sub(n.start)})
	}
}

// find returns the last note of a step that began in the sample's life, at one node or, without a name, at any.
// There can be several, since a seq is used again after a revocation, and a mark's number after a restart.
func (n *notes) find(s *Sample, about subject, step monitor.Step, node string) (last note, found bool) {
	for _, x := range n.bySubject[about] {
		if x.step == step && (node == "" || x.node == node) && x.until >= s.Sent-clockSlack && x.from <= s.Paid+clockSlack && (!found || x.from > last.from) {
			last, found = x, true
		}
	}
	return last, found
}

// follow divides a sample's wait among the steps. One that it skipped, or that has no note, leaves its time to the next.
func (n *notes) follow(s *Sample) (p route, traced bool) {
	partial := subject{number: s.Seq}
	proposed, traced := n.find(s, partial, monitor.Proposed, "")
	if !traced || s.Mark == 0 {
		return p, false
	}
	checked, _ := n.find(s, subject{true, s.Lane, s.Mark}, monitor.Checked, proposed.node)
	validator, shown := s.Node, note{}
	received, relayed := n.find(s, partial, monitor.Received, s.Node)
	if relayed {
		validator = netem.Validator(int(received.lane))
		shown, _ = n.find(s, partial, monitor.Shown, s.Node)
	}
	passedOn, _ := n.find(s, partial, monitor.Shown, validator)
	followed, follows := n.find(s, partial, monitor.Followed, validator)
	if !follows { // The proposer shows its partial block once it has another's vote for it.
		followed.from = passedOn.until
	}
	published, _ := n.find(s, partial, monitor.Published, s.Node)
	left := s.Scheduled + s.SentLate
	queued := max(published.until, shown.until, passedOn.until)
	turned, firstByte := s.Turned, max(s.Paid-s.ReadLate-s.Spread, min(queued, s.Paid-s.ReadLate))
	if turned <= queued {
		turned = 0
	}
	ends := path{
		left, max(s.Sent, left), s.Accepted, checked.from, checked.until, proposed.from, proposed.until, followed.from, passedOn.until,
		received.from, received.until, shown.until, published.until, turned, firstByte, s.Paid - s.ReadLate, s.Paid,
	}
	// Steps overlap: the acceptance may still be on its way, or the proposer still be storing. Each ends no later than those after it.
	for i, next := len(ends)-1, s.Paid; i >= 0; i-- {
		if ends[i] != 0 {
			next = min(ends[i], next)
			ends[i] = next
		}
	}
	for i, at := 0, s.Scheduled; i < len(ends); i++ {
		p.path[i] = max(ends[i]-at, 0)
		at += p.path[i]
	}
	load, owner, proposer := cmp.Or(s.Host, "load"), netem.Validator(int(s.Lane)), proposed.node
	p.nodes = [...]string{load, owner, owner, owner, proposer, proposer, proposer, validator, validator, s.Node, s.Node, s.Node, s.Node, s.Left, s.Node, s.Node, load}
	p.distance = n.places.toSite(owner, s.Site) + n.places.between(owner, proposer) + n.places.toSite(proposer, s.Site)
	return p, true
}
