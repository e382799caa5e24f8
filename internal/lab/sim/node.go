package sim

import (
	"errors"
	"reflect"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/state/replica"
	"kestrel/internal/state/store"
)

// A node is what validators and read nodes share: a disk, and while they run, a replica.
type node struct {
	w       *world
	name    string
	disk    *disk
	store   *store.Store
	replica *replica.Replica // nil while the node is down
	// serving says that the node answers clients.
	serving bool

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
	n.replica, n.changed, n.locked = opened, nil, w.record.origin()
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

// checkChain holds the node's chain against the record, if it has changed.
func (n *node) checkChain() {
	if n.changed != nil {
		select {
		case <-n.changed:
		default:
			return
		}
	}
	n.changed = n.replica.Changed()
	w, tips := n.w, n.replica.Tips()
	shown, locked, final := w.record.find(tips.Shown.Hash), w.record.find(tips.Locked.Hash), w.record.find(tips.Final.Hash)
	switch {
	case !w.record.isLocked(locked):
		w.fail("%s calls %v locked, but no majority has signed one ballot that locks it", n.name, locked)
	case !locked.extends(n.locked) || !shown.extends(locked):
		w.fail("%s has left %v, which it had locked", n.name, n.locked)
	case final != locked.final():
		w.fail("%s calls %v final, with %v locked", n.name, final, locked)
	}
	n.shown, n.locked = shown, locked
}

// checkBalance compares one of the node's answers with the model.
func (n *node) checkBalance(account int, level chain.Level) {
	at := map[chain.Level]*partial{chain.Provisional: n.shown, chain.Locked: n.locked, chain.Final: n.locked.final()}[level]
	if balance, position := n.replica.Balance(n.w.addresses[account], level); balance != at.balances[account] || position.Hash != at.Hash {
		n.w.fail("%s gives account %d a %v balance of %d at %d, not %d at %v", n.name, account, level, balance, position.Seq, at.balances[account], at)
	}
	if row, _, _ := n.replica.Account(n.w.addresses[account], level); row.Nonce != at.nonces[account] {
		n.w.fail("%s gives account %d a %v nonce of %d, not %d at %v", n.name, account, level, row.Nonce, at.nonces[account], at)
	}
}

// checkVerdict asks what became of a send, compares that with the model, and
// reports whether the node has said its last word.
func (n *node) checkVerdict(s *send) (decided bool) {
	w := n.w
	answer, err := n.replica.Payment(s.ID, s.subBlock.lastSlot, false)
	if errors.Is(err, replica.ErrPruned) && n.replica.Tips().Oldest > 1 {
		return true
	}
	if !n.survives(err) {
		return false
	}
	state, receipt := n.trueVerdict(s)
	if answer.State != state || receipt != nil && !reflect.DeepEqual(answer.Receipt, receipt) {
		w.fail("%s calls purchase %q %s %+v, not %s %+v", n.name, s.Reference, answer.State, answer.Receipt, state, receipt)
	}
	if state == api.StateDropped || state == api.StateExpired {
		w.wallets.dropped(s)
	}
	return state == api.StateFinal || state == api.StateDropped || state == api.StateExpired
}

func (n *node) trueVerdict(s *send) (api.State, *api.Receipt) {
	receipt, final := n.w.record.settlement(s.ID, n.shown), n.locked.final()
	switch {
	case receipt != nil && receipt.Seq <= final.Seq:
		return api.StateFinal, receipt
	case receipt != nil && receipt.Seq <= n.locked.Seq:
		return api.StateLocked, receipt
	case receipt != nil:
		return api.StateProvisional, receipt
	case !(final.Slot + 1).Start().Before(s.Expiry.Time()):
		return api.StateExpired, nil
	case final.Slot >= s.subBlock.lastSlot:
		return api.StateDropped, nil
	}
	return api.StatePending, nil
}

// servers returns the nodes that answer clients.
func (w *world) servers() (nodes []*node) {
	for _, v := range w.validators {
		if v.serving {
			nodes = append(nodes, v.node)
		}
	}
	for _, r := range w.readers {
		if r.serving {
			nodes = append(nodes, r.node)
		}
	}
	return nodes
}

// anyServer returns nil if there is none.
func (w *world) anyServer() *node {
	if nodes := w.servers(); len(nodes) > 0 {
		return pick(w.dice, nodes...)
	}
	return nil
}
