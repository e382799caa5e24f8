package relay

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"net"
	"net/http/httptrace"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/node/transit"
	"kestrel/internal/protocol/fork"
	"kestrel/internal/protocol/tree"
	"kestrel/internal/transport/link"
	"kestrel/internal/transport/stripe"
	"kestrel/internal/wait"
)

const (
	retryHint = 100 * time.Millisecond

	// What is not the stream, nor the answer to a payment, is read at no more than chatterRate units a second, after a burst.
	// A message is one unit, and another for each chatterUnit bytes. An honest neighbour needs about a tenth of that.
	chatterRate  = 256
	chatterBurst = 4 * chatterRate
	chatterUnit  = 4 << 10
)

// An uplink is the Follower's end of one link.
type uplink struct {
	id     tree.Link
	url    string
	cancel context.CancelFunc
	// link and end are set before the connected event.
	link *link.Link
	end  endTeller

	// followed says that we have asked for the stream, and still want it.
	followed atomic.Bool
	// askedToFollow says that we ever have.
	askedToFollow atomic.Bool
	chatter       *rate.Limiter
	inbox         inbox
	// lane is that of the last status. It belongs to the Follower's goroutine.
	lane chain.Validator

	lastID  atomic.Uint64
	pending *transit.Table[uint64]
	// questions are those of our own followers.
	questions *forwarded
}

func newUplink(id tree.Link, url string, cancel context.CancelFunc) *uplink {
	return &uplink{
		id: id, url: url, cancel: cancel, chatter: rate.NewLimiter(chatterRate, chatterBurst), inbox: newInbox(),
		pending: transit.NewTable[uint64](maxSubmits, transit.SubmitTimeout), questions: newForwarded(),
	}
}

// An event is a downward message, or one of the following, for the Follower's goroutine.
type event struct {
	from    *uplink
	message any
	// at is when it was queued.
	at time.Duration
}

type (
	connected struct{}
	closed    struct{ err error }
	// arrived tells that a partial block has come, before its turn.
	arrived tree.Tip
	// rejected wraps the error about a message that was refused before it reached the Follower's goroutine.
	rejected struct{ error }
)

// A downstream reads what comes down one uplink, off the Follower's goroutine.
type downstream struct {
	*uplink
	follower *Follower
	name     string
	socket   net.Conn // under the link
	receiver *stripe.Receiver
	subflows sync.WaitGroup
	seals    sealIntake

	// The rest belongs to take.
	lastHeader chain.Header
	lastFrame  uint64
	begun      beginning
	losses     lossWatch
	gains      gainWatch
	striped    bool
	haltDue    time.Duration
	reminder   fork.Reminder
}

// run dials, and then reads messages until the link ends.
func (u *uplink) run(ctx context.Context, f *Follower) {
	d := &downstream{uplink: u, follower: f, name: rand.Text(), seals: make(sealIntake, 4)}
	var connecting atomic.Bool // from TCP's handshake until the first answer
	trace := &httptrace.ClientTrace{
		ConnectDone:          func(_, _ string, err error) { connecting.Store(err == nil) },
		GotConn:              func(info httptrace.GotConnInfo) { d.socket = info.Conn },
		GotFirstResponseByte: func() { connecting.Store(false) },
	}
	opened, referred, err := f.dialler.dial(httptrace.WithClientTrace(f.jumbo.allow(ctx, f.server.now()), trace), u.url, d.name, f.config.Replica.Network().Epoch)
	if gone, ok := errors.AsType[successorError](err); ok {
		err = mismatch{errors.Join(err, f.config.Replica.Ending().TakeEncoded(gone.notice))}
	}
	if err != nil {
		if connecting.Load() {
			f.jumbo.doubt(f.server.now())
		}
		d.post(ctx, referred)
		d.post(ctx, closed{err})
		return
	}
	u.link, u.end = opened.Link, endTeller{}
	linked, unlink := context.WithCancel(ctx)
	f.group.Go(func() { d.sweep(linked) })
	f.group.Go(func() { d.seals.run(linked, f.config.Replica.Chain, f.askUpstream) })
	f.group.Go(func() { d.unpack(ctx) })
	d.post(ctx, connected{})
	var witness jumboWitness
	d.receiver = stripe.NewReceiver(u.link, maxDownward, func(data []byte) error {
		witness.hear(f.server.now(), len(data))
		return d.take(linked, data)
	})
	err = d.receiver.Run(linked)
	if unlink(); u.askedToFollow.Load() && witness.accuses(f.server.now()) {
		f.jumbo.doubt(f.server.now())
	}
	u.pending.Abandon()
	u.questions.abandon()
	d.inbox.put(ctx, closed{err}, 0)
	d.subflows.Wait()
}

// sweep keeps the link's deadlines. It has a goroutine of its own, because the Follower's may be stuck, and the link's wait for that.
func (d *downstream) sweep(ctx context.Context) {
	for wait.For(ctx, expirySweep) {
		if d.pending.Expire(); d.follower.busy.Elapsed() > leaveAfter {
			d.link.Close()
		}
	}
}

// post tells the Follower of something that need not wait behind the stream.
func (d *downstream) post(ctx context.Context, message any) { d.queue(ctx, d.follower.news, message) }

func (d *downstream) queue(ctx context.Context, in chan<- event, message any) {
	select {
	case in <- event{from: d.uplink, message: message, at: d.follower.server.now()}:
	case <-ctx.Done():
	}
}

// take checks all that it can on the link's own goroutines. So a neighbour's flood slows only
// its own link, and nothing waits in the Follower's queue that could be larger than a true partial block.
func (d *downstream) take(ctx context.Context, data []byte) (err error) {
	switch data[0] {
	case kindFrame, kindRest:
		return d.takeFrame(ctx, data)
	case kindRuns:
		return d.takeRuns(ctx, data)
	case kindCertificate, kindChunk:
		if !d.followed.Load() {
			return nil // An honest node may have sent it before it heard from us.
		}
		return d.takeMessage(ctx, data)
	case kindEpochs:
		err = d.takeEpochs(ctx, data)
	default:
		err = d.takeMessage(ctx, data)
	}
	if data[0] == kindAnswer || err != nil {
		return err
	}
	// Paying afterwards lets the proofs of a long history of epochs through at once.
	return d.pay(ctx, len(data))
}

// pay waits until the neighbour's allowance covers so many bytes of chatter.
func (d *downstream) pay(ctx context.Context, size int) (err error) {
	for units := 1 + size/chatterUnit; units > 0 && err == nil; units -= chatterBurst {
		err = d.chatter.WaitN(ctx, min(units, chatterBurst))
	}
	return err
}

// takeFrame keeps a partial block only if it is wanted, and its header is signed. That says how large it is when decoded.
func (d *downstream) takeFrame(ctx context.Context, data []byte) error {
	header, r, decoder := &d.lastHeader, d.follower.config.Replica.Reader, chain.NewDecoder(data[1:])
	if header.Read(decoder); decoder.Failed() {
		return rejected{decoder.Finish()}
	}
	var runs [][]byte
	if data[0] == kindRest {
		if runs = d.begun.readRest(decoder, header); decoder.Finish() != nil {
			return rejected{decoder.Finish()}
		}
	}
	wanted := header.Seq > r.Tips().Locked.Seq
	if !d.followed.Load() || !wanted && header.Seq <= d.lastFrame {
		return nil
	}
	if wanted {
		if err := r.Network().VerifyHeader(header); err != nil {
			return rejected{err}
		}
	}
	d.lastFrame = header.Seq
	d.post(ctx, arrived(tipOf(header)))
	if wanted {
		d.inbox.put(ctx, &undecoded{header: *header, encoded: data, runs: runs, arrived: time.Now()}, len(data))
	}
	d.watchForLoss(ctx, d.gains.catchingUp(header.Seq))
	return d.watchForGain()
}

// takeEpochs waits for its turn among the links, because false proofs can decode into thirty times their size.
func (d *downstream) takeEpochs(ctx context.Context, data []byte) error {
	if err := d.follower.learning.Acquire(ctx, 1); err != nil {
		return err
	}
	defer d.follower.learning.Release(1)
	return d.takeMessage(ctx, data)
}

func (d *downstream) takeMessage(ctx context.Context, data []byte) error {
	r := d.follower.config.Replica.Reader
	message, err := decodeDownward(data, r)
	if err != nil {
		return rejected{err}
	}
	switch message := message.(type) {
	case *answer:
		d.pending.Answer(message.id, message.acceptance, message.err)
		return nil
	case *sealNews:
		return reject(d.seals.take(r.Chain, message))
	case *epochs:
		return reject(r.Epochs.LearnBegun(message.proofs, message.beginning))
	case *api.EndParams:
		return reject(takeEnd(r.Chain, message))
	case *fork.Message:
		reply, err := fork.Receive(r.Chain, message)
		if reply = cmp.Or(reply, d.reminder.Hear(r.Chain, message)); reply != nil {
			d.sendFork(reply)
		}
		if err == nil && !message.IsLock() && r.Forks().Open() == nil {
			d.checkHalt(ctx)
		}
		return reject(err)
	case *chain.Certificate:
		d.inbox.put(ctx, message, len(data))
		return nil
	case *chunk:
		d.watchForLoss(ctx, true)
		d.inbox.put(ctx, message, len(data))
		return nil
	case *status:
		if message.sameHead {
			message.header, message.Head = d.lastHeader, tipOf(&d.lastHeader)
		}
		d.lastHeader, d.gains.head = message.header, message.Head.Seq
	}
	d.post(ctx, message)
	return nil
}

func reject(err error) error {
	if err == nil {
		return nil
	}
	return rejected{err}
}

// watchForGain gives up whichever way of streaming does not catch up, with subflows or without. Only ending the link ends them.
func (d *downstream) watchForGain() error {
	f, now := d.follower, d.follower.server.now()
	switch {
	case !d.gains.stuck(now, d.lastHeader.Seq):
	case d.striped:
		f.unstripedUntil.Store(int64(now + stripingRest))
		f.config.Log.Info("striping does not help; going back to one connection", "url", d.url)
		return errStripingFailed
	default:
		f.unstripedUntil.Store(0)
	}
	return nil
}

// watchForLoss opens subflows once the upstream's link proves lossy. It carries on with however many
// it gets: a proxy may allow few connections, or spread them over several nodes.
func (d *downstream) watchForLoss(ctx context.Context, catchingUp bool) {
	now := d.follower.server.now()
	if d.striped || d.follower.upstream.Load() != d.uplink || int64(now) < d.follower.unstripedUntil.Load() {
		return
	}
	outOfOrder := d.follower.outOfOrder(d.socket)
	if d.losses.excuse(now, outOfOrder, catchingUp); !d.losses.lossy(now, outOfOrder) {
		return
	}
	d.striped, d.gains = true, gainWatch{head: d.gains.head}
	d.follower.config.Log.Info("the link to the upstream loses packets; striping the stream over more connections", "url", d.url)
	d.follower.stripings.Inc()
	for range stripe.Subflows {
		d.subflows.Go(func() {
			if subflow, err := d.follower.dialler.join(ctx, d.url, d.name); err == nil {
				d.receiver.Join(ctx, subflow)
			}
		})
	}
}

func (u *uplink) send(message []byte) {
	if !u.link.Send(message) {
		u.link.Close()
	}
}

// sendFork leaves out evidence that is too large for the link.
func (u *uplink) sendFork(m *fork.Message) {
	if message := encodeFork(m); len(message) <= maxUpward {
		u.send(message)
	}
}

// drain ends the link once every payment that went through it has had its answer, or its time. The tree gives up
// an upstream after a stall as short as one retransmission, and the answers that were held up then still arrive.
// Sending those payments again through the next upstream would let the lane decide twice.
func (u *uplink) drain(ctx context.Context) {
	defer u.cancel()
	if u.lastID.Load() == 0 {
		return // It has carried no payment, and may not even be connected.
	}
	u.followed.Store(false)
	u.send(unfollow{}.encode())
	for wait.For(ctx, expirySweep) {
		if u.pending.Expire() == 0 {
			return
		}
	}
}

// submit refuses a payment only if it was not sent. Once the link has ended, none is.
func (u *uplink) submit(payment *chain.Payment, reply transit.Reply) {
	id := u.lastID.Add(1)
	// Half of the queue stays free for pings.
	if u.link.Queued() > followerLimits.Queue/2 || !u.pending.Add(id, payment, reply) {
		reply(api.Acceptance{}, errCrowded())
	} else if !u.link.Send((&submit{id: id, payment: *payment}).encode()) {
		u.pending.Answer(id, api.Acceptance{}, errNoUpstream())
	}
}

func errCrowded() *api.Error {
	return api.Refusef(api.CodeOverloaded, "too many payments are on their way through this read node").After(retryHint)
}

func errNoUpstream() *api.Error {
	return api.Refusef(api.CodeCutOff, "this read node has no upstream")
}
