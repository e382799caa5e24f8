package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"kestrel/chain"
	"kestrel/internal/lab/devnet"
	"kestrel/internal/lab/history"
	"kestrel/internal/lab/scenario"
	"kestrel/internal/wait"
)

// An injection is a fault as it happened.
type injection struct {
	scenario.Fault
	turn  *turn
	nodes []*devnet.Node
	// cue is the partial block that set it off, if one did.
	cue *chain.Position
	// until is zero if it was never undone, and recovered if its nodes were not all seen ready again.
	from, until, recovered time.Time
}

// rewound returns every node that a fault may have to rewind.
func (r *run) rewound() (nodes []*devnet.Node) {
	wanted := make(map[*devnet.Node]bool)
	for _, fault := range r.Scenario.Faults {
		if fault.Do != scenario.Rewind {
			continue
		}
		candidates := r.network.Validators
		if !fault.Target.Moving() {
			candidates = r.targets(&fault, nil)
		}
		for _, node := range candidates {
			wanted[node] = true
		}
	}
	return slices.DeleteFunc(r.network.Nodes(), func(node *devnet.Node) bool { return !wanted[node] })
}

// inject applies the fault at its time, and undoes it.
func (r *run) inject(ctx context.Context, in *injection) error {
	at := r.load.Start().Add(time.Duration(in.At))
	wait.Until(ctx, at.Add(-devnet.CueLead))
	var followers map[*devnet.Node][]*devnet.Node
	if in.Followers {
		asking, cancel := context.WithTimeout(ctx, devnet.CueLead/2)
		followers = r.network.Followers(asking)
		cancel()
	}
	apply, undo := r.steps(ctx, &in.Fault)
	err := in.turn.begin(ctx, func() error {
		if err := r.aim(ctx, in, at, followers); err != nil {
			return err
		}
		in.from = time.Now()
		return apply(in.nodes...)
	})
	if err != nil {
		return err
	}
	r.say(in.from, "%s %s", in.Do, describe(in.nodes))
	if in.EndsByItself() {
		in.until = time.Now()
	}
	if in.For == nil {
		return nil
	}
	if !wait.Until(ctx, in.from.Add(time.Duration(*in.For))) {
		return context.Cause(ctx)
	}
	return in.turn.end(ctx, func() error {
		if err := undo(in.nodes...); err != nil {
			return err
		}
		in.until = time.Now()
		r.say(in.until, "end of %s %s", in.Do, describe(in.nodes))
		return nil
	})
}

// aim waits for the fault's time, and its cue if it has one, and then finds its nodes.
func (r *run) aim(ctx context.Context, in *injection, at time.Time, followers map[*devnet.Node][]*devnet.Node) (err error) {
	var header *chain.Header
	if in.Cued() {
		if len(in.turn.beginAfter) > 0 {
			// The time for listening ahead was spent waiting for other faults to end.
			at = time.Now().Add(devnet.CueLead)
		}
		if header, err = r.network.AwaitCue(ctx, at, in.AfterPartial, r.canRevoke(&in.Fault, followers)); err != nil {
			return err
		}
		in.cue = new(header.Position())
	} else if !wait.Until(ctx, at) {
		return context.Cause(ctx)
	}
	for _, node := range r.targets(&in.Fault, header) {
		in.nodes = append(append(in.nodes, node), followers[node]...)
	}
	if (in.Do == scenario.Kill || in.Do == scenario.Pause) && !slices.ContainsFunc(in.nodes, (*devnet.Node).Running) {
		return errors.New("its targets are already dead")
	}
	return nil
}

// canRevoke tells which proposers a fault may strike, in a scenario that expects a revocation. Validators
// that an earlier fault has struck lead blocks again before any read node has returned to them, and so show nothing to a shop.
func (r *run) canRevoke(f *scenario.Fault, followers map[*devnet.Node][]*devnet.Node) func(*chain.Header) bool {
	if want := r.Scenario.Expect.Revoked; want == nil || !*want || !f.Followers || !f.Target.Moving() {
		return nil
	}
	return func(header *chain.Header) bool {
		return slices.ContainsFunc(r.targets(f, header), func(node *devnet.Node) bool { return len(followers[node]) > 0 })
	}
}

// awaitRecovery notes when the last of the fault's nodes is current again, and votes.
func (in *injection) awaitRecovery(ctx context.Context) {
	errs := make([]error, len(in.nodes))
	var all sync.WaitGroup
	for i, node := range in.nodes {
		all.Go(func() { errs[i] = node.AwaitReady(ctx) })
	}
	if all.Wait(); errors.Join(errs...) == nil {
		in.recovered = time.Now()
	}
}

func (in *injection) record() *history.Fault {
	fault := &history.Fault{Do: string(in.Do), Nodes: devnet.Names(in.nodes), From: in.from, Until: in.until, RecoversWithin: history.Offset(in.RecoversWithin), Mbit: in.Mbit}
	if site, ok := in.Target.Site(); ok {
		fault.Site = uint32(site)
	}
	if in.Do == scenario.Clock {
		fault.Offset = in.By
	} else {
		fault.By = in.By
	}
	return fault
}

func describe(nodes []*devnet.Node) string {
	const most = 10
	names := strings.Join(devnet.Names(nodes[:min(len(nodes), most)]), " ")
	if len(nodes) > most {
		return fmt.Sprintf("%s and %d more", names, len(nodes)-most)
	}
	return names
}
