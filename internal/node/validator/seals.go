package validator

import (
	"context"
	"fmt"
	"sync"
	"time"

	"kestrel/chain"
	"kestrel/internal/protocol/seal"
	"kestrel/internal/protocol/wire"
)

const (
	// sealMessagesPerPeer is how many of one peer's messages may wait for the sealer's next step.
	sealMessagesPerPeer = 16
	// quickSync is the longest sync that sealing may begin by itself. A vote could have to wait for it.
	quickSync = 10 * time.Millisecond
)

// sealing drives a seal.Sealer on a goroutine of its own, so that neither the loop nor a peer's link ever waits for it.
type sealing struct {
	node *node
	wake chan struct{}
	// riders takes a channel for the result of the core's next sync.
	riders chan chan error
	// final is the seq that the loop last woke us for.
	final uint64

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
	if final := s.node.replica.Tip(chain.Final).Seq; final != s.final {
		s.final = final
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
	if n := s.node; n.running.Load() && n.currentView().KnowsSeals[to] {
		n.Send(to, class, message)
	}
}

func (s *sealing) run(ctx context.Context) error {
	n, timer := s.node, time.NewTimer(seal.Interval)
	defer timer.Stop()
	for sealer := seal.New(n.replica, s); ctx.Err() == nil; {
		view := n.currentView()
		sealer.Step(n.steady(), seal.Standing{Keys: n.seat.Load().private, CaughtUp: view.Voting, Committed: view.Locked}, s.takeInbox())
		if sealer.BeginSync() {
			if err := s.sync(); err != nil {
				return fmt.Errorf("stopping, because a sync failed: %w", err)
			}
			sealer.Synced()
			continue
		}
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
