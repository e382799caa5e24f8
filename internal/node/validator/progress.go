package validator

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"kestrel/chain"
	"kestrel/internal/protocol/consensus"
)

// progressInterval is how often the progress is synced. It is written at once, so only a loss of power can set it back.
const progressInterval = time.Second

// A progressFile notes a seq that the validator has locked and synced. A disk that lacks it is an old copy, and the chain is never resumed from less.
//
// It vouches for nothing, so it may be missing, damaged or out of date, and nothing waits for a write of it.
type progressFile struct {
	recordFile[progressRecord]
	log     *slog.Logger
	latest  atomic.Uint64
	signers atomic.Pointer[signers]
	changed chan struct{}
}

func openProgress(prefix string, chainID chain.Hash, log *slog.Logger) *progressFile {
	p := &progressFile{log: log, changed: make(chan struct{}, 1)}
	p.signers.Store(new(signers))
	p.path = recordPath(prefix, chainID, "last")
	return p
}

type progressRecord struct {
	_      uint64
	Locked uint64
	// Signers are those of the note too. Earlier builds write zeros here.
	Signers signers
}

// addSigners is called before any of them may vote. One goroutine at a time calls it.
func (p *progressFile) addSigners(more signers) { p.signers.Store(new(p.signers.Load().with(more))) }

// follow is called after each step of the loop.
func (p *progressFile) follow(view *consensus.View) {
	if view.Progress.Locked > p.latest.Load() {
		p.latest.Store(view.Progress.Locked)
		nudge(p.changed)
	}
}

// keep saves the seq whenever it has risen, and once more when the context ends.
func (p *progressFile) keep(ctx context.Context) {
	tick := time.NewTicker(progressInterval)
	defer tick.Stop()
	var synced uint64
	for warning, began, stopping := (reminder{}), time.Now(), false; p.path != "" && !stopping; {
		durably := true
		select {
		case <-p.changed:
			durably = synced == 0
		case <-tick.C:
		case <-ctx.Done():
			stopping = true
		}
		locked := p.latest.Load()
		if locked == synced {
			continue
		}
		err := unlessHung(ctx, func() error { return p.write(progressRecord{Locked: locked, Signers: *p.signers.Load()}, durably) })
		switch {
		case err != nil && ctx.Err() != nil:
			return
		case warning.due(time.Since(began), err != nil):
			p.log.Warn("cannot note how far this validator has locked, so a cold start might not notice a loss; make record-dir writable", "error", err)
		case err == nil && durably:
			synced = locked
		}
	}
}
