package devnet

import (
	"errors"
	"time"
)

// A Startup is one start of a node's process. Answered is when its API first did, and Ready as in [Node.AwaitReady]. Either is zero if nobody saw it.
type Startup struct {
	Node     string    `json:"node"`
	Began    time.Time `json:"began"`
	Answered time.Time `json:"answered,omitzero"`
	Ready    time.Time `json:"ready,omitzero"`
}

// unready is a node's own word that it is not ready.
type unready string

func (u unready) Error() string { return string(u) }

func (n *Node) noteProbe(failure error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if _, answered := errors.AsType[unready](failure); len(n.startups) == 0 || failure != nil && !answered {
		return
	}
	latest, now := &n.startups[len(n.startups)-1], time.Now()
	if latest.Answered.IsZero() {
		latest.Answered = now
	}
	if latest.Ready.IsZero() && failure == nil {
		latest.Ready = now
	}
}

// StartupsSince returns those of the nodes' startups that began after a time.
func StartupsSince(since time.Time, nodes []*Node) (startups []Startup) {
	for _, node := range nodes {
		node.mu.Lock()
		for _, startup := range node.startups {
			if startup.Began.After(since) {
				startups = append(startups, startup)
			}
		}
		node.mu.Unlock()
	}
	return startups
}
