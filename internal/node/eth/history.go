package eth

import (
	"context"
	"errors"
	"time"

	"kestrel/chain"
	"kestrel/internal/state/replica"
	"kestrel/internal/wait"
)

// A hash does not say how old its transfer is. So to a node without the whole history,
// one that executed long ago looks like one that has yet to arrive, and it must not call either null on its own word.

const (
	// arrivalWait is how long such a node waits for a transfer, if nobody can say that it is new. It outlasts a dropped send and its repeat.
	arrivalWait = 5 * time.Second
	// recallInterval is how often it asks meanwhile. The first pause is most often enough for the transfer to come.
	recallInterval = 250 * time.Millisecond
)

// absentFromPast reports whether another node says that a transfer had not executed by a locked partial block.
func (s *Service) absentFromPast(ctx context.Context, hash chain.Hash, locked uint64) bool {
	meter(ctx, frameCost)
	return s.Absent != nil && s.Absent(ctx, hash, locked+1)
}

// beyondHistory calls find until its error is not replica.ErrPruned. It returns nil for a transfer that another node knows to be new.
func (s *Service) beyondHistory(ctx context.Context, hash chain.Hash, find func() (any, error)) (any, error) {
	for began, pause := time.Now(), recallInterval; ; pause *= 2 {
		locked := s.Replica.Tips().Locked.Seq
		result, err := find()
		switch {
		case !errors.Is(err, replica.ErrPruned):
			return result, err
		case pause > recallInterval && s.absentFromPast(ctx, hash, locked):
			return nil, nil
		case !s.current():
			return nil, ErrStale
		case time.Since(began) >= arrivalWait || !wait.For(ctx, min(pause, time.Second)):
			return nil, err
		}
	}
}
