package sim

import (
	"errors"
	"slices"

	"kestrel/internal/state/replica"
	"kestrel/internal/state/store"
)

// A node is what validators and read nodes share: a disk, and while they run, a replica.
type node struct {
	w       *world
	name    string
	disk    *disk
	store   *store.Store
	replica *replica.Writer // nil while the node is down
	// serving says that the node answers clients.
	serving bool
	// current says whether the node would tell a client that it is current. If it is nil, the node never does.
	current func() bool
	// verdictsChecked counts the accepted sub-blocks whose verdicts it has been held to.
	verdictsChecked int

	changed       <-chan struct{}
	shown, locked *partial
}

func newNode(w *world, name string) *node { return &node{w: w, name: name, disk: newDisk(w)} }

// open reports false if the disk failed meanwhile.
func (n *node) open(lazyRoots bool) bool {
	w := n.w
	n.store = store.New(n.disk)
	opened, err := replica.Open(w.genesis, n.store, replica.Options{
		CheckpointEvery: w.checkpointEvery, CheckpointPhase: w.Uint64N(w.checkpointEvery), Retain: w.retain, LazyRoots: lazyRoots,
	})
	n.replica, n.changed, n.locked, n.verdictsChecked = opened, nil, w.record.origin(), 0
	return n.survives(err)
}

func (n *node) close() {
	n.disk.crash()
	n.replica, n.serving = nil, false
}

// survives reports whether there is no error. Only a failure that we planted may cause one.
func (n *node) survives(err error) bool {
	if err != nil && !errors.Is(err, errDiskFailed) {
		n.w.fail("%s stopped: %v", n.name, err)
	}
	return err == nil
}

// nodes returns the validators, and then the read nodes.
func (w *world) nodes() (nodes []*node) {
	for _, v := range w.validators {
		nodes = append(nodes, v.node)
	}
	for _, r := range w.readers {
		nodes = append(nodes, r.node)
	}
	return nodes
}

// servers returns the nodes that answer clients.
func (w *world) servers() []*node {
	return slices.DeleteFunc(w.nodes(), func(n *node) bool { return !n.serving })
}

// anyServer returns nil if there is none.
func (w *world) anyServer() *node {
	if nodes := w.servers(); len(nodes) > 0 {
		return pick(w.dice, nodes...)
	}
	return nil
}
