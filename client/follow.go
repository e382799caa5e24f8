package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"math"
	"strconv"
	"strings"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/retry"
)

// Follow yields a subscription's events, each once and in order, for as long as the
// loop runs. When a node fails, falls silent, goes stale or skips a partial block,
// it carries on from the same place at another. To carry on after a restart, save an
// event's Cursor together with what the event caused, and pass it in params.
//
// It also listens at the next node, without receipts, and moves there as soon as its own has been 120 ms later in all.
// A silence of two partial blocks is enough to make it move to any node that has them. It returns
// to the first node when that is well again. It returns sooner if its link cannot carry the events from
// another node, and then yields events with Stale set.
// A Quiet subscription leaves a silent node within half a second while a request of [Client.NewRequest] is unpaid, and else within 600 ms.
//
// Events have no proofs: confirm a payment with Await before handing over goods.
// Once every node has failed, or none has been heard for two seconds, it yields a heartbeat with Stale set. So does any event that is two seconds old, because of a backlog, a slow link or a slow loop. A revocation lists
// every receipt that this loop yielded and that it takes back; it is only Incomplete
// if it reaches back to before the loop began.
//
// If every node says that it lacks what follows the cursor, it yields an api.EventReset together with [ErrReset], for the smallest gap
// that any of them leaves. A loop that has dealt with the gap may go on. A node that is out of reach may have the events, so Follow waits for it.
// It also yields a reset if a node has given it a cursor from which others break the sequence: two of them, or one for ten seconds.
// Events may then come again.
//
// Without a Cursor or FromSeq it begins at the head of a current node, or if none is in reach, of the one that has got furthest.
//
// It ends with [ErrConflict] if the nodes' chain contradicts what the cursor was told is final, and with [ErrEnded] if the chain ends.
// It also ends with an error when the context does, if the parameters are wrong, or if it may not read the accounts: see [IsForbidden].
func (c *Client) Follow(ctx context.Context, params api.SubscribeParams) iter.Seq2[api.Event, error] {
	return c.follow(ctx, params, false)
}

// follow is Follow, and with asks for a loop that asks the nodes questions of its own.
func (c *Client) follow(ctx context.Context, params api.SubscribeParams, asks bool) iter.Seq2[api.Event, error] {
	return func(yield func(api.Event, error) bool) {
		f := &follower{tour: c.nodes.tour(), params: params, asks: asks, yield: yield, lookout: retry.NewLookout(len(c.nodes.links), params.Quiet), poll: retry.NewPoll(len(c.nodes.links))}
		f.params, f.heardAt = withNodesCursor(params), uptime()
		ctx, end := context.WithCancel(ctx)
		defer end()
		f.end = end
		defer func() { f.standby.close() }()
		for {
			err := f.visit(ctx)
			if errors.Is(err, errMoved) {
				continue
			}
			if ctx.Err() == nil && !errors.Is(err, errLoopEnded) {
				f.report(err)
			}
			if hasCode(err, api.CodePruned) { // A node of another home leaves a larger gap than any.
				f.poll.Unable(f.Node, math.MaxUint64, uptime())
				f.lookout.Lacks(f.Node, uptime())
			} else if !errors.Is(err, errNoSequel) && !errors.Is(err, errNothingNewer) {
				f.poll.Failed(f.Node)
			}
			if errors.Is(err, ErrConflict) || errors.Is(err, ErrSigner) || f.refusals > 2*len(c.nodes.links) {
				yield(api.Event{}, err)
				return
			}
			if errors.Is(err, errLoopEnded) || ctx.Err() == nil && f.Laps() > 0 && !f.warn() {
				return
			}
			if err := f.offline(func() error { return f.recover(ctx, err) }); errors.Is(err, errLoopEnded) {
				return
			} else if err != nil {
				yield(api.Event{}, err)
				return
			}
			if node, ready := f.lookout.Standby.Ready(); ready && f.Failures == 1 {
				f.Node = node
			}
		}
	}
}

// ErrReset means that a subscription has a gap. Payments up to the event's position may have been
// missed, and a receipt that was not locked may or may not have survived: no later event speaks for it.
// The event lists those that this loop yielded, and is Incomplete if an earlier loop may have yielded others.
// Unless it is Kept, nothing shows that the node is on the cursor's side of any fork.
var ErrReset = errors.New("the nodes' history does not go back to the cursor")

// ErrKept is an [ErrReset] that only Config.OnFollow is given, while Follow waits for a node that may have the history. It adds that
// a current node has shown its chain to hold all that the cursor was told is locked, and that every other node has been tried, and none contradicts that.
var ErrKept = fmt.Errorf("%w", ErrReset)

// brokenTrail is an ErrReset with another cause.
type brokenTrail struct{}

func (brokenTrail) Error() string {
	return "the nodes do not carry on from what one of them has told, so events may be missing or come again"
}
func (brokenTrail) Unwrap() error { return ErrReset }

// ErrConflict means that a current node's chain contradicts what a subscription was told is locked or final, and that
// no node in reach carries on from the cursor. The chain has forked, and the subscriber followed the side that was
// abandoned. Payments that it took for final may have been undone, so ask again for each recent one by its id.
var ErrConflict = errors.New("the nodes' chain contradicts what this subscription was told is final, so final payments may have been undone by a fork")

var (
	errLoopEnded = errors.New("the loop ended")
	errMoved     = errors.New("another node is better")
	errSilent    = errors.New("the node fell silent")
	errNoSequel  = errors.New("the node cannot carry on from the cursor")
	// errKept is errNoSequel from a node that gives reason for ErrKept.
	errKept = fmt.Errorf("%w", errNoSequel)
	// errNothingNewer is ErrStale from a node that has said how far it has got.
	errNothingNewer = fmt.Errorf("%w", ErrStale)
)

type follower struct {
	tour
	// params.Cursor is that of the last event taken, or after a break that of the trail's checkpoint.
	params  api.SubscribeParams
	yield   func(api.Event, error) bool
	trail   trail
	lookout *retry.Lookout
	standby *standby
	pace    retry.Pace
	// poll holds what the nodes have said about the cursor, and opened is how far the present one had got at the start of the visit.
	poll   retry.Poll
	opened api.AsOf
	stale  bool // as last yielded
	// heardAt is the uptime at which the loop was done with the last event.
	heardAt time.Duration
	// end cancels the context of all that the follower does.
	end context.CancelFunc
	// contradicted says that a current node's chain contradicts the cursor, and that none has carried on from it since.
	contradicted bool
	// refusals counts the times that nodes have not accepted its token or its logins, since one last did.
	refusals int
	// lockDue is the uptime at which to verify another lock.
	lockDue time.Duration
	// asks says that the loop needs the client's shared connection. That is made first, or subscriptions could take all that a token allows.
	asks bool
}

// visit follows one node for as long as it serves. The connection is its own,
// so a slow loop holds up nothing but this subscription.
func (f *follower) visit(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	var l *link
	defer func() {
		if cancel(); l != nil {
			l.Close()
		}
	}()
	events := make(chan api.Event, 16)
	err := f.offline(func() (err error) {
		l, err = f.open(ctx, events)
		return err
	})
	if err != nil {
		return err
	}
	f.report(nil)
	f.lookout.Opened(f.Node, f.opened.Seq, uptime())
	return f.listen(ctx, l, events)
}

// open subscribes at the follower's node. It returns any connection that it has made, even if it fails.
func (f *follower) open(ctx context.Context, events chan<- api.Event) (_ *link, err error) {
	var shared *link
	if f.asks {
		if shared, err = f.nodes.link(ctx, f.Node); err != nil {
			return nil, err
		}
	}
	l, err := f.connect(ctx)
	if err != nil {
		return nil, err
	}
	if err := l.waitOutRate(ctx, func() error { return f.subscribe(ctx, l, events) }); err != nil || !f.asks {
		return l, err
	}
	// The shared connection may have ended without a word, and then this one must make room. A refusal shows life too.
	_ = shared.call(ctx, api.MethodStatus, nil, new(api.Status), f.nodes.dropAfterSilence(shared, 0, api.MethodStatus))
	return l, shared.Err()
}

func (f *follower) report(err error) {
	if errors.Is(err, errKept) {
		err = ErrKept
	} else if errors.Is(err, errNoSequel) {
		err = ErrReset
	}
	if onFollow := f.nodes.config.OnFollow; onFollow != nil {
		onFollow(f.nodes.name(f.Node), err)
	}
}

// A sighting is how far another node has got.
type sighting struct {
	node int
	asOf api.AsOf
}

// listen takes events until the node fails or another is better.
func (f *follower) listen(ctx context.Context, l *link, events chan api.Event) (err error) {
	lookout, patience := f.lookout, f.nodes.config.Patience
	moves := make(chan int)
	if f.params.Quiet {
		patience += time.Second // the longest time between its heartbeats
		defer f.nodes.watches[f.Node].join(func(better int) { offer(moves, better) })()
	}
	silence, sightings := time.NewTimer(lookout.Stretch(patience)), make(chan sighting)
	heads := make(chan head)
	askHead := func() { go l.tellHead(ctx, heads) }
	for err == nil {
		var look <-chan time.Time
		if !f.params.Quiet {
			look = time.After(lookout.NextLook() - uptime())
		}
		select {
		case event := <-events:
			err = f.handle(ctx, l, &event, askHead)
			silence.Reset(lookout.Stretch(patience))
		case event := <-f.standby.heard():
			lookout.Standby.Heard(&event, uptime())
			err = f.compare(ctx, l, len(events))
		case <-time.After(lookout.Standby.Due() - uptime()):
			err = f.compare(ctx, l, len(events))
		case <-look:
			for _, node := range lookout.Look(uptime()) {
				go f.nodes.scout(ctx, node, sightings)
			}
		case seen := <-sightings:
			if f.noteBytes(l); len(events) == 0 && lookout.Prefers(seen.node, seen.asOf, uptime()) {
				f.Node, err = seen.node, errMoved
			}
		case head := <-heads:
			f.pace.Saw(head.asOf, head.slot, head.asked)
		case f.Node = <-moves:
			err = errMoved
		case <-silence.C:
			left := lookout.Stretch(patience) - time.Since(l.socket.Arriving())
			if silence.Reset(left); left <= 0 {
				lookout.GaveUp()
				err = errSilent
			}
		case <-f.warningDue():
			if !f.warn() {
				err = errLoopEnded
			}
		case <-l.Done():
			err = l.Err()
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	return err
}

func (f *follower) handle(ctx context.Context, l *link, event *api.Event, askHead func()) error {
	if err := f.nodes.known.stopped(); err != nil {
		return err
	}
	if l.isLeftBehind(f.nodes.known.network(), event.Position.Seq, event.Stale) {
		event.Conflict, event.Stale = true, true
	}
	f.noteBytes(l)
	f.refreshLock(ctx, l, event)
	began := uptime()
	if err := f.take(*event, askHead); err != nil {
		return err // An event that was refused is no step forward.
	}
	f.lookout.Standby.Busy(began, uptime())
	f.lookout.Heard(event, uptime())
	return f.afterEvent()
}

// offer sends only to a receiver that is waiting.
func offer(to chan<- int, node int) {
	select {
	case to <- node:
	default:
	}
}

// afterEvent acts on what the lookout saw while an event was arriving.
func (f *follower) afterEvent() error {
	if f.lookout.Lags() && !f.warn() {
		return errLoopEnded
	}
	if node, leaves := f.lookout.Leaves(uptime()); leaves {
		f.Node = node
		return errMoved
	}
	return nil
}

// noteBytes tells the lookout of an event that is slow to arrive.
func (f *follower) noteBytes(l *link) {
	if at := l.socket.Arriving(); !at.IsZero() {
		f.lookout.Arriving(at.Sub(processStart))
	}
}

// lockInterval is far less than it takes operators to sign a restart.
const lockInterval = time.Minute

// refreshLock verifies the node's latest final block now and then, beside the stream. Events have no
// proofs, so a client that only follows would otherwise hold nothing that disproves an ordinary restart.
func (f *follower) refreshLock(ctx context.Context, l *link, event *api.Event) {
	if event.Stale || uptime() < f.lockDue {
		return
	}
	f.lockDue = uptime() + lockInterval
	go func() {
		// The shared connection outlasts this visit, but the token may have no place for it.
		spare := asSpare(context.WithoutCancel(ctx), true)
		if _, err := f.nodes.link(spare, l.node); err == nil {
			f.nodes.fetchLock(spare, l.node)
		} else if latest := new(api.Block); l.Call(ctx, api.MethodBlock, api.BlockParams{}, latest) == nil {
			f.nodes.known.takeLock(latest)
		}
	}()
}

// scout reports how far a node has got, if it answers before the context ends.
func (p *pool) scout(ctx context.Context, node int, sightings chan<- sighting) {
	status, err := p.status(asSpare(ctx, true), node)
	if err != nil {
		return
	}
	select {
	case sightings <- sighting{node, status.AsOf}:
	case <-ctx.Done():
	}
}

// A head is how far the followed node had got at some time after the uptime asked.
type head struct {
	asOf  api.AsOf
	slot  chain.Slot
	asked time.Duration
}

// tellHead asks on the subscription's own connection, since a token may allow no other.
func (l *link) tellHead(ctx context.Context, heads chan<- head) {
	var status api.Status
	if asked := uptime(); l.Call(ctx, api.MethodStatus, nil, &status) == nil {
		select {
		case heads <- head{status.AsOf, status.Slot, asked}:
		case <-ctx.Done():
		}
	}
}

func (f *follower) subscribe(ctx context.Context, l *link, events chan<- api.Event) error {
	asked := uptime()
	opened, err := f.nodes.subscribe(ctx, l, f.params, events)
	if err == nil {
		f.refusals = 0
		f.pace.Opened(opened.AsOf, opened.Slot, asked)
	} else if IsForbidden(err) {
		f.refusals++
	}
	if f.opened = opened.AsOf; err != nil || f.params.Cursor != "" {
		return err
	}
	if l.isLeftBehind(f.nodes.known.network(), opened.AsOf.Seq, opened.AsOf.Stale) {
		return ErrStale // Its cursor would be on the branch that has ended.
	}
	if f.params.FromSeq == 0 && opened.AsOf.Stale && !f.poll.Stale(f.Node, opened.AsOf.Seq, uptime()) {
		return errNothingNewer // Its head may be long past.
	}
	f.params.Cursor, f.params.FromSeq = opened.Cursor, 0
	f.poll.Clear()
	return nil
}

func (f *follower) take(event api.Event, askHead func()) error {
	if err := f.objection(&event); err != nil {
		return err
	}
	switch err := f.trail.extend(&event, f.nodes.name(f.Node)); {
	case errors.Is(err, errNoNews):
		f.params.Cursor = event.Cursor
		return nil
	case errors.Is(err, errOutweighed):
		return f.beginAnew(event)
	case err != nil:
		f.params.Cursor = cmp.Or(f.trail.checkpoint.cursor, f.params.Cursor)
		return err
	}
	if f.poll.Clear(); !event.Stale {
		f.Served()
		f.contradicted = false
	} else if event.Type != api.EventHeartbeat {
		f.Advanced()
	}
	reached := max(f.trail.head.Seq, f.trail.locked) // A trail that began at a cursor may hear of locks first.
	if event.Type == api.EventHeartbeat {            // A quiet trail has no head until its first receipt.
		reached = event.Position.Seq
	}
	if event.Type == api.EventPartial {
		f.pace.Dated(event.Position, event.Slot)
	}
	old, ask := f.pace.Heard(reached, event.Stale, uptime())
	if ask {
		askHead()
	}
	event.Late, event.Stale = old && !event.Stale, old || event.Stale
	f.params.Cursor, f.stale = event.Cursor, event.Stale
	if f.params.Quiet {
		f.nodes.watches[f.Node].heard(f.trail.head.Seq)
		f.nodes.sales.notePaid(event.Receipts)
	}
	var gap error
	if event.Type == api.EventReset {
		gap = fmt.Errorf("%w: it starts after block %d", ErrReset, event.Position.Block)
		if !event.Kept {
			gap = fmt.Errorf("%w. The gap is unverified: no node shows that its chain holds what came before", gap)
		}
	}
	if !f.yield(event, gap) {
		return errLoopEnded
	}
	f.heardAt = uptime()
	return nil
}

// beginAnew yields the reset with which the trail has given in, and subscribes again from its cursor.
func (f *follower) beginAnew(reset api.Event) error {
	reset.Cursor = cmp.Or(reset.Cursor, f.params.Cursor)
	f.params.Cursor, f.stale = reset.Cursor, reset.Stale
	f.poll.Clear()
	if !f.yield(reset, brokenTrail{}) {
		return errLoopEnded
	}
	f.heardAt = uptime()
	return errMoved
}

// objection returns why to leave the node instead of yielding its event, if there is a reason.
func (f *follower) objection(event *api.Event) error {
	f.contradicted = f.contradicted || event.Conflict && !event.Stale
	switch now := uptime(); {
	case event.Type == api.EventEnded && event.Error != nil:
		return event.Error
	case event.Conflict && event.Stale: // It may be the node that is on the abandoned side.
		f.poll.Stale(f.Node, f.opened.Seq, now)
		return errNothingNewer
	case event.Type == api.EventReset:
		// The abandoned side's nodes may never return, so the news of a fork does not wait for them.
		if settle := f.poll.Unable(f.Node, event.Position.Seq, now); f.contradicted && f.poll.AllTried() {
			return ErrConflict
		} else if !settle && event.Kept && !event.Stale && f.poll.AllTried() {
			return errKept
		} else if !settle {
			return errNoSequel
		}
		return nil
	case !f.LeavesStale(event) || f.lookout.Stays(now):
		return nil
	case event.Type == api.EventHeartbeat && event.Skipped == 0 && f.opened.Stale && f.opened.Seq <= event.Position.Seq:
		f.poll.Stale(f.Node, f.opened.Seq, now)
		return errNothingNewer
	default:
		return ErrStale
	}
}

// fromSeq begins a cursor that stands for FromSeq, until a node has given one.
const fromSeq = "from:"

func cursorFor(params api.SubscribeParams) api.Cursor {
	if params.Cursor == "" && params.FromSeq != 0 {
		return api.Cursor(fromSeq + strconv.FormatUint(params.FromSeq, 10))
	}
	return params.Cursor
}

// withNodesCursor undoes cursorFor.
func withNodesCursor(params api.SubscribeParams) api.SubscribeParams {
	digits, ours := strings.CutPrefix(string(params.Cursor), fromSeq)
	if seq, err := strconv.ParseUint(digits, 10, 64); ours && err == nil {
		params.Cursor, params.FromSeq = "", seq
	}
	return params
}
