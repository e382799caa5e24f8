package daemon

import (
	"context"

	"kestrel/chain"
	"kestrel/internal/node/monitor"
)

// traceShown tells the tracer of each partial block that is shown. It is woken as the subscribers' streams are.
func (d *Daemon) traceShown(ctx context.Context) {
	for shown := d.Replica.Tip(chain.Provisional).Seq; ctx.Err() == nil; {
		changed, seq := d.Replica.Changed(), d.Replica.Tip(chain.Provisional).Seq
		d.settings.Trace.NoteUpTo(monitor.Shown, shown, seq, 0)
		shown = seq
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}
