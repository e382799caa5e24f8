package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/protocol/successor"
	"kestrel/internal/state/fsync"
	"kestrel/internal/state/genesis"
	"kestrel/internal/textfile"
)

type evidenceCommand struct {
	Collect evidenceCollectCommand `cmd:"" help:"Compare what was signed on the sides of a fork, and save the proof against those who signed for both."`
	Check   evidenceCheckCommand   `cmd:"" help:"Verify such a file, and name the validators that it convicts. It needs no network."`
}

// An evidenceFile can be checked with nothing but the genesis.
type evidenceFile struct {
	ChainID chain.Hash `json:"chain_id"`
	Charges []charge   `json:"charges"`
}

// A charge is an equivocation, with the epochs that lead to each of its halves.
type charge struct {
	chain.Equivocation
	FirstEpochs  chain.EpochProofs `json:"first_epochs,omitempty"`
	SecondEpochs chain.EpochProofs `json:"second_epochs,omitempty"`
}

// A conviction gathers the charges that hold, as long as each names a new key.
type conviction struct {
	evidenceFile
	culprits []chain.Culprit
}

func (c *conviction) isNew(culprit chain.Culprit) bool {
	return !slices.ContainsFunc(c.culprits, func(known chain.Culprit) bool { return known.Key == culprit.Key })
}

func (c *conviction) add(e *chain.Equivocation, first, second *chain.Network) error {
	culprits, err := e.Culprits(first, second)
	if culprits = slices.DeleteFunc(culprits, func(culprit chain.Culprit) bool { return !c.isNew(culprit) }); len(culprits) > 0 {
		c.culprits = append(c.culprits, culprits...)
		c.Charges = append(c.Charges, charge{*e, first.Until(e.First.Epoch()).ProofsAfter(0), second.Until(e.Second.Epoch()).ProofsAfter(0)})
	}
	return err
}

func (c *conviction) show(out io.Writer, asJSON bool) error {
	slices.SortFunc(c.culprits, func(a, b chain.Culprit) int { return cmp.Compare(a.Validator, b.Validator) })
	text := fmt.Sprintf("Keys that have signed for two histories of chain %v: %d\n", c.ChainID, len(c.culprits))
	return show(out, asJSON, map[string]any{"chain_id": c.ChainID, "culprits": c.culprits}, text+listKeys(c.culprits))
}

type evidenceCheckCommand struct {
	File    string `arg:"" help:"What 'kestrel evidence collect' has saved."`
	Genesis string `required:"" placeholder:"DIR" help:"The chain's genesis folder."`
	JSON    bool   `help:"Print JSON."`
}

func (*evidenceCheckCommand) Help() string {
	return "It exits with 0 only if every charge in the file holds, and with 7 if one is false. A key may also have been stolen, or have lost its disk during the fork."
}

func (c *evidenceCheckCommand) Run(out io.Writer) error {
	network, err := genesis.LoadNetwork(c.Genesis)
	if err != nil {
		return err
	}
	var file evidenceFile
	text, err := textfile.Read(c.File)
	if err == nil {
		err = json.Unmarshal(text, &file)
	}
	if err != nil {
		return fmt.Errorf("reading the evidence in %s: %w", c.File, err)
	}
	if file.ChainID != network.ID || len(file.Charges) == 0 {
		return exitError{fmt.Errorf("the file has no charge about chain %v", network.ID), exitFalseChain}
	}
	proven := conviction{evidenceFile: evidenceFile{ChainID: network.ID}}
	for i, charge := range file.Charges {
		first, err := network.Follow(charge.FirstEpochs...)
		second, other := network.Follow(charge.SecondEpochs...)
		if err = cmp.Or(err, other); err == nil {
			err = proven.add(&charge.Equivocation, first, second)
		}
		if err != nil {
			return exitError{fmt.Errorf("charge %d is false: %w", i+1, err), exitFalseChain}
		}
	}
	return proven.show(out, c.JSON)
}

type evidenceCollectCommand struct {
	Genesis string `required:"" placeholder:"DIR" help:"The chain's genesis folder."`
	Out     string `required:"" placeholder:"FILE" help:"The file to make. It must not exist."`
	JSON    bool   `help:"Print JSON."`
	clientFlags
}

func (*evidenceCollectCommand) Help() string {
	return "Name validators of every side with --node. It exits with 3, and saves nothing, if they hold no proof against anybody. It then names the keys that have voted on both sides."
}

// A witness is a node, with all that it shows to have been signed for its chain.
type witness struct {
	url     string
	network *chain.Network
	signed  chain.Attestations
	found   chain.Equivocations
}

func (c *evidenceCollectCommand) Run(ctx context.Context, out io.Writer) error {
	network, err := genesis.LoadNetwork(c.Genesis)
	if err != nil {
		return err
	}
	witnesses, proven := make([]witness, len(c.Node)), conviction{evidenceFile: evidenceFile{ChainID: network.ID}}
	failures := errors.Join(c.eachNode(ctx, func(ctx context.Context, i int) (err error) {
		if witnesses[i], err = c.hear(ctx, network, c.Node[i]); err != nil {
			err = fmt.Errorf("%s: %w", nodeURL(c.Node[i]), err)
		}
		return err
	})...)
	for _, w := range witnesses {
		for _, e := range w.found {
			_ = proven.add(e, w.network, w.network) // A false charge is left out.
		}
	}
	paths := pathFinder{&c.clientFlags, map[pathQuestion]*chain.Ancestor{}}
	for _, earlier := range witnesses {
		for _, later := range witnesses {
			paths.compare(ctx, earlier, later, &proven)
		}
	}
	if len(proven.Charges) == 0 {
		return exitError{errors.Join(errors.New("these nodes hold no proof that anybody has signed for two histories"), failures, c.showSuspects(ctx, out, network)), exitDeclined}
	}
	text, err := json.Marshal(proven.evidenceFile)
	if err == nil {
		err = fsync.Create(c.Out, append(text, '\n'))
	}
	if err == nil {
		err = proven.show(out, c.JSON)
	}
	if err == nil && failures != nil {
		return exitError{fmt.Errorf("the evidence is saved, but these nodes may hold more:\n%w", failures), exitStale}
	}
	return err
}

// showSuspects names the keys that have voted on both sides. To fork the chain, a key need not pledge on both.
func (c *evidenceCollectCommand) showSuspects(ctx context.Context, out io.Writer, network *chain.Network) error {
	nodes, _ := c.survey(ctx, network) // The caller reports those that do not answer.
	var holders []*successor.Holder
	for _, node := range nodes {
		holders = append(holders, node.Holder)
	}
	suspects := successor.Suspects(successor.Choose(holders))
	if len(suspects) == 0 {
		return nil
	}
	text := "The chain has forked, and these keys have voted on both sides. Look at their hosts first. That is no proof, since a liar can make an honest validator do so:\n"
	return show(out, c.JSON, map[string]any{"chain_id": network.ID, "suspects": suspects}, text+listKeys(suspects))
}

func listKeys(keys []chain.Culprit) string {
	var text strings.Builder
	for _, key := range keys {
		fmt.Fprintf(&text, "  validator %d, %#x\n", key.Validator, key.Key[:])
	}
	return text.String()
}

func (c *evidenceCollectCommand) hear(ctx context.Context, genesis *chain.Network, url string) (witness, error) {
	seals, err := c.testimony(ctx, url, 0)
	var epochs api.Epochs
	if err == nil {
		err = c.call(ctx, url, api.MethodEpochs, api.EpochsParams{Protocol: chain.LatestProtocol}, &epochs)
	}
	w := witness{url: url, signed: seals.Testimony}
	if err == nil {
		w.network, err = genesis.Follow(epochs.Proofs...)
	}
	if err != nil {
		return witness{}, err
	}
	for _, h := range slices.Concat(seals.Handovers, seals.Incomplete) {
		if signed, _, err := w.network.HandoverTo(h.Epoch); err == nil {
			signed.Votes, w.signed = h.Votes, append(w.signed, signed)
		}
	}
	var kept api.EvidenceList
	_ = c.call(ctx, url, api.MethodEvidence, nil, &kept) // A node that is catching up tells none.
	w.found = slices.DeleteFunc(kept.Equivocations, func(e *chain.Equivocation) bool { return e == nil })
	return w, nil
}

// A pathFinder asks each node once what its chain has at a seq.
type pathFinder struct {
	nodes   *clientFlags
	answers map[pathQuestion]*chain.Ancestor
}

type pathQuestion struct {
	url     string
	seq, in uint64
}

func (p pathFinder) compare(ctx context.Context, earlier, later witness, proven *conviction) {
	for _, first := range earlier.signed {
		for _, second := range later.signed {
			e := &chain.Equivocation{First: *first, Second: *second}
			if first.Seq() < second.Seq() && !e.Conflicts() && !later.shows(first) {
				e.Ancestor = p.find(ctx, pathQuestion{later.url, first.Seq(), second.Seq()})
			}
			if e.Conflicts() && slices.ContainsFunc(e.Suspects(earlier.network, later.network), proven.isNew) {
				_ = proven.add(e, earlier.network, later.network) // A false charge is left out.
			}
		}
	}
}

// shows reports whether the witness has signatures for the same partial block, which is then on its own chain.
func (w witness) shows(other *chain.Attestation) bool {
	return slices.ContainsFunc(w.signed, func(a *chain.Attestation) bool { return a.Header.Hash == other.Header.Hash })
}

func (p pathFinder) find(ctx context.Context, q pathQuestion) *chain.Ancestor {
	if _, asked := p.answers[q]; !asked {
		var answer api.Epochs
		_ = p.nodes.call(ctx, q.url, api.MethodEpochs, api.EpochsParams{After: chain.MaxEpoch, Kept: q.seq, KeptIn: q.in}, &answer) // Without a path there is no charge.
		p.answers[q] = answer.Kept
	}
	return p.answers[q]
}
