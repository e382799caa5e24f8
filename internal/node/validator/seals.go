package validator

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/protocol/seal"
	"kestrel/internal/protocol/signstate"
	"kestrel/internal/protocol/wire"
	"kestrel/internal/wait"
)

const (
	// sealMessagesPerPeer is how many of one peer's messages may wait for the sealer's next step.
	sealMessagesPerPeer = 16
	// quickSync is the longest sync that sealing may begin by itself. A vote could have to wait for it.
	quickSync = 10 * time.Millisecond
	// reportPatience is how long a question for the reports waits for the note of the end.
	reportPatience = 2 * time.Second
)

// sealing drives a seal.Sealer on a goroutine of its own, so that neither the loop nor a peer's link ever waits for it.
type sealing struct {
	node *node
	wake chan struct{}
	// riders takes a channel for the result of the core's next sync.
	riders chan chan error
	// final and newKey are as the loop last woke us for them.
	final  uint64
	newKey bool
	notes  recordFile[seal.Note]
	// noted says that the validator has a whole note, and has saved that.
	noted atomic.Bool
	// remembers and reporters are as in seal.Sealer.
	remembers atomic.Bool
	reporters atomic.Pointer[[]chain.PrivateKey]
	// reports are signed once, since anyone may ask for them and the key may be in an HSM.
	reports atomic.Pointer[[]api.Report]

	mu      sync.Mutex
	inbox   []seal.Received
	byPeer  [chain.MaxValidators]uint8
	awaited int
}

func newSealing(n *node) *sealing {
	return &sealing{node: n, wake: make(chan struct{}, 1), riders: make(chan chan error)}
}

// followLoop is called after each step of the loop, once its view is published.
func (s *sealing) followLoop() {
	if final, newKey := s.node.replica.Tip(chain.Final).Seq, s.node.currentView().NewKey; final != s.final || newKey != s.newKey {
		s.final, s.newKey = final, newKey
		nudge(s.wake)
	}
}

// receive wakes the sealer only for the signature that may complete a round. Waking it for each would cost more than checking them.
func (s *sealing) receive(from chain.Validator, data []byte) error {
	m, err := seal.Decode(from, data)
	if err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.byPeer[from] == sealMessagesPerPeer {
		return nil
	}
	s.byPeer[from]++
	if s.inbox = append(s.inbox, m); len(s.inbox) >= s.awaited || !m.IsSignature() {
		nudge(s.wake)
	}
	return nil
}

func (s *sealing) takeInbox() (messages []seal.Received) {
	s.mu.Lock()
	defer s.mu.Unlock()
	messages, s.inbox = s.inbox, nil
	clear(s.byPeer[:])
	return messages
}

func (s *sealing) await(signatures int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.awaited = signatures; len(s.inbox) >= signatures {
		nudge(s.wake)
	}
}

// Send implements wire.Sender. A validator without links gives its handover's votes in its calls instead.
func (s *sealing) Send(to chain.Validator, class wire.Class, message []byte) {
	if n := s.node; n.running.Load() {
		n.Send(to, class, message)
	}
}

func (s *sealing) run(ctx context.Context) error {
	n, timer := s.node, time.NewTimer(seal.Interval)
	defer timer.Stop()
	warning, saved := reminder{after: firstWarning}, seal.Note{}
	for sealer := seal.New(n.replica.Chain, s, n.recalled.Note); ctx.Err() == nil; {
		view := n.currentView()
		sealer.Step(n.steady(), seal.Standing{Keys: n.seat.Load().private, CaughtUp: view.Voting, NewKey: view.NewKey, Committed: view.Locked}, s.takeInbox())
		s.reporters.Store(new(sealer.Reporters()))
		if s.remembers.Store(sealer.Remembers()); warning.due(n.steady(), view.Voting && (!sealer.Sure() || s.forgotEnd(sealer))) {
			n.Log.Warn(s.describeDoubt(sealer))
		}
		if sealer.BeginSync() {
			if err := s.sync(); err != nil {
				return fmt.Errorf("stopping, because a sync failed: %w", err)
			}
			if err := s.saveNote(ctx, sealer.Note(), &saved); err == nil {
				sealer.Synced()
			} else if ctx.Err() == nil {
				return err
			}
			continue
		}
		s.noted.Store(sealer.Sure())
		s.await(sealer.Awaited())
		timer.Reset(seal.Interval)
		select {
		case <-s.wake:
		case <-timer.C:
		case <-ctx.Done():
		}
	}
	return nil
}

// signedReports implements rpc.Config.Reports.
func (s *sealing) signedReports() []api.Report {
	if signed := s.reports.Load(); signed != nil {
		return *signed
	}
	if s.node.forgetful() || s.node.replica.Ending().End() == nil {
		return nil
	}
	signed := s.node.replica.Seals().SignReports(s.awaitReporters())
	if signed != nil {
		s.reports.Store(&signed)
	}
	return signed
}

// awaitReporters gives the sealer a moment to note the end, since an export may follow that at once.
func (s *sealing) awaitReporters() []chain.PrivateKey {
	if !s.node.replica.Network().Protocol.Rules().Seals {
		return s.node.seat.Load().private
	}
	for began := time.Now(); time.Since(began) < reportPatience; time.Sleep(seal.Interval / 10) {
		if keys := s.reporters.Load(); keys != nil && *keys != nil {
			return *keys
		}
	}
	return nil
}

func (s *sealing) forgotEnd(sealer *seal.Sealer) bool {
	return sealer.Note().Ended() && s.node.replica.Ending().End() == nil
}

const cannotNote = "cannot note what this validator pledges, so it takes no part in sealing; make record-dir writable"

// saveNote saves the note in the anchor. Without one, it tries until the note has replaced the saved one, or the context ends.
func (s *sealing) saveNote(ctx context.Context, note seal.Note, saved *seal.Note) error {
	if s.node.anchor != nil {
		return s.node.updateAnchor(ctx, func(state *signstate.State) { state.Note = note })
	}
	for warning, binds := (reminder{}), note.Binds(*saved); ; {
		err := unlessHung(ctx, func() error { return s.notes.write(note, binds) })
		if err == nil {
			*saved = note
			return nil
		}
		if !wait.For(ctx, seal.Interval) {
			return ctx.Err()
		}
		if warning.due(s.node.steady(), true) {
			s.node.Log.Warn(cannotNote, "error", err)
		}
	}
}

func (s *sealing) describeDoubt(sealer *seal.Sealer) string {
	const until = ", so it takes no part in sealing until over two thirds of the validators pledge its chain without it"
	place := cmp.Or(s.node.Anchor, s.notes.path)
	if s.forgotEnd(sealer) {
		return "this validator has seen its chain end, as " + place + " shows, so it takes no part in sealing: show it the end again"
	}
	if sealer.SignedElsewhere() {
		return "this validator has pledged a block that is not on its chain, or whose hash it has yet to fetch, as " + place + " shows" + until + ": see 'A fork' in docs/recovery.md"
	}
	return "this validator has no note of what its keys have pledged" + until + ". If they cannot, replace it with a new key: see 'Lost disks' in docs/seals.md"
}

// sync makes the store durable. On a slow disk it waits for the next vote's sync to do that, unless the chain stands still.
func (s *sealing) sync() error {
	if s.node.syncs.Latest() > quickSync {
		done := make(chan error, 1)
		select {
		case s.riders <- done:
			return <-done
		case <-time.After(2 * chain.SlotDuration):
		case <-s.node.done:
		}
	}
	return s.node.store.Sync()
}

// syncWithRider syncs the store for the core, and for the sealer too if that is waiting.
func (s *sealing) syncWithRider() (err error) {
	select {
	case done := <-s.riders:
		defer func() { done <- err }()
	default:
	}
	return s.node.store.Sync()
}
