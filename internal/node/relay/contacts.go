package relay

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/prometheus/client_golang/prometheus"

	"kestrel/internal/protocol/tree"
)

// contacts remembers whom a Follower is linked to, and why not to its seeds. It tells
// an operator whether a stale read node has lost its network, or the chain has halted.
type contacts struct {
	mutex  sync.Mutex
	linked map[tree.Link]string
	// failures has an entry for each seed, which is empty unless the last link or dial to it failed.
	failures map[string]string
}

func newContacts(seeds []string) *contacts {
	c := &contacts{linked: map[tree.Link]string{}, failures: map[string]string{}}
	for _, url := range seeds {
		c.failures[url] = ""
	}
	return c
}

func (c *contacts) opened(u *uplink) {
	c.ended(u, "")
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.linked[u.id] = u.url
}

func (c *contacts) ended(u *uplink, failure string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.linked, u.id)
	if _, seed := c.failures[u.url]; seed {
		c.failures[u.url] = failure
	}
}

// dropped is for a link that we gave up. Unless that had opened, the dial got no answer.
func (c *contacts) dropped(u *uplink, reason string) {
	c.mutex.Lock()
	_, opened := c.linked[u.id]
	c.mutex.Unlock()
	if opened {
		reason = ""
	}
	c.ended(u, reason)
}

// list returns the URLs that are linked, and the seeds that have failed with the reasons.
func (c *contacts) list() (linked, failed []string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, url := range slices.Sorted(maps.Keys(c.failures)) {
		if failure := c.failures[url]; failure != "" {
			failed = append(failed, fmt.Sprintf("%s (%s)", url, failure))
		}
	}
	return slices.Sorted(maps.Values(c.linked)), failed
}

// Explain is as in daemon.Role.
func (f *Follower) Explain() []any {
	linked, failed := f.contacts.list()
	facts := []any{"upstream", cmp.Or(f.server.outlook.Load().Upstream, "none"), "linked_to", cmp.Or(strings.Join(linked, " "), "nobody")}
	if f.server.outlook.Load().Slow {
		facts = append(facts, "cause", "this node itself is slow")
	}
	if len(failed) > 0 {
		facts = append(facts, "failed_seeds", strings.Join(failed, "; "))
	}
	return facts
}

var (
	upstreamMetric    = prometheus.NewDesc("kestrel_relay_upstream", "1, with the URL of the node that this one follows. It is absent while there is none.", []string{"url"}, nil)
	linksMetric       = prometheus.NewDesc("kestrel_relay_links", "Nodes that this one is linked to and could follow, its upstream included.", nil, nil)
	parentsMetric     = prometheus.NewDesc("kestrel_relay_parents", "Nodes that stream to this one. With two, neither can delay it.", nil, nil)
	ownDelayMetric    = prometheus.NewDesc("kestrel_relay_own_delay_seconds", "The recent mean time from a partial block's arrival until this node shows it, counting each as at most 0.2.", nil, nil)
	slowMetric        = prometheus.NewDesc("kestrel_relay_slow", "1 while this node's own host or backlog delays it.", nil, nil)
	failedSeedsMetric = prometheus.NewDesc("kestrel_relay_failed_seeds", "Seeds whose last link or dial failed.", nil, nil)
)

// contactMetrics is a prometheus.Collector.
type contactMetrics struct{ *Follower }

func (contactMetrics) Describe(out chan<- *prometheus.Desc) {
	out <- upstreamMetric
	out <- linksMetric
	out <- parentsMetric
	out <- ownDelayMetric
	out <- slowMetric
	out <- failedSeedsMetric
}

func (m contactMetrics) Collect(out chan<- prometheus.Metric) {
	linked, failed := m.contacts.list()
	out <- prometheus.MustNewConstMetric(linksMetric, prometheus.GaugeValue, float64(len(linked)))
	out <- prometheus.MustNewConstMetric(failedSeedsMetric, prometheus.GaugeValue, float64(len(failed)))
	view, number := m.server.outlook.Load(), map[bool]float64{true: 1}
	out <- prometheus.MustNewConstMetric(parentsMetric, prometheus.GaugeValue, number[view.Upstream != ""]+number[view.Second != ""])
	out <- prometheus.MustNewConstMetric(ownDelayMetric, prometheus.GaugeValue, view.Work.Seconds())
	out <- prometheus.MustNewConstMetric(slowMetric, prometheus.GaugeValue, number[view.Slow])
	if url := view.Upstream; url != "" {
		// Gossip chose the URL, and a label must be UTF-8.
		out <- prometheus.MustNewConstMetric(upstreamMetric, prometheus.GaugeValue, 1, strings.ToValidUTF8(url, "?"))
	}
}
