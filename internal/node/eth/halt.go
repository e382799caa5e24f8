package eth

import (
	"context"
	"time"
)

// shortHalt is for how long after it was last current a node holds calls, and queues transfers. An app takes any error
// around a payment for its failure, and pays again. Later the node is probably cut off alone, and sends its clients elsewhere.
const shortHalt = 20 * time.Second

// LongHalt is how long a node stands by a transfer whose hash it has given: it keeps it, and holds the questions about it. ethers waits no longer for an answer.
const LongHalt = 5 * time.Minute

func (s *Service) current() bool {
	_, current := s.Health()
	if current {
		s.lastCurrent.Store(int64(time.Since(s.started)))
	}
	return current
}

// haltLeft is how much longer a halt may last, and still be within a length. The node's start begins one.
func (s *Service) haltLeft(length time.Duration) time.Duration {
	return time.Duration(s.lastCurrent.Load()) + length - time.Since(s.started)
}

// LatelyCurrent reports whether the node is current, or in a short halt.
func (s *Service) LatelyCurrent() bool { return s.current() || s.haltLeft(shortHalt) > 0 }

// OutlastHalt waits for the end of a short halt, and reports whether the node is current.
func (s *Service) OutlastHalt(ctx context.Context) bool { return s.outlast(ctx, shortHalt) }

func (s *Service) outlast(ctx context.Context, halt time.Duration) bool {
	// Health can change while the replica does not, so no single wait is long.
	for ctx.Err() == nil && (s.current() || s.haltLeft(halt) > 0) {
		if s.await(ctx, min(briefWait, s.haltLeft(halt)), s.current) {
			return true
		}
	}
	return false
}

// fresh fails unless the node is current, or soon becomes so: Ethereum's answers have no way to say "stale".
func (s *Service) fresh(ctx context.Context) error {
	if !s.await(ctx, briefWait, s.current) {
		return ErrStale
	}
	return nil
}

// search calls look, which reports whether it has found what it wants in the chain. What is there needs no current node,
// but a "no" does. So search fails unless the node was current before its last look began.
func (s *Service) search(ctx context.Context, look func() (found bool)) error {
	wasCurrent := s.current()
	if look() || wasCurrent && s.current() {
		return nil
	}
	err := s.fresh(ctx)
	if err == nil {
		look()
	}
	return err
}
