package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/dial"
	"kestrel/internal/node/saves"
	"kestrel/internal/protocol/successor"
	"kestrel/internal/redact"
	"kestrel/internal/state/bucket"
	"kestrel/internal/state/genesis"
	"kestrel/internal/state/store"
	"kestrel/internal/transport/socket"
)

// call asks one node, whatever side of a fork it is on, and whether or not its chain has ended.
func (f *clientFlags) call(ctx context.Context, url, method string, params, result any) error {
	config, err := f.config(ctx)
	if err != nil {
		return err
	} else if config.DialContext == nil {
		socket.Prepare(ctx, url)
	}
	ctx, cancel := context.WithTimeout(ctx, surveyPatience)
	defer cancel()
	conn, err := client.DialWith(ctx, url, config)
	if dial.HungUp(err) { // The node's name may have another address.
		conn, err = client.DialWith(ctx, url, config)
	}
	if err != nil {
		return err
	}
	defer conn.Close()
	err = conn.Call(ctx, method, params, result)
	if refusal, ok := errors.AsType[*api.Error](err); ok && refusal.Code == api.CodeNoMethod {
		return fmt.Errorf("upgrade this node first: %w", err)
	}
	return err
}

// eachNode does something for all the named nodes at once, and returns the errors in their order.
func (f *clientFlags) eachNode(ctx context.Context, do func(ctx context.Context, i int) error) []error {
	failures := make([]error, len(f.Node))
	var all sync.WaitGroup
	for i := range f.Node {
		all.Go(func() {
			if err := do(ctx, i); err != nil {
				failures[i] = errors.New(redact.Text(err.Error()))
			}
		})
	}
	all.Wait()
	return failures
}

// A surveyed node has proven how far its chain goes.
type surveyed struct {
	*successor.Holder
	ended bool
	// sliced says that its lock and its seals count, but that its folder has no ledger.
	sliced bool
}

// survey returns the nodes that have done so, and why the others have not.
func (f *clientFlags) survey(ctx context.Context, network *chain.Network) (answered []surveyed, err error) {
	nodes := make([]surveyed, len(f.Node))
	failures := f.eachNode(ctx, func(ctx context.Context, i int) error {
		var answer api.Epochs
		if err := f.call(ctx, f.Node[i], api.MethodEpochs, api.EpochsParams{Protocol: chain.LatestProtocol}, &answer); err != nil {
			return err
		}
		if answer.Successor != nil {
			return errHasSuccessor
		}
		standing, err := successor.StandingOf(network, &answer)
		if err != nil {
			return err
		}
		var status api.Status
		if err := f.call(ctx, f.Node[i], api.MethodStatus, nil, &status); err != nil {
			return err
		}
		var seals api.Seal
		if standing.Network.Protocol.Rules().Seals { // This comes second: once a validator has the end, it seals nothing more.
			seals, err = f.testimony(ctx, f.Node[i], 0)
		}
		holder := &successor.Holder{Name: fmt.Sprint(nodeURL(f.Node[i])), Standing: standing, Report: successor.ReportOf(standing.Network, &seals)}
		holder.HashAt = func(seq uint64) (chain.Hash, bool) { return f.provenHash(ctx, f.Node[i], seq, &standing.Lock) }
		nodes[i] = surveyed{holder, answer.End != nil, status.Role == api.RoleSliced}
		return err
	})
	for i, failure := range failures {
		if failure != nil {
			err = errors.Join(err, fmt.Errorf("%s: %w", nodeURL(f.Node[i]), failure))
		} else {
			answered = append(answered, nodes[i])
		}
	}
	return answered, err
}

// provenHash asks a node what comes at a seq before its lock.
func (f *clientFlags) provenHash(ctx context.Context, url string, seq uint64, lock *chain.Header) (_ chain.Hash, known bool) {
	var answer api.Epochs
	err := f.call(ctx, url, api.MethodEpochs, api.EpochsParams{After: chain.MaxEpoch, Kept: seq, KeptIn: lock.Seq}, &answer)
	if err != nil || answer.Kept == nil || answer.Kept.Seq != seq || !answer.Kept.Of(lock) {
		return chain.Hash{}, false
	}
	return answer.Kept.Hash, true
}

// surveyBucket returns the folders that are saved there, if there is a bucket. Each can tell whether it has the locks and pledges of the others, and of these holders.
func surveyBucket(ctx context.Context, from bucket.Bucket, g *genesis.Genesis, beside ...*successor.Holder) ([]*saves.Folder, error) {
	if from == nil {
		return nil, nil
	}
	dir, err := os.MkdirTemp("", "kestrel-bucket-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(dir)
	saved, err := store.OpenSaves(ctx, from, g.Network.ID, dir)
	if err != nil {
		return nil, err
	} else if saved.IsEmpty() {
		return nil, errors.New("it has no catalog of this chain")
	}
	return saves.Survey(ctx, g, saved, beside...)
}

var errHasSuccessor = errors.New("the chain has a successor already, and a second would hold the same money. To replace that one, end it in turn")

// surveyPatience is how long a command waits for each node. A wallet leaves a slow node sooner, but here no other node can answer in its place.
const surveyPatience = 5 * time.Second
