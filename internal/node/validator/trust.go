package validator

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"kestrel/chain"
	"kestrel/internal/protocol/consensus"
	"kestrel/internal/protocol/election"
	"kestrel/internal/state/fsync"
	"kestrel/internal/wait"
)

// orderLifetime is how long an order to trust a disk stands. The validator may need a moment to hear from its peers.
const orderLifetime = 5 * time.Second

// linkTime is how long a read node may take to link to a validator that has come back, and to prove its lock.
const linkTime = 6 * time.Second

// longestEarly bounds the wait for a refusal that should pass.
const longestEarly = time.Minute

// A trustOrder is the contents of trustFile.
type trustOrder struct {
	// Until ends an order whose command was killed. It also tells this order from others.
	Until   time.Time
	Without []chain.Validator
}

// A trustAnswer is the contents of answerFile.
type trustAnswer struct {
	Until time.Time
	// Refusal is empty if the validator has obeyed, and Outcome then says what it has done.
	Refusal, Outcome string
	// Early says that the refusal is errTooEarly, and so will pass.
	Early bool
}

// errTooEarly keeps a validator that goes on without others from voting while another host may hold a valid marker for its seat.
// Too few peers then learn of its incarnation for that host to be sure of meeting one.
// It also gives read nodes time to show what they hold.
var errTooEarly = errors.New("the validator has only just started, met another, or lost a read node")

// TrustDisk tells the validator that is waiting on this data folder to go on with its disk as it is, and returns what it has done.
// If the disk is empty, or known to be old, every absent validator must be named. The order lasts for one start only, and may undo final payments.
// If any are absent, it takes effect only once the validator has run for consensus.MarkerLifetime.
// The others must have been in touch for linkTime, and a read node that showed more must have been gone for returnTime. The call waits for these.
func TrustDisk(ctx context.Context, data string, without ...chain.Validator) (outcome string, err error) {
	request, reply := filepath.Join(data, trustFile), filepath.Join(data, answerFile)
	order := trustOrder{Until: time.Now().Add(orderLifetime), Without: without}
	if err := writeJSON(request, order); err != nil {
		return "", err
	}
	defer os.Remove(request)
	defer os.Remove(reply)
	var answer trustAnswer
	for began := time.Now(); time.Since(order.Until) < 2*operatorPoll && wait.For(ctx, operatorPoll/4); {
		switch {
		case readJSON(reply, &answer) != nil || !answer.Until.Equal(order.Until):
		case answer.Refusal == "":
			return answer.Outcome, nil
		case answer.Early && time.Until(order.Until) < orderLifetime/2 && time.Since(began) < longestEarly:
			order.Until = time.Now().Add(orderLifetime)
			if err := writeJSON(request, order); err != nil {
				return "", err
			}
		}
	}
	if ctx.Err() == nil && answer.Until.Equal(order.Until) {
		return "", fmt.Errorf("nothing was changed: %s", answer.Refusal)
	}
	return "", fmt.Errorf("no validator with a seat has answered on %s. If one is running there, its log says whether it took the order, and 'kestrel status' what it waits for", data)
}

// takeTrustOrder answers the order in the data folder, if there is one. One that it refuses stays, in case things change.
func (n *node) takeTrustOrder(ctx context.Context) error {
	var order trustOrder
	request := filepath.Join(n.Data, trustFile)
	if err := readJSON(request, &order); errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil || time.Now().After(order.Until) {
		return errors.Join(err, removeIfPresent(request))
	}
	decided := make(chan trustAnswer, 1)
	n.post(func() {
		answer := trustAnswer{Until: order.Until}
		if outcome, err := n.trustDisk(order); err != nil {
			answer.Refusal, answer.Early = err.Error(), errors.Is(err, errTooEarly)
		} else {
			answer.Outcome = outcome
			n.Log.Warn("trusting this disk on the operator's word; if it is old or empty, final payments may be undone")
		}
		decided <- answer
	})
	select {
	case answer := <-decided:
		if answer.Refusal == "" {
			_ = os.Remove(request) // The command does so too, and the order soon ends by itself.
		}
		return writeJSON(filepath.Join(n.Data, answerFile), answer)
	case <-ctx.Done():
		return nil
	}
}

// trustDisk obeys an order, or says why not. It runs on the loop.
func (n *node) trustDisk(order trustOrder) (outcome string, err error) {
	w, network := n.core.View().Wait, n.replica.Network()
	holder, locked := n.latestOffer()
	beyond, _ := n.Awaits()
	switch {
	case time.Now().After(order.Until):
		return "", errors.New("the validator was too slow to take the order")
	case n.replica.Consented() != 0:
		n.replica.TrustConsent()
		return "The validator has stopped for a restart of the chain, and will now repeat its consent.", nil
	case !slices.Contains(w.Unsure, n.self):
		return "", errors.New("this validator's disk is not in doubt, or it needs no help; 'kestrel status' says what it waits for")
	case w.NoChain || w.LacksMajority(network) && len(w.Stopped) == 0:
		return "", errors.New(n.describeWait(w, network))
	case locked > beyond && n.replica.Forks().CannotTellSide(locked):
		return "", fmt.Errorf("%s has locked partial blocks that this validator lacks. It will not take them: they may be of either side of the settled fork, "+
			"and it holds no block from after the settlement to tell by. Unless another validator takes them, see 'Most disks are lost' in the runbook", holder)
	case locked > beyond:
		return "", fmt.Errorf("%s has locked partial block %d, and this validator has been able to fetch only up to %d. Going on would undo what it holds, "+
			"and then halt the chain on a fork. Wait while the blocks are handed back, and see 'Most disks are lost' in the runbook", holder, locked, n.replica.Tips().Locked.Seq)
	case len(w.Absent) > 0 && n.Clock.Uptime()-n.startedAt <= consensus.MarkerLifetime, n.awaitsReadNodes(w.Absent), n.lacksOffered() && n.steady() < n.offers.returnsBy:
		return "", errTooEarly
	case n.doubtsSide():
		return "", fmt.Errorf("this validator has voted since the fork was settled, but its disk holds nothing from since then, and so may be of the side that lost. "+
			"Compare its last block with a node of the chosen side, or with the evidence that you kept. Only if it is of that side, remove %s and start the validator again", n.recordPath())
	}
	return n.obey(order, w.Absent)
}

// obey carries out an order that nothing stands against, and says what that gives up.
func (n *node) obey(order trustOrder, absent []chain.Validator) (outcome string, err error) {
	outcome, err = n.giveWord(order.Without, absent)
	if errors.Is(err, election.ErrDiskNotInDoubt) && (n.lacksOffered() || n.copyNeedsOrder()) { // only that has held it back
		outcome, err, n.copyAccepted = "The validator now counts its disk as it is.", nil, true
	}
	if err != nil {
		return "", err
	}
	if n.copyAccepted || n.diskLacksBlocks() {
		n.core.AcceptCopy()
	}
	if n.lacksOffered() {
		n.offers.givenUp = n.offers.latest.Seq
		outcome += fmt.Sprintf(" It gives up what a read node had shown, up to partial block %d.", n.offers.givenUp)
	}
	if loss := n.describeLoss(n.replica.Tips().Locked.Seq); loss != "" {
		outcome += " " + loss + "."
	}
	return outcome, nil
}

// copyNeedsOrder reports whether the disk is known to have forgotten something, which no operator has given up. It runs on the loop.
// A node that is down may hold that, so no wait is long enough. A restart since the validator's last lock has said what to keep.
func (n *node) copyNeedsOrder() bool {
	restart := n.replica.Network().LastRestart()
	return n.onACopy && !n.copyAccepted && (restart == nil || restart.Epoch <= n.recordedEpoch)
}

// diskLacksBlocks reports whether the disk is known to be behind what was once locked, which the core cannot see.
// Nobody can vouch for it, so an order must name the absent validators, as for an empty one. It runs on the loop.
func (n *node) diskLacksBlocks() bool {
	return n.record != nil && !n.hasVoted && (n.onACopy || n.lacksOffered())
}

// giveWord passes an order on to the core, and puts the result into words.
func (n *node) giveWord(without, absent []chain.Validator) (outcome string, err error) {
	unnamed := slices.DeleteFunc(slices.Clone(absent), func(v chain.Validator) bool { return slices.Contains(without, v) })
	if len(unnamed) > 0 && n.diskLacksBlocks() {
		err = fmt.Errorf("an old disk counts as empty, so %w", &election.AbsentError{Absent: unnamed})
	} else {
		err = n.core.TrustDisk(without...)
	}
	if unnamed, ok := errors.AsType[*election.AbsentError](err); ok {
		return "", fmt.Errorf("%w. Bring them back. Only if they are gone for good, name them with --without, such as --without %d", err, unnamed.Absent[0])
	}
	if len(absent) == 0 {
		return "The validator has written its empty disk off. Once enough have, and while all are in touch, the chain goes on from the longest log that any has.", err
	}
	return fmt.Sprintf("The validator now trusts its disk, and no longer waits for validators [%s]. The chain resumes once enough validators are sure of theirs.", listValidators(absent)), err
}

// diskAwaitsReadNodes reports whether the disk may be an old copy, and a read node may still hand back more. It runs on the loop.
// If most disks are such copies, they would otherwise resume the chain at once, and undo what an empty disk would have got back.
// A snapshot of the last moments looks like the disk itself after a reboot, so every unproven disk waits, and a known copy does until its operator's order.
func (n *node) diskAwaitsReadNodes() bool {
	if n.record == nil || n.hasVoted {
		return false
	}
	view := n.currentView()
	n.hasVoted = view.Voting
	absent := absentIn(&view, n.replica.Network().Voters(), n.self)
	n.awaitsOrder.Store(n.copyNeedsOrder() && view.DiskCounts && !view.Voting)
	return n.copyNeedsOrder() || n.needsOffered(absent) || n.awaitsReadNodes(absent)
}

// absentIn returns the validators that are no witnesses. The view's Wait alone names none once the others are enough.
func absentIn(view *consensus.View, voters []chain.Validator, self chain.Validator) (absent []chain.Validator) {
	for _, v := range voters {
		if v != self && !view.Live[v] || slices.Contains(view.Wait.Absent, v) {
			absent = append(absent, v)
		}
	}
	return absent
}

// needsOffered reports whether the disk must wait for the blocks of the latest lock that a read node has proven.
// It need not if the next election will keep them anyway. If they may be of a fork's losing side, only a known copy waits, since that may be too.
func (n *node) needsOffered(absent []chain.Validator) bool {
	switch {
	case !n.lacksOffered():
		return false
	case n.replica.Forks().CannotTellSide(n.offers.latest.Seq):
		return n.onACopy
	}
	return !n.logsOffered() && !n.offers.loggedByEnough(n.steady(), absent, n.replica.Network().Quorum())
}

// awaitsReadNodes reports whether this validator, or one that is not absent, came back so lately that its read nodes may have yet to link.
func (n *node) awaitsReadNodes(absent []chain.Validator) bool {
	return n.steady() < n.linkedBy || n.hasJustMet(absent)
}

func (n *node) hasJustMet(absent []chain.Validator) bool {
	return slices.ContainsFunc(n.peers.latest().peers, func(p peerSample) bool { return p.liveFor < linkTime && !slices.Contains(absent, p.Validator) })
}

// Awaits implements relay.Recipient.
// A validator that is sure of its own disk waits too while most others cannot vote, since an order to one of those would resume the chain.
// So does one that its record keeps out of its seat, since only a read node may still know of that epoch.
func (n *node) Awaits() (beyond uint64, waiting bool) {
	return n.replica.Tips().Locked.Seq, n.currentView().Wait.Missing > 0 || n.peers.latest().lacksVoters() || n.hasLostEpoch(n.replica.Network())
}

// TakesHistory implements relay.Recipient.
func (n *node) TakesHistory(upTo uint64) bool {
	view, peers := n.currentView(), n.peers.latest()
	switch {
	case !view.Stranded, n.replica.Forks().CannotTellSide(upTo):
		return false
	case view.Wait.Missing == 0:
		return peers.lacksVoters() && peers.inTouch() >= peers.quorum
	}
	return !view.Wait.LacksMajority(n.replica.Network())
}

func readJSON(path string, value any) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	return json.Unmarshal(text, value)
}

// writeJSON replaces a file in one step. Any user may read it, since the operator's may not be the validator's.
func writeJSON(path string, value any) error {
	draft, err := os.CreateTemp(filepath.Dir(path), "."+filepath.Base(path)+"-*")
	if err != nil {
		return err
	}
	defer os.Remove(draft.Name())
	width := 0
	if keepInPlace(draft) {
		width = 4095 // btrfs keeps a file of less than a block in its metadata, which it always copies.
	}
	text, malformed := json.Marshal(value)
	_, err = fmt.Fprintf(draft, "%-*s\n", width, text)
	if err := errors.Join(malformed, err, draft.Chmod(0o644), draft.Sync(), draft.Close()); err != nil {
		return err
	}
	if err := os.Rename(draft.Name(), path); err != nil {
		return err
	}
	return fsync.Folder(filepath.Dir(path))
}
