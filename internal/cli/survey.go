package cli

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/protocol/successor"
	"kestrel/internal/redact"
)

// call asks one node, whatever side of a fork it is on, and whether or not its chain has ended.
func (f *clientFlags) call(ctx context.Context, url, method string, params, result any) error {
	ctx, cancel := context.WithTimeout(ctx, draftPatience)
	defer cancel()
	config, err := f.config(ctx)
	if err != nil {
		return err
	}
	conn, err := client.DialWith(ctx, url, config)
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
	url nodeURL
	successor.Standing
	ended  bool
	report successor.Report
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
		var seals api.Seal
		if standing.Network.Protocol.Rules().Seals { // This comes second: once a validator has the end, it seals nothing more.
			seals, err = f.testimony(ctx, f.Node[i], 0)
		}
		nodes[i] = surveyed{nodeURL(f.Node[i]), standing, answer.End != nil, successor.ReportOf(standing.Network, &seals)}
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

var errHasSuccessor = errors.New("the chain has a successor already, and a second would hold the same money. To replace that one, end it in turn")
