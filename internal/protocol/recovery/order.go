package recovery

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"kestrel/chain"
	"kestrel/internal/protocol/wire"
)

// An Order is an operator's word that the chain may make a cold start.
//
// It says what operators know and no disk can: that the validators have not been changed since. Disks that
// have all forgotten a later epoch look just like sound ones. So no message may say which epoch would be taken.
type Order struct {
	// First says that the chain has never run. Otherwise it was in Epoch when it stopped.
	First bool
	Epoch chain.Epoch
	// AtLeast, if not 0, is the seq of a partial block that is known to have been locked.
	AtLeast uint64
	// Unchecked says that the operator has given no AtLeast. Hosts that were restored whole hold just what hosts do that lost power, so only that shows a loss.
	Unchecked bool
	// Closed says why the genesis may not be begun now, or is empty. The validator sets it.
	Closed string `json:"-"`
	// Unapproved says why the order rests on one person's word alone, or is nil. The validator sets it too.
	Unapproved error `json:"-"`
	// Settled is how long the validators must have been in touch. The read nodes, which may have locked more, need that time to reach them.
	Settled time.Duration
}

// ReaderTime is long enough for a read node to dial a seed again, and to prove its lock.
const ReaderTime = 5 * time.Second

var (
	// ErrNotNeeded is the answer to an order if enough validators are sure of their disks.
	ErrNotNeeded = errors.New("the validators need no order")
	// ErrRefused is wrapped if the disks contradict an order, so that it is of no use to repeat it.
	ErrRefused = errors.New("the order is refused")
)

// Check returns nil if the order may be obeyed. It accepts no loss that anybody can know of.
func (e Evidence) Check(order Order) error {
	wait := e.coldStart()
	switch {
	case e.Complete() && !order.First && !e.isOfEpoch(order.Epoch):
		return fmt.Errorf("%w: the disks are not of epoch %d. %sIf the chain was in that epoch when it stopped, these disks are old, "+
			"and its present validators must be reached. Do not try other numbers: an earlier epoch would be carried on as a second chain", ErrRefused, order.Epoch, e.describeNumbering())
	case len(e.Witnesses) >= e.Network.Quorum() && e.lacksMemory() <= 0:
		return ErrNotNeeded
	case wait.Because != NoOrder:
		return errors.New(wait.Describe(e.Network))
	case order.First && !wait.NoChain:
		return fmt.Errorf("%w: this chain has begun already, so name its epoch with --epoch", ErrRefused)
	case !order.First && wait.NoChain:
		return fmt.Errorf("%w: no validator knows of any block. Only if this network has never run, use --first", ErrRefused)
	case order.AtLeast > wait.LongestLog:
		return fmt.Errorf("%w: the longest log ends at partial block %d, before %d. %s", ErrRefused, wait.LongestLog, order.AtLeast, lossAdvice)
	case order.First && order.Closed != "":
		return fmt.Errorf("%w: %s", ErrRefused, order.Closed)
	case order.Unchecked:
		return fmt.Errorf("%w: nothing on these hosts can show that they were not restored from backups. Add --at-least with the highest locked.seq "+
			"that a read node, or your monitoring, has seen. If there is neither, and no disk or host has been restored, give --at-least 0", ErrRefused)
	case e.InTouchFor < order.Settled:
		return fmt.Errorf("the validators have only just come in touch, and allow the read nodes %v to reach them", order.Settled)
	case order.Unapproved != nil:
		return fmt.Errorf("%w: %w", ErrRefused, order.Unapproved)
	}
	return nil
}

func (e Evidence) describeNumbering() string {
	if e.Network.Parent == nil {
		return ""
	}
	return fmt.Sprintf("This chain is a successor, which began with epoch 0, so count only the acts for the chain id %v. ", e.Network.ID)
}

// isOfEpoch reports whether the disks are of an epoch, or hold its base. The operators may have seen that locked, and locks are not synced.
func (e Evidence) isOfEpoch(epoch chain.Epoch) bool {
	return epoch == e.Network.Epoch || epoch > e.Network.Epoch && epoch == e.longestLog().Begins
}

// A Roll names an epoch and one process of each of its validators. It is never 0.
type Roll uint64

// NewRoll returns the roll of the processes with these boot numbers.
func NewRoll(network *chain.Network, boot func(chain.Validator) uint64) Roll {
	b := wire.AppendNumbers(nil, uint64(network.Epoch))
	for _, v := range network.Voters() {
		b = wire.AppendNumbers(b, boot(v))
	}
	sum := sha256.Sum256(b)
	return Roll(binary.BigEndian.Uint64(sum[:]) | 1)
}

// Complete reports whether every validator is a witness.
func (e Evidence) Complete() bool { return len(e.absent()) == 0 }
