package validator

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"kestrel/chain"
	"kestrel/internal/protocol/recovery"
	"kestrel/internal/state/actfile"
	"kestrel/internal/wait"
)

// orderLifetime is how long one request stands. The command repeats it, so none outlives a command that was killed.
const orderLifetime = time.Second

// An orderRequest is the contents of orderFile. Until also tells it from other requests.
type orderRequest struct {
	recovery.Order
	// Signed is the operators' act for the order, or nil.
	Signed *chain.Act `json:",omitempty"`
	Until  time.Time
}

// An orderAnswer is the contents of answerFile.
type orderAnswer struct {
	Until time.Time
	// Taken says that the validator holds the order, and Running that the chain runs.
	Taken, Running bool
	// Obstacle says why it does not, and Refused that to ask again is of no use.
	Obstacle string
	Refused  bool
	// Draft is set if the order is refused only for lack of the operators' signatures, and Genesis with it.
	Draft   *chain.Act     `json:",omitempty"`
	Genesis *chain.Genesis `json:",omitempty"`
}

func (a *orderAnswer) refusal() error {
	if a.Draft == nil || a.Genesis == nil {
		return errors.New(a.Obstacle)
	}
	network, err := chain.NewNetwork(*a.Genesis)
	if err != nil {
		return err
	}
	return &UnsignedError{&actfile.File{Network: network, Act: a.Draft}, a.Obstacle}
}

// Resume gives the order for a cold start to the validator that runs on a data folder, and returns once the chain runs.
// It waits for that validator and the others until the context ends. needed is false if they had no use for the order.
// signed may be nil. If the order needs the operators' signatures, the error is then an *UnsignedError.
func Resume(ctx context.Context, data string, order recovery.Order, signed *chain.Act) (needed bool, err error) {
	request, reply := filepath.Join(data, orderFile), filepath.Join(data, answerFile)
	defer os.Remove(request)
	defer os.Remove(reply)
	obstacle := fmt.Sprintf("no validator with a seat has answered on %s. If one is running there, 'kestrel status' says what it waits for", data)
	for wait.For(ctx, operatorPoll/20) {
		until := time.Now().Add(orderLifetime)
		if err := writeJSON(request, orderRequest{order, signed, until}); errors.Is(err, os.ErrNotExist) {
			continue // the validator may be about to make its folder
		} else if err != nil {
			return needed, err
		}
		answer, answered := awaitAnswer(ctx, reply, until)
		switch needed = needed || answer.Taken && !answer.Running; {
		case answer.Refused && needed && answer.Running: // it has finished a change of validators since
			return true, nil
		case answer.Refused && needed:
			obstacle = "the order was taken, and no longer holds. If a change of validators was under way, it has taken effect: give the order again with its epoch"
		case answer.Refused:
			return needed, answer.refusal()
		case answer.Running:
			return needed, nil
		case answered:
			obstacle = answer.Obstacle
		}
	}
	return needed, fmt.Errorf("the chain has not resumed: %s", obstacle)
}

func awaitAnswer(ctx context.Context, path string, until time.Time) (answer orderAnswer, answered bool) {
	for time.Now().Before(until) && wait.For(ctx, operatorPoll/20) {
		if readJSON(path, &answer) == nil && answer.Until.Equal(until) {
			return answer, true
		}
	}
	return orderAnswer{}, false
}

// answerOrder answers the request in a data folder, if there is one.
func answerOrder(ctx context.Context, data string, decide func(context.Context, orderRequest) (orderAnswer, error)) error {
	request := orderRequest{Order: recovery.Order{Unchecked: true}} // The command of 0.2.0 does not say.
	path := filepath.Join(data, orderFile)
	err := readJSON(path, &request)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	if err = errors.Join(err, removeIfPresent(path)); err != nil {
		return err
	}
	request.Unchecked = request.Unchecked && !request.First && request.AtLeast == 0
	ctx, cancel := context.WithDeadline(ctx, request.Until)
	defer cancel()
	answer, err := decide(ctx, request)
	if answer.Until = request.Until; err != nil {
		return fmt.Errorf("it was not taken in time: %w", err)
	}
	return writeJSON(filepath.Join(data, answerFile), answer)
}

// resume gives the core an order, unless the context ends first.
func (n *node) resume(ctx context.Context, request orderRequest) (orderAnswer, error) {
	order, neverBegun := request.Order, request.First && n.neverBegun()
	if order.First && n.MayBegin != nil {
		if err := n.MayBegin(); err != nil {
			order.Closed = err.Error()
		}
	}
	return ask(ctx, &n.mailbox, func() (orderAnswer, error) {
		if err := ctx.Err(); err != nil {
			return orderAnswer{}, err
		}
		var draft *chain.Act
		draft, order.Unapproved = n.approve(order, request.Signed, neverBegun)
		err, health := n.core.Resume(order), n.Health()
		answer := orderAnswer{Taken: err == nil, Running: !health.Stale, Obstacle: health.Reason, Refused: errors.Is(err, recovery.ErrRefused)}
		if err != nil && !errors.Is(err, recovery.ErrNotNeeded) {
			answer.Obstacle = err.Error()
		}
		if errors.Is(err, errUnsigned) {
			answer.Draft, answer.Genesis = draft, &n.Genesis.Network.Genesis
		}
		return answer, nil
	})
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
	if err := errors.Join(json.NewEncoder(draft).Encode(value), draft.Chmod(0o644), draft.Close()); err != nil {
		return err
	}
	return os.Rename(draft.Name(), path)
}
