package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"text/tabwriter"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/redact"
	"kestrel/internal/wait"
)

type statusCommand struct {
	JSON bool `help:"Print a line of JSON for each node."`
	clientFlags
}

func (*statusCommand) Help() string {
	return "It asks every node named by --node, and exits with 6 unless all of them are current, and serve the same chain. " +
		"It also does while a validator that has lost its note waits to seal again, since no other should be stopped until then."
}

// A nodeReport has either an Error or all the rest.
type nodeReport struct {
	URL     nodeURL    `json:"url"`
	Error   string     `json:"error,omitempty"`
	ChainID chain.Hash `json:"chain_id,omitzero"`
	*api.Status
}

func (s *statusCommand) Run(ctx context.Context, out io.Writer) error {
	reports := s.askAll(ctx)
	table, unwell, restarts := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0), 0, map[api.Restart]bool{}
	if !s.JSON {
		_, _ = fmt.Fprintln(table, "NODE\tROLE\tHEAD\tFINAL\tPROPOSER\tBUILD\tSTATE") // Flush reports it.
	}
	chains := map[chain.Hash]bool{}
	for _, r := range reports {
		if !r.current() {
			unwell++
		} else {
			chains[r.ChainID] = true
			restarts[*cmp.Or(r.Restart, new(api.Restart))] = true
		}
		if err := show(table, s.JSON, r, r.row()); err != nil {
			return err
		}
	}
	switch err := table.Flush(); {
	case len(chains) > 1:
		return exitError{errors.New("these nodes serve different chains; give --chain-id to see which are not yours"), exitStale}
	case len(restarts) > 1:
		return exitError{errors.New("these nodes disagree on how the chain was restarted, so it has forked; see 'A fork' in docs/recovery.md"), exitStale}
	case err == nil && s.staysBehind(ctx, reports):
		return exitError{errors.New("some of these nodes are current, but stay in different epochs, so the chain has forked. Stop those in the earlier epoch: they may run on old backups"), exitStale}
	case err != nil:
		return err
	case unwell > 0:
		return exitError{fmt.Errorf("not current: %d of %d nodes", unwell, len(reports)), exitStale}
	case slices.ContainsFunc(reports, func(r nodeReport) bool { return r.AwaitsNote }):
		return exitError{errors.New("a validator waits for the others to vouch for it, so keep them all running, and mend any that does not pledge. If a third wait like this, none can be vouched for: see 'Lost disks' in docs/seals.md"), exitStale}
	}
	return nil
}

// staysBehind reports whether a current node lacks an epoch that another has, even after the time in which it would hear of it or become stale.
func (s *statusCommand) staysBehind(ctx context.Context, reports []nodeReport) bool {
	var latest chain.Epoch
	for _, r := range reports {
		if r.current() {
			latest = max(latest, r.Epoch)
		}
	}
	behind := func(r nodeReport) bool { return r.current() && r.Epoch < latest }
	return slices.ContainsFunc(reports, behind) && wait.For(ctx, time.Second) && slices.ContainsFunc(s.askAll(ctx), behind)
}

func (r nodeReport) current() bool { return r.Status != nil && !r.AsOf.Stale }

// askAll returns the status of every node that is named.
func (f *clientFlags) askAll(ctx context.Context) []nodeReport {
	reports := make([]nodeReport, len(f.Node))
	var asking sync.WaitGroup
	for i, url := range f.Node {
		asking.Go(func() { reports[i] = f.ask(ctx, url) })
	}
	asking.Wait()
	return reports
}

func (f *clientFlags) ask(ctx context.Context, url string) nodeReport {
	c, err := f.dial(ctx, url)
	if ended, ok := errors.AsType[*client.EndedError](err); ok && f.ChainID == (chain.Hash{}) { // A status says nothing about money.
		adopting := *f
		adopting.ChainID = ended.Successor
		c, err = adopting.dial(ctx, url)
	}
	if err != nil {
		return nodeReport{URL: nodeURL(url), Error: redact.Text(err.Error())}
	}
	defer c.Close()
	status, err := c.Status(ctx)
	if err != nil {
		return nodeReport{URL: nodeURL(url), Error: redact.Text(err.Error())}
	}
	return nodeReport{URL: nodeURL(url), ChainID: c.Network().ID, Status: &status}
}

func (r *nodeReport) row() string {
	if r.Status == nil {
		return fmt.Sprintf("%s\t-\t-\t-\t-\t-\t%s\n", r.URL, r.Error)
	}
	role, state := "read node", []string{"current"}
	if r.AsOf.Stale {
		state[0] = "stale: " + r.Reason
	}
	if r.Role == api.RoleSliced {
		role = "sliced node"
	}
	if r.Role == api.RoleValidator {
		if role = "validator"; r.Key != nil {
			role = fmt.Sprint("validator ", r.Lane)
		}
		if !r.Voting {
			state = append(state, "not voting")
		} else if r.AwaitsNote {
			state = append(state, "waits to seal again")
		}
	} else if r.Upstream != "" {
		state = append(state, "follows "+r.Upstream)
	}
	if r.NextKey != nil {
		state = append(state, fmt.Sprintf("has loaded the next key, %#x", r.NextKey[:]))
	}
	if r.SealsPaused != "" && !r.AsOf.Stale {
		state = append(state, "not sealing: "+r.SealsPaused)
	}
	if r.Restart != nil {
		state = append(state, describeRestart(r.Restart))
	}
	return fmt.Sprintf("%s\t%s\t%d.%d\t%d\t%d\t%s\t%s\n", r.URL, role, r.AsOf.Block, r.AsOf.Part, r.Final.Block, r.Proposer, cmp.Or(r.Build, "-"), strings.Join(state, ", "))
}

// A nodeURL is printed without the token that it may hold.
type nodeURL string

func (u nodeURL) String() string { return redact.URL(string(u)) }

// MarshalText implements encoding.TextMarshaler.
func (u nodeURL) MarshalText() ([]byte, error) { return []byte(u.String()), nil }
