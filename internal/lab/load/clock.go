package load

import (
	"context"
	"fmt"
	"time"

	"kestrel/internal/lab/devnet"
	"kestrel/internal/wait"
)

// measureChainAhead returns how far chain time is ahead of this host's clock, according to the first validator that is current.
// A load measures that only once. If it followed the chain's time, it would hide a chain whose time jumps during the run.
func measureChainAhead(ctx context.Context, config *Config) time.Duration {
	askers := newCrew(ctx)
	defer askers.stop()
	answers := make(chan time.Duration, len(config.Validators))
	for _, validator := range config.Validators {
		askers.run(func(ctx context.Context) {
			for again := true; again; again = wait.For(ctx, retryInterval) {
				if ahead, err := askChainAhead(ctx, validator); err == nil {
					answers <- ahead
					return
				}
			}
		})
	}
	select {
	case ahead := <-answers:
		return ahead
	case <-time.After(attachPatience):
		fmt.Fprintln(config.Progress, "no validator is current, so this host's clock stands in for chain time")
	case <-ctx.Done():
	}
	return 0
}

func askChainAhead(ctx context.Context, validator Endpoint) (time.Duration, error) {
	ctx, cancel := context.WithTimeout(ctx, dialPatience)
	defer cancel()
	conn, err := validator.dial(ctx)
	if err != nil {
		return 0, err
	}
	defer conn.Close()
	return devnet.ChainAhead(ctx, conn)
}

// chainTime returns the chain's time so long after the schedule's start.
func (l *Load) chainTime(at time.Duration) time.Time { return l.Start().Add(at + l.chainAhead) }

// whenChainReaches returns how long after the schedule's start the chain has this time.
func (l *Load) whenChainReaches(t time.Time) time.Duration { return l.since(t) - l.chainAhead }
