package validator

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"kestrel/chain"
	"kestrel/internal/protocol/consensus"
	"kestrel/internal/state/store"
	"kestrel/internal/wait"
)

// An operator's commands reach a validator as files in its data folder, so whoever may
// change its data may give them. A validator removes all of them when it starts.
const (
	// orderFile asks a waiting validator to resume the chain. It replies in answerFile.
	orderFile, answerFile = "resume-requested", "resume-answered"
	// retiredFile says that the validator may have run on another host since it last ran here, unless it names the present tenure.
	retiredFile = "retired"
)

const (
	operatorPoll = 200 * time.Millisecond
	// A wait is logged once it has lasted firstWarning, which an ordinary start does not, and then every warningInterval.
	firstWarning, warningInterval = 3 * time.Second, 30 * time.Second
	// clockWarning is how far the wall clock may be from chain time before that is logged.
	clockWarning = time.Second
)

// RetireDisk marks a stopped validator's data folder as no longer current, before its key moves to another host.
func RetireDisk(data string) error {
	return store.WhileClosed(data, func() error {
		if err := endTenure(data); err != nil {
			return err
		}
		return os.WriteFile(filepath.Join(data, retiredFile), nil, 0o644)
	})
}

func isRetired(data string) bool {
	_, err := os.Stat(filepath.Join(data, retiredFile))
	return !errors.Is(err, os.ErrNotExist)
}

// clearOrders removes the orders that were meant for earlier processes.
func (n *node) clearOrders() error {
	return errors.Join(removeIfPresent(filepath.Join(n.Data, orderFile)), removeIfPresent(filepath.Join(n.Data, retiredFile)))
}

func removeIfPresent(path string) error {
	if err := os.Remove(path); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return nil
}

// serveOperator logs what needs an operator's attention, and takes the order to resume the chain.
func (n *node) serveOperator(ctx context.Context) {
	waitWarning, callWarning, skewWarning := reminder{after: firstWarning}, reminder{after: firstWarning}, reminder{}
	var listed listing
	defer n.relistVouchers(&listed)
	for running := true; running; running = wait.For(ctx, operatorPoll) {
		view, now := *n.currentView(), n.steady()
		n.relistVouchers(&listed)
		if waitWarning.due(now, view.Wait.Waiting()) {
			n.Log.Warn(view.Wait.Describe(n.replica.Network()))
		}
		if callWarning.due(now, !view.Voting && n.calls.isOpen(now)) {
			n.Log.Warn("more unknown callers claim a later epoch than can be heard, and this validator may be waiting for them. If they are strangers, shut them out at the firewall")
		}
		if err := answerOrder(ctx, n.Data, n.resume); err != nil {
			n.Log.Warn("cannot take an order to resume the chain", "error", err)
		}
		n.logLoad(ctx, &view)
		if off := n.clockError(view); skewWarning.due(now, off.Abs() > clockWarning) {
			n.Log.Warn("this host's clock is not at chain time; payments are not affected", "ahead_by", off.Round(time.Millisecond).String())
		}
	}
}

// logLoad traces what admission sees, for an operator who wants to know why payments are refused.
func (n *node) logLoad(ctx context.Context, view *consensus.View) {
	if n.Log.Enabled(ctx, slog.LevelDebug) {
		tips := n.replica.Tips()
		var sent, received uint64
		for v := range chain.Validator(n.replica.Network().Size()) {
			if v != n.self {
				tcp, udp := n.mesh.Traffic(v)
				sent, received = sent+tcp.Sent+udp.Sent, received+tcp.Received+udp.Received
			}
		}
		n.Log.Debug("load", "delay_ms", view.Load.Backlog.Milliseconds(), "lateness_ms", view.Load.Received.Lateness.Milliseconds(), "lane_delay_ms", view.Load.Sent.Lateness.Milliseconds(),
			"throughput", int(view.Load.Throughput), "limit", int(n.door.Limit()), "repairs", view.Counts.Repairs,
			"queue_ms", view.Queue.Milliseconds(), "fetched", view.Counts.Fetched, "peers", view.Peers, "round", view.Term.Round(), "shown", tips.Shown.Seq, "locked", tips.Locked.Seq,
			"sent_bytes", sent, "received_bytes", received)
	}
}

// clockError returns how far the host's wall clock is ahead of chain time.
func (n *node) clockError(view consensus.View) time.Duration {
	if !view.ClockRunning {
		return 0
	}
	return n.Now().Sub(time.Unix(0, int64(n.steady()+view.ChainOffset)))
}

// A reminder is due once a condition has lasted for a while, and then every warningInterval.
type reminder struct {
	after  time.Duration
	active bool
	next   time.Duration
}

func (r *reminder) due(now time.Duration, condition bool) bool {
	if condition && !r.active {
		r.next = now + r.after
	}
	if r.active = condition; !condition || now < r.next {
		return false
	}
	r.next = now + warningInterval
	return true
}
