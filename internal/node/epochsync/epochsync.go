// Package epochsync is how validators help each other when they cannot link.
//
// Two validators link only if each has a seat and knows the other's key. One that is new, has an old disk, has been
// removed or has lost a key cannot, and yet it may lack or hold what the chain is waiting for. Proofs of epochs and
// certified history need no link, because they certify themselves. So such nodes call each other, and in each call:
//
//  1. Both send a greeting.
//  2. Both send their warnings: evidence of a fork, a lock that may show one, and the chain's end.
//  3. If their restarts differ, or their bases of one epoch, both send their proofs. If only their epochs do, the later one does.
//  4. Otherwise both send their votes for handovers. Then, if one is stranded and the other holds more of the chain, that one sends it, in runs.
//  5. Otherwise, if the caller has lost its seat, the other may ask it for older blocks that it lacks.
package epochsync

import (
	"cmp"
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

// OldHistory is a validator's backfill. Borrow asks for what it lacks, and Lend answers that.
type OldHistory interface {
	Borrow(ctx context.Context, conn net.Conn)
	Lend(conn net.Conn)
}

// A Desk is one node's end of its calls. It implements peer.Desk.
type Desk struct {
	// OldHistory may be nil. It must be set before the first call.
	OldHistory OldHistory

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
	// seekingCalls counts the calls during which the node has lacked a lock that it once had.
	seekingCalls atomic.Uint32
	// lacking has the handovers that each known key showed to be incomplete in its last call. It is guarded by mu.
	lacking map[chain.PublicKey][]chain.Epoch
	// parted counts the calls with each known key whose latest epoch was none of ours. It is guarded by mu too.
	parted map[chain.PublicKey]int
}

// New returns the desk of the node with this replica and store.
func New(r *replica.Reader, s *store.Store, own Chain, log *slog.Logger) *Desk {
	return &Desk{replica: r, store: s, chain: own, log: log, lacking: map[chain.PublicKey][]chain.Epoch{}, parted: map[chain.PublicKey]int{}}
}

type greeting struct {
	Chain chain.Hash
	Epoch chain.Epoch
	// Base is the hash of that epoch's base. Each side of a fork may have begun an epoch with the same number.
	Base chain.Hash
	// Restarted is the epoch of the sender's last restart of the chain, and Restart the digest of its act.
	Restarted chain.Epoch
	Restart   chain.Hash
	Pending   [pendingSize]byte
	// Protocol is the latest version that the sender implements.
	Protocol chain.Protocol
	// Holds is the last seq that the sender can give. Wants is the first that it lacks, or 0 unless it is stranded.
	Holds, Wants uint64
	_            bool // unused
}

// within reports whether the sender's latest epoch is one of the network's.
func (g *greeting) within(network *chain.Network) bool {
	same := network.CommitteeOf(g.Epoch)
	return same != nil && same.Base.Hash == g.Base
}

func (g *greeting) needs(other *greeting) bool { return g.Wants != 0 && g.Wants <= other.Holds }

// Urgent reports whether the validator cannot begin its epoch for want of the base.
// A node that takes no part in the epoch may hold that, and still have its links.
// It is urgent too while a restart, an end or a fork has stopped the validator, which may then hear or say nothing on its links.
func (d *Desk) Urgent() bool {
	return d.chain.Stranded() && d.replica.Tips().Locked.Seq < d.replica.Network().Base.Seq || d.replica.Epochs.Consented() != 0 || d.replica.Ending().End() != nil ||
		d.replica.Forks().Stopping() != nil
}

// Exchange conducts one call with the holder of a key, and closes the connection.
func (d *Desk) Exchange(ctx context.Context, conn net.Conn, key chain.PublicKey, dialled bool) error {
	return d.exchange(ctx, conn, key, dialled, dialled)
}

// Notify conducts a call to an address that the committee has left behind. Whoever answers there has no say on history.
// It succeeds only if that node knew of our latest epoch already.
func (d *Desk) Notify(ctx context.Context, conn net.Conn, key chain.PublicKey) error {
	return d.exchange(ctx, conn, key, true, false)
}

var errOtherEpoch = errors.New("its latest epoch was not that of this node")

// exchange conducts a call. atSeat says that we have dialled the address of one of the latest committee's seats.
func (d *Desk) exchange(ctx context.Context, conn net.Conn, key chain.PublicKey, dialled, atSeat bool) (err error) {
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	network, held := d.replica.Network(), catchup.Certified(d.replica, d.store)
	ours, theirs := greeting{Chain: network.ID, Epoch: network.Epoch, Base: network.Base.Hash, Protocol: chain.LatestProtocol, Holds: held.Last()}, greeting{}
	if restart := network.LastRestart(); restart != nil {
		ours.Restarted, ours.Restart = restart.Epoch, restart.BegunBy()
	}
	// The answer has a path from Holds. The other calls still compare the disk's own chain.
	if seq := d.replica.Seals().Handovers.Seeking(); seq != 0 && d.seekingCalls.Add(1)%2 == 1 {
		ours.Holds = seq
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
		d.meetOtherChain(conn, &theirs, dialled)
		return errors.New("it is on another chain")
	}
	if dialled && !atSeat && (theirs.Epoch != ours.Epoch || theirs.Base != ours.Base || theirs.Restart != ours.Restart) {
		defer func() { err = cmp.Or(err, errOtherEpoch) }()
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
	known := dialled || seatedIn(len(network.Committees()))
	var warned warnings
	heed := func() error {
		// The other side of a fork may have only keys that we do not know.
		if !known && (theirs.within(network) || network.Epoch == 0) {
			if theirs.Restart != ours.Restart {
				return d.hear(conn, known, warned.decode) // for the beginning of its restart
			}
			return skipMessage(conn)
		}
		return d.hear(conn, known, func(data []byte) error { return d.heed(data, known, &warned) })
	}
	if err := inTurn(dialled, func() error { return d.warn(conn, key, &theirs, known) }, heed); err != nil {
		return err
	}
	tell := func() error {
		if !known { // the proofs hold the validators' addresses
			return nil
		}
		return writeMessage(conn, proofsLackedBy(&theirs, network).Pack(nil))
	}
	listen := func() error { return d.learn(conn, known, warned.beginning) }
	switch {
	case ours.Restart != theirs.Restart:
		return inTurn(dialled, func() error { return writeMessage(conn, proofsOfRestart(network).Pack(nil)) }, listen)
	case theirs.Epoch > ours.Epoch:
		return listen()
	case theirs.Epoch < ours.Epoch:
		return tell()
	case theirs.Base != ours.Base:
		return inTurn(dialled, tell, listen)
	case len(network.NeedingHandovers()) > 0:
		if err := d.swapHandovers(conn, key, dialled, known); err != nil {
			return err
		}
	}
	switch {
	case theirs.needs(&ours) && seatedIn(1): // the network may be closed, so a retired key reads nothing
		return giveHistory(conn, held, theirs.Wants)
	case ours.needs(&theirs) && (atSeat || seatedIn(2)): // older keys are not needed, and enough of them can sign a false past
		return d.takeHistory(conn, theirs.Holds)
	case d.OldHistory == nil:
	case dialled && seatedIn(1):
		d.OldHistory.Lend(conn)
	case !dialled && known && !seatedIn(1):
		d.OldHistory.Borrow(ctx, conn)
	}
	return nil
}

// meetOtherChain lets a validator that has missed its chain's end hear of it, when it calls an address that now runs a successor.
func (d *Desk) meetOtherChain(conn net.Conn, theirs *greeting, dialled bool) {
	if dialled {
		_ = d.hear(conn, true, d.replica.Ending().TakeEncoded) // The call fails anyway.
	} else if notice := d.replica.Ending().NoticeFor(theirs.Chain); notice != nil {
		_ = writeMessage(conn, notice)
	}
}

// inTurn has the one that dialled speak first. The other speaks even if it refuses what it has heard, since its answer may be the reason.
func inTurn(dialled bool, speak, listen func() error) error {
	if dialled {
		return errors.Join(speak(), listen())
	}
	return errors.Join(listen(), speak())
}

// proofsLackedBy returns all the proofs if the other's latest epoch is none of ours, so that it finds where the branches part.
func proofsLackedBy(theirs *greeting, network *chain.Network) chain.EpochProofs {
	if !theirs.within(network) {
		return network.ProofsAfter(0)
	}
	return network.ProofsAfter(theirs.Epoch)
}

// proofsOfRestart returns what to tell a node whose last restart differs from ours. Its key may be one that we do not know.
func proofsOfRestart(network *chain.Network) chain.EpochProofs {
	if network.LastRestart() == nil {
		return nil
	}
	return network.ProofsAfter(0)
}

// writeMessage sends data after its length.
func writeMessage(conn net.Conn, data []byte) error {
	_, err := conn.Write(append(chain.AppendCount(nil, len(data)), data...))
	return err
}

// nextMessage returns a reader of what one writeMessage has sent.
func nextMessage(conn net.Conn) (io.Reader, error) {
	var size uint32
	if err := binary.Read(conn, binary.BigEndian, &size); err != nil {
		return nil, err
	}
	if size > maxMessage {
		return nil, fmt.Errorf("a message of %d bytes is too long", size)
	}
	return io.LimitReader(conn, int64(size)), nil
}

func skipMessage(conn net.Conn) error {
	body, err := nextMessage(conn)
	if err == nil {
		_, err = io.Copy(io.Discard, body)
	}
	return err
}

func readMessage(conn net.Conn) ([]byte, error) {
	body, err := nextMessage(conn)
	if err != nil {
		return nil, err
	}
	return io.ReadAll(body)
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

func (d *Desk) learn(from net.Conn, known bool, beginning *chain.Certificate) error {
	return d.hear(from, known, func(data []byte) error {
		packed, err := chain.Decode[chain.PackedProofs](data)
		if err == nil {
			err = checkBegun(d.replica.Network(), packed.Proofs, beginning)
		}
		if err != nil {
			return err
		}
		return d.replica.Epochs.Learn(packed.Proofs...)
	})
}

// hear reads a message and has it checked, within the limits on strangers.
func (d *Desk) hear(from net.Conn, known bool, check func(data []byte) error) error {
	if !known {
		defer d.makeRoom(from)()
	}
	data, err := readMessage(from)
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
	return check(data)
}

func giveHistory(conn net.Conn, held *catchup.Source, from uint64) error {
	for run := range held.Runs(from) {
		if err := conn.SetDeadline(time.Now().Add(runPatience)); err != nil {
			return err
		}
		if err := writeMessage(conn, run.Append(nil)); err != nil {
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
	if err := conn.SetDeadline(time.Now().Add(runPatience)); err != nil {
		return nil, err
	}
	data, err := readMessage(conn)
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
