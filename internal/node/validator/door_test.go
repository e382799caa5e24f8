package validator

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/node/daemon"
	"kestrel/internal/protocol/admission"
	"kestrel/internal/protocol/consensus"
	"kestrel/internal/protocol/health"
	"kestrel/internal/protocol/recovery"
	"kestrel/internal/state/replica"
)

// open returns a validator that has yet to serve, for a test to reach into.
func (n *network) open(v int) *node {
	opened := newNode(n.config(v))
	must(daemon.Open(opened.Settings, replica.Options{}, opened.load))
	return opened
}

func TestAReplayDoesNotCountAgainstItsPayer(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		alone := &network{Network: chaintest.NewNetworkIn(chain.LatestProtocol, 1, 2, 0), t: t, net: memnet.New(), peers: []string{"127.0.0.1:0"}, members: []*member{{dir: t.TempDir()}}}
		n := alone.open(0)
		ctx, cancel := context.WithCancel(t.Context())
		ended := make(chan error)
		go func() { ended <- errors.Join(n.serve(ctx), n.daemon.Close()) }()
		defer func() { cancel(); must(0, <-ended) }()
		alone.resume(recovery.Order{First: true})

		var first, replay admission.Answer
		alone.eventually(func() error {
			payment, done := alone.sign(alone.purchase(), 0), make(chan struct{})
			n.events <- func() {
				first, replay = admission.Offer(n.core, payment), admission.Offer(n.core, payment)
				close(done)
			}
			if <-done; first.Refusal != nil {
				return fmt.Errorf("refused: %w", first.Refusal)
			}
			return nil
		})
		if !first.Placed || replay.Placed || replay.Refusal != nil || replay.Acceptance != first.Acceptance {
			t.Errorf("the payment got %+v, and its replay %+v", first, replay)
		}
	})
}

func TestAValidatorStaysUntilItHasAnsweredThoseInsideItsDoor(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		others := newNetwork(t, 3)
		others.stop(0)
		n := others.open(0)
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		ended, serving := make(chan error, 1), make(chan struct{})
		go func() { ended <- errors.Join(n.serve(ctx), n.daemon.Close()) }()
		others.pay(1, 0)
		n.events <- func() { close(serving) }
		<-serving

		answered := make(chan struct{}, 1)
		n.door.setLinger(leaveLimit / 2) // as if the checks lagged
		caller := admission.Caller{Payment: others.sign(others.purchase(), 0), Reply: func(api.Acceptance, *api.Error) { answered <- struct{}{} }}
		n.door.Enter(caller, math.MaxInt64, 0)
		stop()
		must(0, <-ended)
		if len(answered) == 0 {
			t.Error("the caller got no answer")
		}
	})
}

func TestAValidatorWhoseLoopIsStuckRefusesEverySend(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		others := newNetwork(t, 3)
		others.stop(0)
		n := others.open(0)
		ctx, stop := context.WithCancel(t.Context())
		ended, unstuck := make(chan error, 1), make(chan struct{})
		go func() { ended <- errors.Join(n.serve(ctx), n.daemon.Close()) }()
		defer func() { stop(); must(0, <-ended) }()
		time.Sleep(5 * time.Second)
		n.events <- func() { <-unstuck }

		// The first are checked and wait for the loop, the next are held, and the last find the lane closed.
		const sends = 20
		refusals := make(chan *api.Error, 2*sends)
		for range sends {
			n.Submit(others.sign(others.purchase(), 0), func(_ api.Acceptance, refusal *api.Error) { refusals <- refusal })
			time.Sleep(100 * time.Millisecond)
		}
		answered := len(refusals)
		close(unstuck)
		if time.Sleep(time.Second); answered != sends || len(refusals) != sends {
			t.Errorf("of %d sends, %d were answered while it was stuck, and %d in all", sends, answered, len(refusals))
		}
		for range len(refusals) {
			if refusal := <-refusals; refusal == nil || refusal.Code != api.CodeCutOff {
				t.Errorf("an answer is %v", refusal)
			}
		}
	})
}

// Without its hint a card costs every other validator three times as much to check, and no verdict would show that.
func TestTheHintThatTheDoorFindsReachesThePeers(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		others := newNetwork(t, 3)
		others.stop(0)
		peer := others.open(0)
		ctx, stop := context.WithCancel(t.Context())
		ended, watching, arrivals := make(chan error, 1), make(chan struct{}), make(chan body, 1)
		go func() { ended <- errors.Join(peer.serve(ctx), peer.daemon.Close()) }()
		defer func() { stop(); must(0, <-ended) }()
		others.pay(1, 0)
		peer.events <- func() {
			peer.bodies.check = func(batch *chain.Batch, arrived []body) func() {
				select {
				case arrivals <- arrived[0]:
				default:
				}
				return peer.bodies.verify(batch, arrived)
			}
			close(watching)
		}
		<-watching

		secret, card := chaintest.Card()
		purchase := others.purchase()
		purchase.Payer = card.Address()
		payments := []*chain.Payment{new(purchase.Unsigned(others.Genesis.Network.ID, 1, 1))}
		chaintest.Endorse(payments[0], secret, others.AccountKeys[0])
		others.eventually(func() error { _, err := others.send(1, payments[0]); return err })
		new(chain.Batch).VerifyPayments(payments)
		want := (&chain.SubBlock{Payments: []chain.Payment{*payments[0]}}).AppendHints(nil) // none without vector units
		if got := (<-arrivals).AppendHints(nil); !bytes.Equal(got, want) {
			t.Errorf("the peer got the hints %x, not %x", got, want)
		}
	})
}

// stoppedDoor returns a door whose clock the test sets, and whose workers do not run. Its lane is open until the given time.
func stoppedDoor(now *time.Duration, acceptUntil time.Duration) *door {
	n := &node{coarse: func() time.Duration { return *now }, daemon: new(daemon.Daemon)}
	n.latest.Store(&publication{view: consensus.View{AcceptUntil: acceptUntil}})
	return newDoor(n)
}

// widenWindow tells the door that its lane has delivered so much that only the queue of signature checks can restrain it.
func (d *door) widenWindow() {
	d.Observe(0, func(*admission.Limiter) health.Load { return health.Load{Sent: health.Flow{Rate: 1e6}} })
}

// knock offers a payment, and returns its refusal, or nil if it was let in.
func (d *door) knock() (refusal *api.Error) {
	d.enter(new(chain.Payment), func(_ api.Acceptance, r *api.Error) { refusal = r })
	return refusal
}

// The loop may be stuck, or the process may have been paused, so the door must go by its own clock.
func TestTheDoorRefusesOnceItsViewHasRunOut(t *testing.T) {
	now := time.Minute - 1
	d := stoppedDoor(&now, time.Minute)
	if refusal := d.knock(); refusal != nil || d.Inside() != 1 {
		t.Errorf("just in time, the refusal is %v and %d are inside", refusal, d.Inside())
	}
	now++
	if refusal := d.knock(); refusal == nil || refusal.Code != api.CodeCutOff || d.Inside() != 1 {
		t.Errorf("too late, the refusal is %v and %d are inside", refusal, d.Inside())
	}
}

// The limiter has yet to see any delay, so only the door's own queue can tell it of the rush.
func TestTheDoorLetsInNoMoreOfARushAfterAHaltThanItCanCheckInTime(t *testing.T) {
	const checksPerSecond = 10_000
	now := time.Minute
	d := stoppedDoor(&now, 0)
	d.widenWindow()
	d.pace.Add(0, 500*time.Millisecond, checksPerSecond/2)
	rush := func() (refused map[api.Code]int) {
		refused = map[api.Code]int{}
		for range 2 * checksPerSecond {
			if refusal := d.knock(); refusal != nil {
				refused[refusal.Code]++
			}
		}
		return refused
	}
	if refused := rush(); refused[api.CodeCutOff] != 2*checksPerSecond {
		t.Errorf("during the halt the refusals are %v", refused)
	}
	d.node.currentView().AcceptUntil = now + time.Second
	refused := rush()
	if inside := d.Inside(); inside < checksPerSecond/10 || inside > checksPerSecond/3 || refused[api.CodeCutOff] > 0 {
		t.Errorf("after the halt %d are inside, and the refusals are %v", inside, refused)
	}
}

func TestNoRequestWaitsForRoomInTheQueueOfALoopThatIsStuck(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		n, began := &node{mailbox: mailbox{events: make(chan func())}}, time.Now()
		if nonce := n.nextNonce(t.Context(), chain.Address{}); nonce != 0 || time.Since(began) > stuckAfter {
			t.Errorf("the nonce is %d after %v", nonce, time.Since(began))
		}
	})
}
