package validator

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"kestrel/internal/lab/chaintest"
	"kestrel/internal/node/daemon"
	"kestrel/internal/state/replica"
)

func TestAReplayDoesNotCountAgainstItsPayer(t *testing.T) {
	alone := &network{Network: chaintest.NewNetwork(1, 2, 0), t: t, peers: []string{"127.0.0.1:0"}, members: []*member{{dir: t.TempDir()}}}
	n := &node{Config: alone.config(0), started: time.Now(), events: make(chan func(), maxEvents)}
	must(daemon.Open(n.Settings, replica.Options{}, n.load))
	ctx, cancel := context.WithCancel(t.Context())
	ended := make(chan error)
	go func() { ended <- errors.Join(n.serve(ctx), n.daemon.Close()) }()
	defer func() { cancel(); must(0, <-ended) }()

	var first, replay admission
	alone.eventually(func() error {
		payment, done := alone.sign(alone.purchase(), 0), make(chan struct{})
		n.events <- func() { first, replay = admit(n.core, payment), admit(n.core, payment); close(done) }
		if <-done; first.refusal != nil {
			return fmt.Errorf("refused: %w", first.refusal)
		}
		return nil
	})
	if !first.placed || replay.placed || replay.refusal != nil || replay.acceptance != first.acceptance {
		t.Errorf("the payment got %+v, and its replay %+v", first, replay)
	}
}
