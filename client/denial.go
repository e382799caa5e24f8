package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/wait"
)

// A DeniedError means that the key has no authority for the purchase. It wraps the reason, so errors.Is(err, chain.OverBudget) works.
//
// That is the nodes' word about the key, and leaves the purchase undecided: another key of the account can still pay it, and
// a node that lies may have passed it on. Keep the purchase, and pay that again. After its expiry that gives a proven answer.
type DeniedError struct {
	ID     chain.ID
	Reason chain.Denial
}

func (e *DeniedError) Error() string { return fmt.Sprintf("denied: %v", e.Reason) }

func (e *DeniedError) Unwrap() error { return e.Reason }

// A denial is reported once it has lasted this long, at one node after another. A node can lag almost a second behind an authorization
// before it calls itself stale. And an earlier send may be executing, which takes longer to rule out.
const (
	denialLasts           = 2 * chain.SlotDuration
	denialLastsAfterASend = 4 * chain.SlotDuration
	denialPause           = denialLasts / 4
)

var errDenialInDoubt = errors.New("a node says that the key has no authority")

// A denials follows the refusals of one purchase's sends for their key.
type denials struct {
	// The present run of them lasts from first to latest. first is zero if the latest send was not denied.
	first, latest time.Time
	// open counts the sends that may have reached a lane, and are not known to be dropped.
	open int
}

func (d *denials) running() bool { return !d.first.IsZero() }

// weigh takes the result of a send. It returns nil unless that is a denial, and otherwise a *DeniedError or errDenialInDoubt.
func (d *denials) weigh(id chain.ID, result error) error {
	refusal, refused := errors.AsType[*api.Error](result)
	if !refused || refusal.Code.Denial() == 0 {
		if d.first = (time.Time{}); !refused || !refusal.Refused() {
			d.open++
		}
		return nil
	}
	if d.latest = time.Now(); d.first.IsZero() {
		d.first = d.latest
	}
	if lasted := d.latest.Sub(d.first); lasted >= denialLastsAfterASend || lasted >= denialLasts && d.open == 0 {
		return &DeniedError{ID: id, Reason: refusal.Code.Denial()}
	}
	return errDenialInDoubt
}

// pause waits until it is time to send again.
func (d *denials) pause(ctx context.Context) { wait.For(ctx, denialPause-time.Since(d.latest)) }

func isDenied(err error) bool {
	_, denied := errors.AsType[*DeniedError](err)
	return denied
}

// isDenial includes one that is not believed yet.
func isDenial(err error) bool { return isDenied(err) || errors.Is(err, errDenialInDoubt) }
