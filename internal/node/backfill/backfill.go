// Package backfill brings back the history that a validator skipped when it loaded a
// snapshot, and the sub-blocks of the partial blocks that it took in brief. Without it,
// replacing disks one after another would lose final blocks.
//
// It walks down from the validator's own certified chain by parent hashes, so it trusts
// no peer. It owns two slow goroutines, one that asks and one that answers, which
// stand still whenever the validator is busy. The writer only has to accept each block.
package backfill

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"kestrel/chain"
	"kestrel/internal/state/replica"
	"kestrel/internal/state/store"
	"kestrel/internal/wait"
)

const (
	// lookInterval is how often the history is looked at for a gap.
	lookInterval = time.Second
	// answerPatience is long, because a busy peer answers late.
	answerPatience = 5 * time.Second
	// retryPause follows a peer that did not help.
	retryPause = 200 * time.Millisecond
)

// A Host is the validator around a Backfill. Its methods may be called from any goroutine.
type Host interface {
	// SendBulk may lose the message, and does not block.
	SendBulk(to chain.Validator, message []byte)
	// Live reports whether another validator is in touch.
	Live(peer chain.Validator) bool
	// Idle reports whether the validator is current and has time to spare.
	Idle() bool
	// Mend has the replica's writer apply the mend, and returns what it says, or false if it has stopped.
	Mend(*replica.Mend) bool
}

// Config is what a Backfill is made from.
type Config struct {
	Store   *store.Store
	Replica *replica.Reader
	Host    Host
	Log     *slog.Logger
}

// A Backfill fetches its own validator's missing history, and serves that of others.
type Backfill struct {
	Config
	// asked is the peer whose answer is awaited.
	asked   atomic.Uint32
	answers chan []byte
	// wants holds the seq that each peer last asked for, or 0, and wanted wakes the server.
	wants  []atomic.Uint64
	wanted chan struct{}
}

// New returns a Backfill that has yet to Run.
func New(config Config) *Backfill {
	b := &Backfill{
		Config: config, answers: make(chan []byte, 1),
		wants: make([]atomic.Uint64, chain.MaxValidators), wanted: make(chan struct{}, 1),
	}
	b.asked.Store(rand.Uint32N(uint32(config.Replica.Network().Size())))
	return b
}

// Receive takes a peer's message for which Owns is true. It never blocks.
// It returns an error about one that no honest validator sends.
func (b *Backfill) Receive(from chain.Validator, message []byte) error {
	if message[0] == kindAnswer {
		if b.asked.Load() == uint32(from) {
			offer(b.answers, message)
		}
		return nil
	}
	seq, err := decodeWant(message)
	if err == nil {
		b.wants[from].Store(seq)
		offer(b.wanted, struct{}{})
	}
	return err
}

// Run works until the context ends. A failure of the store stops the node by way of Store.Err.
func (b *Backfill) Run(ctx context.Context) {
	var both sync.WaitGroup
	both.Go(func() { b.serve(ctx) })
	both.Go(func() { b.fetch(ctx) })
	both.Wait()
}

func (b *Backfill) fetch(ctx context.Context) {
	for wait.For(ctx, lookInterval) {
		pace := newPacer(ctx, b.Host)
		b.fetchBodies(ctx, pace)
		if gap, _ := b.Replica.Gap(pace.rest); gap != nil {
			b.Log.Info("fetching missing history", "blocks", b.Replica.Missing())
			if err := b.fill(ctx, gap, pace); err == nil {
				b.Log.Info("fetched missing history", "blocks_left", b.Replica.Missing())
			} else if errors.Is(err, replica.ErrFork) {
				b.Log.Error("the missing history does not lead to the older history, so it stays missing", "error", err)
				return
			}
		}
	}
}

var errOvertaken = errors.New("the history has changed")

func (b *Backfill) fill(ctx context.Context, gap *replica.Gap, pace *pacer) error {
	for ctx.Err() == nil {
		seq, hash, ok := gap.Want()
		if !ok {
			return nil
		}
		pace.rest(0)
		peer, answer := b.ask(ctx, seq)
		pace.start()
		pieces, err := decodeAnswer(b.Replica.Network(), answer, seq, hash)
		if other, ok := errors.AsType[otherChain](err); ok {
			err = cmp.Or(other.checkAgainst(b.Replica.Forks()), err)
		}
		if err != nil {
			b.Log.Warn("a validator sent history that is not ours", "peer", peer, "error", err)
		}
		if len(pieces) == 0 {
			wait.For(ctx, retryPause)
			pace.start()
		} else if err := b.add(gap, pieces); err != nil {
			return err
		}
	}
	return ctx.Err()
}

func (b *Backfill) add(gap *replica.Gap, pieces []*replica.Piece) error {
	for _, piece := range pieces {
		if _, _, ok := gap.Want(); !ok {
			break
		}
		mend, err := gap.Add(piece)
		if err != nil {
			return err
		}
		if mend != nil && !b.Host.Mend(mend) {
			return errOvertaken
		}
	}
	return nil
}

// ask returns the next live peer's answer, or an empty one. Taking peers in turn spreads
// the work, and leaves one that holds back certificates only short stretches to do it in.
func (b *Backfill) ask(ctx context.Context, seq uint64) (chain.Validator, []byte) {
	seats := b.Replica.Network().Size()
	for range seats {
		peer := chain.Validator((int(b.asked.Load()) + 1) % seats)
		if b.asked.Store(uint32(peer)); !b.Host.Live(peer) {
			continue
		}
		select {
		case <-b.answers: // one that came too late
		default:
		}
		b.Host.SendBulk(peer, encodeWant(seq))
		select {
		case answer := <-b.answers:
			return peer, answer
		case <-time.After(answerPatience):
		case <-ctx.Done():
		}
		break
	}
	return 0, beginAnswer(seq)
}

func offer[T any](c chan T, value T) {
	select {
	case c <- value:
	default:
	}
}
