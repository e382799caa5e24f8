// Package backfill brings back the history that a validator skipped when it loaded a
// snapshot, and the sub-blocks of the partial blocks that it took in brief. Without it,
// replacing disks one after another would lose final blocks. An archive, which is a read
// node that keeps everything, gets its old blocks and all its sub-blocks in the same way.
//
// It walks down from the node's own certified chain by parent hashes, and past blocks that nobody has by a proof of descent, so it trusts
// no peer. It owns slow goroutines that ask, answer, and look for damage, which
// make way whenever the node is busy. The writer only has to accept each block.
// Validators also tell each other what they hold, so that no act removes the last holder of a block.
package backfill

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kestrel/chain"
	"kestrel/internal/state/replica"
	"kestrel/internal/state/store"
	"kestrel/internal/transport"
	"kestrel/internal/transport/socket"
	"kestrel/internal/wait"
)

const (
	// lookInterval is how often the history is looked at for a gap.
	lookInterval = time.Second
	// bodiesInterval is how often the filling of a gap, which may take days, makes way for newer sub-blocks.
	bodiesInterval = 10 * time.Second
	// answerPatience is long, because a busy peer answers late.
	answerPatience = 5 * time.Second
	// retryPause follows a peer that did not help.
	retryPause = 200 * time.Millisecond
)

// A Host is the node around a Backfill. Its methods may be called from any goroutine.
type Host interface {
	// Idle reports whether the node is current or its chain has halted, and it has time to spare.
	Idle() bool
	// Mend has the replica's writer apply the mend, and returns what it says, or false if it has stopped.
	Mend(*replica.Mend) bool
}

// A Mesh is a validator's links to the others. Its methods may be called from any goroutine.
type Mesh interface {
	// Self returns the validator's own number.
	Self() chain.Validator
	// SendBulk may lose the message, and does not block.
	SendBulk(to chain.Validator, message []byte)
	// Live reports whether another validator is in touch.
	Live(peer chain.Validator) bool
	// Distance returns the round trip to it.
	Distance(peer chain.Validator) time.Duration
	// Queueing reports whether its live messages have just had to wait on their way here.
	Queueing(peer chain.Validator) bool
}

// Config is what a Backfill is made from. A validator has a Mesh and perhaps Seeds, and a read node only Seeds.
type Config struct {
	Store   *store.Store
	Replica *replica.Reader
	Host    Host
	Mesh    Mesh
	// Copies is how many copies of a block the Seeds must hold before a validator prunes it. It counts as at least 1.
	Copies int
	// BucketURL is that of an archive's bucket, if it has one.
	BucketURL string
	// Seeds are URLs of nodes that serve Path, and Credentials are for them.
	Seeds       []string
	Credentials socket.Credentials
	// OnlyRepairs is for a read node that is no archive. It fetches nothing but what it held, and can no longer read.
	OnlyRepairs bool
	// TakeBodies is for an archive. It has the replica's writer call its method of that name.
	TakeBodies func([]*chain.Whole)
	// Upstream is for a read node. It returns the URL of the node that it follows, or "", and a client for that.
	Upstream func() (url string, client *http.Client)
	// Trusts is for a read node that is no archive. It reports whether a caller's requests for sub-blocks may be passed to the upstream.
	Trusts func(hostPort string) bool
	// Copied is for a validator, and optional. It is told every second whether the others hold all its history.
	Copied func(bool)
	// Net reaches the seeds. It is the operating system's if it is nil.
	Net transport.Net
	Log *slog.Logger
}

// sources are the nodes that a Backfill fetches from.
type sources interface {
	count() int
	// turns is how many questions about sub-blocks it takes to reach them all.
	turns() int
	// ask returns a source's name and its answer, which is empty if it gave none.
	ask(ctx context.Context, w *want) (source any, answer []byte)
	// passOver says that the answer was of no use, so that another source is asked next.
	passOver()
}

// A Backfill fetches its own node's missing history, and serves that of others.
type Backfill struct {
	Config
	name    atomic.Uint64
	sources sources
	peers   *peers
	guests  guests
	// combed is the seq at which fetchBodies goes on with its second walk, or 0 for the newest.
	combed uint64
	// unrepaired counts how often every source has failed on each damaged partial block.
	unrepaired map[replica.Spoilt]int
	// backlogAt is when it last got old sub-blocks, or nil.
	backlogAt atomic.Pointer[time.Time]
	// swept is the tile at which rebuildAncestry goes on, and gained says that headers have come since it began its sweep.
	swept     uint64
	gained    bool
	salvaging salvageTimer
	// wants holds what each peer last asked for, or nil, and wanted wakes the server.
	wants  []atomic.Pointer[want]
	wanted chan struct{}
	// requests are those of archives, of which so many are being served.
	requests chan request
	serving  atomic.Int32
	turns    wait.Turns[asker]
	syncs    sharedSyncs
	readBack *readBack
	// passing counts those that wait for the upstream, and holding those that wait for their partial block.
	passing, holding atomic.Int32
	// own and reports say what this validator and each other holds.
	own     atomic.Pointer[report]
	reports [chain.MaxValidators]atomic.Pointer[report]
	// scrubbed is what Store.DamageNews was when the last whole scrub began, or nil.
	scrubbed   atomic.Pointer[int64]
	rereadings rereadings
}

// New returns a Backfill that has yet to Run.
func New(config Config) *Backfill {
	b := &Backfill{
		Config: config, peers: &peers{replica: config.Replica, mesh: config.Mesh, answers: make(chan []byte, 1)},
		wants: make([]atomic.Pointer[want], chain.MaxValidators), wanted: make(chan struct{}, 1), requests: make(chan request),
	}
	if !b.hasBucket() {
		b.name.Store(randomKeeper())
	}
	b.rereadings.news, b.rereadings.due = make(chan struct{}, 1), make(chan struct{}, 1)
	b.syncs.turn, b.readBack = make(chan struct{}, 1), newReadBack(config.Replica)
	b.peers.asked.Store(rand.Uint32N(uint32(b.peers.count())))
	b.guests.peers, b.guests.archives = b.peers, b.newSeeds()
	if b.sources = &b.guests; config.Mesh == nil {
		b.sources = b.guests.archives
	}
	return b
}

// Receive takes a peer's message for which Owns is true. It never blocks.
// It returns an error about one that no honest validator sends.
func (b *Backfill) Receive(from chain.Validator, message []byte) error {
	if message[0] == kindAnswer {
		d := chain.NewDecoder(message[1:])
		if seq := d.Uint64(); isRereading(seq) {
			return b.receiveRereading(from, seq, d.Rest())
		}
		if b.peers.asked.Load() == uint32(from) {
			offer(b.peers.answers, message)
		}
		return nil
	}
	if message[0] == kindReport {
		r, err := chain.Decode[report](message)
		if err == nil {
			b.reports[from].Store(r)
		}
		return err
	}
	w, err := chain.Decode[want](message)
	if err == nil && isRereading(w.seq) {
		b.receiveWantOfRereading(from, w)
	} else if err == nil {
		b.wants[from].Store(w)
		offer(b.wanted, struct{}{})
	}
	return err
}

// Run works until the context ends. A failure of the store stops the node by way of Store.Err.
func (b *Backfill) Run(ctx context.Context) {
	var all sync.WaitGroup
	all.Go(func() { b.serve(ctx) })
	all.Go(func() { b.fetch(ctx) })
	if !b.OnlyRepairs {
		all.Go(func() { b.scrub(ctx) })
	}
	if b.TakeBodies != nil {
		all.Go(func() { b.keepUp(ctx) })
	}
	if b.hasBucket() {
		all.Go(func() { b.followBucketName(ctx) })
	}
	if b.Mesh != nil {
		all.Go(func() { b.tell(ctx) })
	}
	if b.Replica.History.AwaitsArchives() {
		all.Go(func() { b.watchArchives(ctx, b.newSeeds()) })
	}
	all.Wait()
	b.guests.archives.client.CloseIdleConnections()
}

func (b *Backfill) fetch(ctx context.Context) {
	for wait.For(ctx, lookInterval) {
		pace := newPacer(ctx, b.Host)
		pace.tireless = b.Mesh == nil // An archive has to keep up with the chain, and has no votes to make way for.
		if b.repair(ctx, pace); b.OnlyRepairs {
			continue
		}
		for ctx.Err() == nil && b.Replica.History.Survey() {
			pace.rest(0)
		}
		b.fetchBodies(ctx, pace)
		b.rebuildAncestry(ctx, pace)
		if b.Mesh == nil {
			b.askWhatIsLost(ctx, b.guests.archives)
		}
		var err error
		if gap, _ := b.Replica.History.Gap(pace.rest); gap != nil {
			b.Log.Info("fetching missing history", "blocks", b.Replica.History.Missing())
			if err = b.fill(ctx, gap, pace); err == nil {
				b.Log.Info("fetched missing history", "blocks_left", b.Replica.History.Missing())
			} else if errors.Is(err, replica.ErrFork) {
				b.Log.Error("the missing history does not lead to the older history, so it stays missing", "error", err)
				return
			}
		}
		b.salvage(ctx, pace, err != nil)
	}
}

// rebuildAncestry makes the tiles that a snapshot skipped from the headers that have come since.
// Without them an archive could not show that a forced restart has kept its old receipts.
func (b *Backfill) rebuildAncestry(ctx context.Context, pace *pacer) {
	if b.Mesh != nil {
		return // A validator fetches tiles from the others.
	}
	hashAt := func(seq uint64) (chain.Hash, bool) {
		header, err := b.Replica.Header(seq)
		if err != nil {
			return chain.Hash{}, false
		}
		return header.Hash, true
	}
	for began := time.Now(); ctx.Err() == nil && time.Since(began) < bodiesInterval; pace.rest(0) {
		switch next := b.Replica.Ancestry().Rebuild(b.swept, b.Replica.Tips().Final.Seq, hashAt); {
		case next != b.swept:
			b.swept = next
		case b.gained:
			b.swept, b.gained = 0, false
		default:
			return
		}
	}
}

var (
	errOvertaken = errors.New("the history has changed")
	errNoSource  = errors.New("no source has the next block")
)

// fill works until a gap is closed. If no source has anything for the newest, it is split where one has, and the older ones get their turns.
// It then also makes way for a salvage.
func (b *Backfill) fill(ctx context.Context, newest *replica.Gap, pace *pacer) error {
	gaps, turn, failures := []*replica.Gap{newest}, 0, 0
	defer func() { // What has come may be the oldest that is ever fetched, as at the end of the retention.
		for _, gap := range gaps {
			gap.Flush()
		}
	}()
	for looked := time.Now(); ctx.Err() == nil; {
		if time.Since(looked) > bodiesInterval {
			b.repair(ctx, pace)
			b.fetchBodies(ctx, pace)
			looked = time.Now()
		}
		gap := gaps[turn]
		if _, _, ok := gap.Want(); !ok {
			return nil
		}
		pieces := b.askFor(ctx, b.sources, gap, pace)
		if len(pieces) > 0 {
			if err := b.add(gap, pieces); err != nil {
				b.unblock(ctx, gap, pace, err)
				return err
			}
			failures = 0
			continue
		}
		b.sources.passOver()
		gap.Flush() // The rest of the gap may never come.
		b.rebuildAncestry(ctx, pace)
		wait.For(ctx, retryPause)
		pace.start()
		if failures++; failures < max(b.sources.count(), leastTries) {
			continue
		}
		lower, err := b.split(ctx, b.sources, gap, pace)
		if err != nil {
			return err
		}
		if lower != nil {
			gaps = slices.Insert(gaps, turn+1, lower...)
		} else if turn == len(gaps)-1 {
			if older, _ := gap.Older(); older != nil {
				gaps = append(gaps, older)
			}
		}
		if turn, failures = (turn+1)%len(gaps), 0; turn == 0 && b.maySalvage() {
			return errNoSource
		}
	}
	return ctx.Err()
}

// unblock follows a gap's failure. A damaged row of the index may need the blocks of older gaps too, so it fetches those while they come.
func (b *Backfill) unblock(ctx context.Context, gap *replica.Gap, pace *pacer, err error) {
	for errors.Is(err, store.ErrUnreadable) {
		if gap, err = gap.Older(); gap == nil {
			return
		}
		for _, _, open := gap.Want(); open && err == nil; _, _, open = gap.Want() {
			if pieces := b.askFor(ctx, b.sources, gap, pace); len(pieces) > 0 {
				err = b.add(gap, pieces)
			} else {
				err = errNoSource
			}
		}
		gap.Flush()
	}
}

// askFor returns what one source has of the partial blocks that a gap wants next.
func (b *Backfill) askFor(ctx context.Context, from sources, gap *replica.Gap, pace *pacer) []*replica.Piece {
	seq, hash, _ := gap.Want()
	pace.rest(0)
	w := &want{seq: seq, detail: inBrief}
	if gap.WantsBodies() {
		w.detail = withBodiesIfHeld
	}
	peer, answer := from.ask(ctx, w)
	pace.start()
	pieces, err := decodeAnswer(b.Replica, answer, seq, hash)
	if other, ok := errors.AsType[otherChain](err); ok {
		err = cmp.Or(other.checkAgainst(b.Replica.Forks()), err)
	}
	if err != nil {
		b.Log.Warn("a node sent history that is not ours", "peer", peer, "error", err)
	}
	return pieces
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
		b.gained = true
	}
	return nil
}

func offer[T any](c chan T, value T) {
	select {
	case c <- value:
	default:
	}
}
