// Package epochsync is how validators help each other when they cannot link.
//
// Two validators link only if each has a seat and knows the other's key. One that is new, has an old disk, has been
// removed or has lost a key cannot, and yet it may lack or hold what the chain is waiting for. Proofs of epochs and
// certified history need no link, because they certify themselves. So such nodes call each other, and in each call:
//
//  1. Both send a greeting.
//  2. If their restarts or epochs differ, the later one sends its proofs.
//  3. Otherwise, if one is stranded and the other holds more of the chain, that one sends it, in runs.
package epochsync

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kestrel/chain"
	"kestrel/internal/protocol/catchup"
	"kestrel/internal/protocol/chainlog"
	"kestrel/internal/state/replica"
	"kestrel/internal/state/store"
)

const (
	// callPatience bounds the greeting and the proofs, and runPatience each run of history.
	callPatience, runPatience = 3 * time.Second, 30 * time.Second
	// maxMessage bounds the proofs, and each run. It holds the largest partial block with its sub-blocks.
	maxMessage = 32 << 20
	// maxStrangers bounds the proofs that are being read from unknown keys at once.
	maxStrangers = 4
)

// A Chain is the validator's own. Its methods may be called from any goroutine.
type Chain interface {
	// Stranded reports whether the validator has a seat, stands still, and has no peer that could bring it on.
	Stranded() bool
	// TurnedAway says that a caller who claimed to know of later epochs was not heard, for want of room.
	TurnedAway()
	// TakeHistory makes a certified run the validator's locked chain, or says why not.
	TakeHistory(run []chainlog.Fetched, certificate *chain.Certificate) error
}

// A Desk is one node's end of its calls. It implements peer.Desk.
type Desk struct {
	replica *replica.Reader
	store   *store.Store
	chain   Chain
	log     *slog.Logger
	// strangers are the calls of unknown keys whose proofs are being read, the oldest first.
	mu        sync.Mutex
	strangers []net.Conn
	// checking counts those whose proofs have been read, and are being checked.
	checking atomic.Int32
	// callers holds the keys whose calls are bringing or taking something just now.
	// Each may have one, since even a key that has had a seat may be stolen.
	callers sync.Map
}

// New returns the desk of the node with this replica and store.
func New(r *replica.Reader, s *store.Store, own Chain, log *slog.Logger) *Desk {
	return &Desk{replica: r, store: s, chain: own, log: log}
}

type greeting struct {
	Chain chain.Hash
	Epoch chain.Epoch
	// Restarted is the epoch of the sender's last restart of the chain, and Restart the digest of its act.
	Restarted chain.Epoch
	Restart   chain.Hash
	// Holds is the last seq that the sender can give. Wants is the first that it lacks, or 0 unless it is stranded.
	Holds, Wants uint64
}

// teaches reports whether the sender of g is the one to send its proofs. The later restart counts for more than the later epoch.
// If two restarts have one number, the one that dialled sends, and learns the other's when it is called.
func (g *greeting) teaches(other *greeting, dialled bool) bool {
	if g.Restart != other.Restart {
		return g.Restarted > other.Restarted || g.Restarted == other.Restarted && dialled
	}
	return g.Epoch > other.Epoch
}

func (g *greeting) needs(other *greeting) bool { return g.Wants != 0 && g.Wants <= other.Holds }

// Urgent reports whether the validator cannot begin its epoch for want of the base.
// A node that takes no part in the epoch may hold that, and still have its links.
// It is urgent too while the validator has stopped for a restart, and hears nothing on its links.
func (d *Desk) Urgent() bool {
	return d.chain.Stranded() && d.replica.Tips().Locked.Seq < d.replica.Network().Base.Seq || d.replica.Consented() != 0
}

// Exchange conducts one call with the holder of a key, and closes the connection.
func (d *Desk) Exchange(ctx context.Context, conn net.Conn, key chain.PublicKey, dialled bool) error {
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	network, held := d.replica.Network(), catchup.Certified(d.replica, d.store)
	ours, theirs := greeting{Chain: network.ID, Epoch: network.Epoch, Holds: held.Last()}, greeting{}
	if restart := network.LastRestart(); restart != nil {
		ours.Restarted, ours.Restart = restart.Epoch, restart.Proof.Act.Digest()
	}
	if d.chain.Stranded() {
		ours.Wants = d.replica.Tips().Locked.Seq + 1
	}
	if err := errors.Join(conn.SetDeadline(time.Now().Add(callPatience)), binary.Write(conn, binary.BigEndian, &ours)); err != nil {
		return err
	}
	if err := binary.Read(conn, binary.BigEndian, &theirs); err != nil {
		return err
	}
	if theirs.Chain != ours.Chain {
		return errors.New("it is on another chain")
	}
	if !dialled {
		if _, busy := d.callers.LoadOrStore(key, nil); busy {
			return errors.New("its key has another call under way")
		}
		defer d.callers.Delete(key)
	}
	// seatedIn reports whether the key has a seat in one of the latest so many committees.
	seatedIn := func(latest int) bool {
		all := network.Committees()
		return slices.ContainsFunc(all[max(len(all)-latest, 0):], func(c *chain.Committee) bool { _, ok := c.SeatOf(key); return ok })
	}
	switch known := dialled || seatedIn(len(network.Committees())); {
	case theirs.teaches(&ours, !dialled):
		return d.learn(conn, known)
	case ours.Restart != theirs.Restart: // we know no key that was added on another branch, so a stranger is told too
		_, err := conn.Write(network.ProofsAfter(0).Append(nil))
		return err
	case theirs.Epoch < ours.Epoch:
		if known { // the proofs hold the validators' addresses
			_, err := conn.Write(network.ProofsAfter(theirs.Epoch).Append(nil))
			return err
		}
	case theirs.needs(&ours) && seatedIn(1): // the network may be closed, so a retired key reads nothing
		return giveHistory(conn, held, theirs.Wants)
	case ours.needs(&theirs) && (dialled || seatedIn(2)): // older keys are not needed, and enough of them can sign a false past
		return d.takeHistory(conn, theirs.Holds)
	}
	return nil
}

// makeRoom ends a stranger's call if there are too many: the oldest from whichever host has most. To an old
// disk the present validators are strangers too, and idle calls from elsewhere must not keep them out.
func (d *Desk) makeRoom(conn net.Conn) (leave func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.strangers = append(d.strangers, conn); len(d.strangers) > maxStrangers {
		calls := map[string]int{}
		for _, c := range d.strangers {
			calls[hostOf(c)]++
		}
		ended := slices.MaxFunc(d.strangers, func(a, b net.Conn) int { return calls[hostOf(a)] - calls[hostOf(b)] })
		_ = ended.SetDeadline(time.Now())
		d.chain.TurnedAway()
		d.strangers = slices.DeleteFunc(d.strangers, func(c net.Conn) bool { return c == ended })
	}
	return func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.strangers = slices.DeleteFunc(d.strangers, func(c net.Conn) bool { return c == conn })
	}
}

func hostOf(conn net.Conn) string {
	host, _, _ := net.SplitHostPort(conn.RemoteAddr().String())
	return host
}

func (d *Desk) learn(from net.Conn, known bool) error {
	if !known {
		defer d.makeRoom(from)()
	}
	data, err := io.ReadAll(io.LimitReader(from, maxMessage))
	if err != nil {
		return err
	}
	if !known { // Checks cannot be cut short, so calls must not queue for them.
		defer d.checking.Add(-1)
		if d.checking.Add(1) > maxStrangers {
			d.chain.TurnedAway()
			return errors.New("too many strangers' proofs are being checked")
		}
	}
	proofs, err := chain.Decode[chain.EpochProofs](data)
	if err != nil {
		return err
	}
	return d.replica.Learn(*proofs...)
}

// giveHistory sends each run after its length.
func giveHistory(conn net.Conn, held *catchup.Source, from uint64) error {
	for run := range held.Runs(from) {
		data := run.Append(nil)
		if err := conn.SetDeadline(time.Now().Add(runPatience)); err != nil {
			return err
		}
		if _, err := conn.Write(append(chain.AppendCount(nil, len(data)), data...)); err != nil {
			return err
		}
	}
	return nil
}

func (d *Desk) takeHistory(conn net.Conn, last uint64) error {
	var assembler catchup.Assembler
	for {
		history, err := d.readRun(conn)
		if err != nil {
			return err
		}
		run, err := assembler.Add(history)
		if err == nil && run != nil {
			err = d.chain.TakeHistory(run, history.Certificate)
		}
		if err != nil {
			return err
		}
		if run != nil && history.Certificate.Seq >= last {
			d.log.Info("took certified history from a node that has no link to this one", "from", conn.RemoteAddr(), "up_to", history.Certificate.Seq)
			return nil
		}
	}
}

func (d *Desk) readRun(conn net.Conn) (*catchup.History, error) {
	var size uint32
	if err := errors.Join(conn.SetDeadline(time.Now().Add(runPatience)), binary.Read(conn, binary.BigEndian, &size)); err != nil {
		return nil, err
	}
	if size > maxMessage {
		return nil, fmt.Errorf("a run of %d bytes is too long", size)
	}
	data, err := io.ReadAll(io.LimitReader(conn, int64(size)))
	if err != nil {
		return nil, err
	}
	history, err := chain.Decode[catchup.History](data)
	if err == nil {
		err = history.Check(d.replica.Network())
	}
	if err == nil {
		err = history.DecodeReceipts(d.replica)
	}
	return history, err
}
