package validator

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"kestrel/chain"
	"kestrel/internal/protocol/chainlog"
	"kestrel/internal/protocol/consensus"
	"kestrel/internal/protocol/election"
	"kestrel/internal/state/store"
	"kestrel/internal/wait"
)

// An operator's commands reach a validator as files in its data folder, so whoever may
// change its data may give them. A validator removes all of them when it starts.
const (
	// trustFile asks a waiting validator to trust its disk. It replies in answerFile.
	trustFile, answerFile = "trust-requested", "trust-answered"
	// retiredFile says that the validator may have run on another host since it last ran here.
	retiredFile = "retired"
)

// stampFile goes with a permission for the first start, and stays until the chain has begun.
const stampFile = "first-start"

const (
	operatorPoll = 200 * time.Millisecond
	// A wait is logged once it has lasted firstWarning, which an ordinary start does not, and then every warningInterval.
	firstWarning, warningInterval = 3 * time.Second, 30 * time.Second
	// clockWarning is how far the wall clock may be from chain time before that is logged.
	clockWarning = time.Second
)

// InitDisk prepares a data folder for a network's first start. It refuses one that has been used, with chainlog.ErrDiskUsed.
// The permission lapses if the folder is restored from a copy, the host reboots, or permissionLifetime passes.
func InitDisk(data string, chainID chain.Hash) error {
	if store.HasSetAside(data) {
		return chainlog.ErrDiskUsed
	}
	s, err := store.Open(data, chainID)
	if err != nil {
		return err
	}
	if err = chainlog.PermitFirstStart(s); err == nil {
		err = stampPermission(data)
	}
	return errors.Join(err, s.Close())
}

// RetireDisk marks a stopped validator's data folder as no longer current, before its key moves to another host.
func RetireDisk(data string) error {
	return store.WhileClosed(data, func() error { return os.WriteFile(filepath.Join(data, retiredFile), nil, 0o644) })
}

// clearOrders removes the orders that were meant for earlier processes.
func (n *node) clearOrders() error {
	return errors.Join(removeIfPresent(filepath.Join(n.Data, trustFile)), removeIfPresent(filepath.Join(n.Data, retiredFile)))
}

func removeIfPresent(path string) error {
	if err := os.Remove(path); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return nil
}

// serveOperator logs what needs an operator's attention, and takes the order to trust the disk.
func (n *node) serveOperator(ctx context.Context) {
	waitWarning, callWarning, forkWarning, skewWarning := reminder{after: firstWarning}, reminder{after: firstWarning}, reminder{}, reminder{}
	for wait.For(ctx, operatorPoll) {
		view, now := n.currentView(), n.steady()
		if waitWarning.due(now, view.Wait.Missing > 0) {
			n.Log.Warn(n.describeWait(view.Wait, n.replica.Network()))
		}
		if callWarning.due(now, !view.Voting && n.awaitsCalls()) {
			n.Log.Warn("more unknown callers claim a later epoch than can be heard, and this validator may be waiting for them. If they are strangers, shut them out at the firewall")
		}
		if forkWarning.due(now, len(view.AcrossFork) > 0) {
			n.Log.Warn(describeSettledFork(view.AcrossFork))
		}
		n.post(n.tellOffer)
		if err := n.takeTrustOrder(ctx); err != nil {
			n.Log.Warn("cannot take an order to trust the disk", "error", err)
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

// describeWait says whom the validator waits for, and how to override that if it can be.
func (n *node) describeWait(w election.Wait, network *chain.Network) string {
	if w.NoChain && n.record.saysBegun() {
		return fmt.Sprintf("nobody in touch knows of any block, but the chain has begun, as %s records, so this validator has no permission to begin a chain. "+
			"Wait until its validators are in reach, or see 'Most disks are lost' in the runbook", n.recordPath())
	}
	if lapse := n.permissionLapse.Load(); w.NoChain && lapse != nil {
		return fmt.Sprintf("%s. This validator's permission has lapsed, because %v", describeFirstStart(w), *lapse)
	}
	if w.NoChain {
		return describeFirstStart(w)
	}
	if len(w.Stopped) > 0 {
		return fmt.Sprintf("validators [%s] have stopped for a restart of the chain, and vouch for nobody, so this one cannot rejoin without more of validators [%s]. "+
			"If its disk was never restored or replaced, run 'kestrel disk trust'. If the chain then stands still, submit that restart again, or else cancel it",
			listValidators(w.Stopped), listValidators(w.Absent))
	}
	notes := ""
	if len(w.Stuck) > 0 {
		notes = fmt.Sprintf(". Validators [%s] are running, but their disks are stuck", listValidators(w.Stuck))
	}
	if len(w.CutOff) > 0 {
		notes += fmt.Sprintf(". Validators [%s] are in touch and hold more than this one, but hear no majority. Mend their links. An order gives up what they hold only if --without names them", listValidators(w.CutOff))
	}
	if w.LacksMajority(network) {
		return fmt.Sprintf("a majority is missing: in touch with only %d of %d validators, and the chain needs %d. Bring back validators [%s]%s",
			network.Members()-len(w.Absent), network.Members(), network.Quorum(), listValidators(w.Absent), notes)
	}
	if len(w.Unsure) == 0 {
		return fmt.Sprintf("waiting to hear from at least %d more validators before voting", w.Missing)
	}
	if n.lacksRecord() && slices.Contains(w.Empty, n.self) {
		notes += fmt.Sprintf(". Whatever this disk holds, it counts as empty without the record %s", n.recordPath())
	}
	if n.awaitsOrder.Load() {
		notes += ". This disk is an old copy, and counts as empty until 'kestrel disk trust'. Start every read node first"
		if !slices.Contains(w.Empty, n.self) {
			w.Empty = slices.Sorted(slices.Values(append(slices.Clone(w.Empty), n.self)))
		}
	}
	if loss := n.describeLoss(n.replica.Tips().Locked.Seq); loss != "" {
		notes += ". " + loss
	}
	if len(w.Empty) > 0 && (n.steady() < linkTime || n.hasJustMet(w.Absent)) {
		notes += fmt.Sprintf(". But wait a moment: after a reboot or a long stop, sound disks count as empty for %v, while read nodes show what they hold", linkTime)
	}
	if len(w.Absent) == 0 {
		return fmt.Sprintf("validators [%s] have no data, and are a majority of epoch %d, the latest that this node knows of. If the validators have been changed since, "+
			"wait until the present ones are in reach. If not, final blocks may have been lost with those disks: see 'Most disks are lost' in the runbook%s", listValidators(w.Empty), network.Epoch, notes)
	}
	if len(w.Empty) > 0 {
		notes += fmt.Sprintf(". The disks of validators [%s] are empty, or far behind", listValidators(w.Empty))
	}
	return fmt.Sprintf("waiting for at least %d more of validators [%s] before voting: they may hold final blocks that nobody in touch remembers, "+
		"since validators [%s] have restarted, or been without their keys, and cannot show that their disks are current. If the absent ones cannot be brought back, "+
		"the operators of the restarted ones can run 'kestrel disk trust', which may undo final payments if a disk is old or empty%s", w.Missing, listValidators(w.Absent), listValidators(w.Unsure), notes)
}

// describeFirstStart is for a validator that cannot tell a new network from one whose other validators are out of reach.
func describeFirstStart(w election.Wait) string {
	text := "nobody in touch knows of any block."
	if len(w.Absent) > 0 {
		text += fmt.Sprintf(" Waiting for validators [%s] of the genesis.", listValidators(w.Absent))
	}
	if len(w.Empty) > 0 {
		text += fmt.Sprintf(" Validators [%s] have empty disks and no permission to begin a chain. If this network has run before, wait until its present "+
			"validators are in reach. Only if it has never run, stop these, run 'kestrel disk init' for each, and start them again.", listValidators(w.Empty))
	}
	return strings.TrimSuffix(text, ".")
}

// describeSettledFork says that the validator cannot catch up with the others, and what to do.
func describeSettledFork(others []chain.Validator) string {
	return fmt.Sprintf("on another side of a settled fork than validators [%s], and will never join their chain. If theirs is the chosen side, "+
		"stop every node of this side, read nodes too, and empty them all before starting any again", listValidators(others))
}

// listValidators writes rising indexes with their runs shortened, such as "0-5, 9".
func listValidators(list []chain.Validator) string {
	var runs []string
	for len(list) > 0 {
		length := 1
		for length < len(list) && list[length] == list[length-1]+1 {
			length++
		}
		run := fmt.Sprint(list[0])
		if length > 1 {
			run += fmt.Sprint("-", list[length-1])
		}
		runs, list = append(runs, run), list[length:]
	}
	return strings.Join(runs, ", ")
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
