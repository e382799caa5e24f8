package dashboard

import (
	"context"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kestrel/chain"
	"kestrel/internal/lab/devnet"
	"kestrel/internal/wait"
)

// FewestToRevoke is the smallest network in which a person can watch a revocation. A proposer
// shows nothing without a second vote, so two validators must be cut off, and leave a majority.
const FewestToRevoke = 5

const (
	faultLength = 3 * time.Second
	// recoveryPatience is how long a fault's nodes may keep the next fault waiting.
	recoveryPatience = 20 * time.Second
)

type action string

const (
	kill   action = "kill"
	pause  action = "pause"
	cutOff action = "cut-off"
)

type faultRequest struct {
	Do action `json:"do"`
	// Witness is the node that the page follows. It is cut off too, so that it has something to take back.
	Witness string `json:"witness"`
}

// A fault is something done to the proposer in the middle of its block.
type fault struct {
	Do action `json:"do"`
	// Nodes starts with the proposer.
	Nodes []string `json:"nodes"`
	// After is the partial block that it followed.
	After chain.Position `json:"after"`
	// From is in milliseconds since 1970.
	From int64 `json:"from"`
	// Undone says that the nodes are on their way back.
	Undone bool `json:"undone"`
}

// faults strikes one fault at a time, so that a majority always remains.
type faults struct {
	network *devnet.Network
	running context.Context
	busy    sync.Mutex
	current atomic.Pointer[fault]
}

// strike returns once the fault is in force. It is undone whether or not the page stays.
func (f *faults) strike(ctx context.Context, request faultRequest) (*fault, error) {
	apply, undo, part := f.network.Kill, f.network.Restart, 2
	switch request.Do {
	case kill:
	case pause:
		apply, undo = f.network.Pause, f.network.Resume
	case cutOff:
		apply, undo, part = f.network.Isolate, f.network.Heal, 1
	default:
		return nil, refusef(http.StatusBadRequest, "%q is none of %s, %s and %s", request.Do, kill, pause, cutOff)
	}
	if !f.busy.TryLock() {
		return nil, refusef(http.StatusConflict, "the last fault is not over yet")
	}
	nodes, cue, err := f.aim(ctx, request, part)
	if err == nil {
		err = apply(nodes...)
	}
	if err != nil {
		f.busy.Unlock()
		return nil, err
	}
	struck := &fault{Do: request.Do, Nodes: devnet.Names(nodes), After: cue.Position(), From: time.Now().UnixMilli()}
	f.current.Store(struck)
	go f.recover(*struck, nodes, undo)
	return struck, nil
}

// aim waits for a proposer to stream the given part of its block, and returns whom to strike.
func (f *faults) aim(ctx context.Context, request faultRequest, part int) ([]*devnet.Node, *chain.Header, error) {
	asking, cancel := context.WithTimeout(ctx, statusPatience)
	followers := f.network.Followers(asking)
	cancel()
	cue, err := f.network.AwaitCue(ctx, time.Now().Add(devnet.CueLead), part, nil)
	if err != nil {
		return nil, nil, err
	}
	validators := f.network.Validators
	proposer := validators[cue.Proposer()]
	if request.Do != cutOff || len(validators) < FewestToRevoke {
		return []*devnet.Node{proposer}, cue, nil
	}
	// The second vote comes from the validator that feeds the witness, unless that is the proposer itself.
	partner := validators[(proposer.Index+len(validators)-1)%len(validators)]
	for _, validator := range validators {
		feeds := validator.Name == request.Witness || slices.Contains(devnet.Names(followers[validator]), request.Witness)
		if feeds && validator != proposer {
			partner = validator
		}
	}
	return slices.Concat([]*devnet.Node{proposer, partner}, followers[proposer], followers[partner]), cue, nil
}

func (f *faults) recover(struck fault, nodes []*devnet.Node, undo func(...*devnet.Node) error) {
	defer f.busy.Unlock()
	defer f.current.Store(nil)
	if !wait.For(f.running, faultLength) {
		return
	}
	if err := undo(nodes...); err != nil {
		slog.Error("a fault could not be undone", "do", struck.Do, "error", err)
		return
	}
	struck.Undone = true
	f.current.Store(&struck)
	ctx, cancel := context.WithTimeout(f.running, recoveryPatience)
	defer cancel()
	for _, node := range nodes {
		_ = node.AwaitReady(ctx) // The page shows the health of one that stays unready.
	}
}
