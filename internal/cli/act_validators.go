package cli

import (
	"cmp"
	"context"
	"encoding"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"

	"github.com/alecthomas/kong"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
)

// editFlags say how the next committee differs from the last.
type editFlags struct {
	Remove       []chain.Validator            `placeholder:"N" help:"Remove a validator."`
	Add          []string                     `placeholder:"KEY@HOST:PORT" help:"Add a validator, with its public key and peer address. It gets the lowest vacant number, counting those that this act removes."`
	Rekey        byValidator[chain.PublicKey] `placeholder:"N=KEY" help:"Give a validator a new public key."`
	Move         byValidator[string]          `placeholder:"N=HOST:PORT" help:"Give a validator a new peer address."`
	Protocol     chain.Protocol               `placeholder:"VERSION" help:"Switch to this version of the protocol (default: keep the present one)."`
	OldestClient chain.Protocol               `placeholder:"VERSION" help:"Serve only clients of this version of the protocol or a later one (default: all that can read the chain)."`
}

// A byValidator is a flag that takes N=VALUE, once for each validator.
type byValidator[Value any] map[chain.Validator]Value

// Decode implements kong.MapperValue.
func (m *byValidator[Value]) Decode(ctx *kong.DecodeContext) error {
	var text string
	if err := ctx.Scan.PopValueInto("value", &text); err != nil {
		return err
	}
	number, rest, found := strings.Cut(text, "=")
	v, err := strconv.ParseUint(number, 10, 8)
	if err != nil || !found {
		return fmt.Errorf("%q must be %s, where N is a validator's number", text, ctx.Value.Tag.PlaceHolder)
	}
	if _, repeated := (*m)[chain.Validator(v)]; repeated {
		return fmt.Errorf("validator %d is named twice", v)
	}
	var value Value
	if parsed, ok := any(&value).(encoding.TextUnmarshaler); ok {
		err = parsed.UnmarshalText([]byte(rest))
	} else {
		value = any(rest).(Value)
	}
	if err != nil {
		return fmt.Errorf("validator %d: %w", v, err)
	}
	if *m == nil {
		*m = byValidator[Value]{}
	}
	(*m)[chain.Validator(v)] = value
	return nil
}

// newEpoch returns the epoch that the flags describe, if it can follow the committee.
func (f *editFlags) newEpoch(previous *chain.Committee) (chain.NewEpoch, error) {
	next := chain.NewEpoch{Epoch: previous.Epoch + 1, Protocol: cmp.Or(f.Protocol, previous.Protocol), OldestClient: f.OldestClient}
	if earlier := next.Protocol.EarlierClients(); f.OldestClient == 0 && next.Protocol > previous.Protocol && earlier != 0 {
		next.OldestClient = max(earlier, previous.OldestClient)
	}
	if err := next.CheckSwitch(previous); err != nil {
		return next, err
	}
	for _, v := range f.Remove {
		next.Edits = append(next.Edits, chain.Edit{Kind: chain.RemoveValidator, Validator: v})
	}
	for _, v := range slices.Sorted(maps.Keys(f.Rekey)) {
		next.Edits = append(next.Edits, chain.Edit{Kind: chain.RekeyValidator, Validator: v, Key: f.Rekey[v]})
	}
	for _, v := range slices.Sorted(maps.Keys(f.Move)) {
		next.Edits = append(next.Edits, chain.Edit{Kind: chain.MoveValidator, Validator: v, Address: f.Move[v]})
	}
	var seat chain.Validator
	for _, joiner := range f.Add {
		for previous.Has(seat) && !slices.Contains(f.Remove, seat) {
			seat++
		}
		key, address, _ := strings.Cut(joiner, "@")
		edit := chain.Edit{Kind: chain.AddValidator, Validator: seat, Address: address}
		if err := edit.Key.UnmarshalText([]byte(key)); err != nil {
			return next, fmt.Errorf("--add takes KEY@HOST:PORT: %w", err)
		}
		next.Edits, seat = append(next.Edits, edit), seat+1
	}
	for _, edit := range next.Edits {
		if host, port, _ := net.SplitHostPort(edit.Address); (host == "" || port == "") && (edit.Kind == chain.AddValidator || edit.Kind == chain.MoveValidator) {
			return next, fmt.Errorf("the address of validator %d must be HOST:PORT, and not %q", edit.Validator, edit.Address)
		}
	}
	_, err := next.Seats(previous)
	return next, err
}

type draftValidatorsCommand struct {
	editFlags
	AllowHalt     bool `help:"Make the change even if no majority of the new validators is ready, so that the chain halts until one is. It includes --end-sealing. Every signer is shown this."`
	EndSealing    bool `help:"Make the change even if a third of the validators cannot hand over, so that nothing is sealed without a waiver. Every signer is shown this."`
	GiveUpHistory bool `help:"Make the change even if no validator that stays holds the history of those that are removed. Every signer is shown this."`
	draftFlags
}

func (*draftValidatorsCommand) Help() string {
	return "A validator that gets a new key must hold it before the act is submitted: save it beside the old one as KEYFILE.next. 'kestrel validators' lists the present ones. " +
		"Name every validator with --node, to be warned of those that are not ready. The act is refused while no majority is."
}

func (c *draftValidatorsCommand) Run(ctx context.Context, out io.Writer) error {
	reports, err := whenCurrent(ctx, func() ([]nodeReport, error) { return unlessAllStale(c.askAll(ctx)) })
	if err != nil {
		return err
	}
	// The client takes its committee from the first node to answer, which must not be one that is behind.
	epochOf := func(r nodeReport) chain.Epoch { return cmp.Or(r.Status, new(api.Status)).Epoch }
	slices.SortStableFunc(reports, func(a, b nodeReport) int { return cmp.Compare(epochOf(b), epochOf(a)) })
	ahead := c.clientFlags
	ahead.Node = nil
	for i, report := range reports {
		if c.Node[i] = string(report.URL); epochOf(report) == epochOf(reports[0]) {
			ahead.Node = append(ahead.Node, c.Node[i])
		}
	}
	connected, err := ahead.connect(ctx)
	if err != nil {
		return err
	}
	defer connected.Close()
	committee := connected.Network().Committee
	change := &chain.SetValidators{Follows: committee.BegunBy(), AllowHalt: c.AllowHalt, GiveUpHistory: c.GiveUpHistory, EndSealing: c.EndSealing}
	if c.EndSealing && !committee.Protocol.Rules().NamesEndOfSealing {
		return exitError{fmt.Errorf("version %d of the protocol has no --end-sealing: give --allow-halt, which includes it", committee.Protocol), exitUsage}
	}
	if change.NewEpoch, err = c.newEpoch(committee); err == nil {
		_, err = change.Seats(committee)
	}
	if err == nil && len(change.Edits) == 0 && change.Protocol == committee.Protocol && change.OldestClient <= committee.OldestClient {
		err = errors.New("name a change, with --add, --remove, --rekey, --move, --protocol or --oldest-client")
		if c.Protocol != 0 {
			err = fmt.Errorf("the chain already runs version %d of the protocol", c.Protocol)
		}
	}
	if err != nil {
		return exitError{err, exitUsage}
	}
	if err := c.draft(ctx, out, change); err != nil {
		return err
	}
	return warnOfUnready(out, change, committee, reports)
}

// unlessAllStale fails if nodes have answered, and none is current. All of them may then have yet to hear of the latest epoch.
func unlessAllStale(reports []nodeReport) ([]nodeReport, error) {
	answered := func(r nodeReport) bool { return r.Status != nil }
	current := func(r nodeReport) bool { return answered(r) && !r.AsOf.Stale }
	if slices.ContainsFunc(reports, answered) && !slices.ContainsFunc(reports, current) {
		return nil, client.ErrStale
	}
	return reports, nil
}

// warnOfUnready goes by the nodes' own statuses. It only warns, because validators may get ready while the act is being signed.
func warnOfUnready(out io.Writer, change *chain.SetValidators, committee *chain.Committee, reports []nodeReport) error {
	readiness, err := change.Readiness(committee, func(v chain.Validator, key chain.PublicKey) bool {
		return slices.ContainsFunc(reports, func(r nodeReport) bool {
			runs := r.Status != nil && r.Voting && !r.AsOf.Stale && r.Key != nil && *r.Key == committee.Key(v)
			return runs && (*r.Key == key || r.NextKey != nil && *r.NextKey == key)
		})
	})
	if err != nil || readiness.Majority() {
		return err
	}
	consequence := "The act will be refused unless enough are ready when it is submitted."
	if change.AllowHalt || readiness.Acceptable() {
		consequence = "The chain will halt until enough are ready, and for good if a key or an address is wrong."
	}
	_, err = fmt.Fprintf(out, "\nWARNING: among the nodes that --node names, %v.\n%s\n", readiness, consequence)
	return err
}

type validatorsCommand struct {
	JSON bool `help:"Print JSON."`
	clientFlags
}

func (v *validatorsCommand) Run(ctx context.Context, out io.Writer) error {
	c, err := v.connect(ctx)
	if err != nil {
		return err
	}
	defer c.Close()
	status, err := c.Status(ctx) // It prefers a current node, and learns that node's epochs.
	if err != nil {
		return err
	}
	network, text := c.Network(), new(strings.Builder)
	fmt.Fprintf(text, "epoch %d, protocol version %d: %d validators, of whom %d are a majority\n", network.Epoch, network.Protocol, network.Members(), network.Quorum())
	var restart *api.Restart
	if last := network.LastRestart(); last != nil {
		restart = &api.Restart{Epoch: last.Epoch, After: last.Base.Position(), Act: last.Proof.Act.Digest()}
		fmt.Fprintln(text, describeRestart(restart))
	}
	table := tabwriter.NewWriter(text, 0, 0, 2, ' ', 0)
	for _, seat := range network.Voters() {
		key := network.Key(seat)
		fmt.Fprintf(table, "%d\t%#x\t%s\n", seat, key[:], cmp.Or(network.Seats[seat].Address, "(as configured)"))
	}
	_ = table.Flush() // It writes to memory.
	if status.AsOf.Stale {
		fmt.Fprintln(text, "WARNING: this is from a stale node, which may not have heard of the latest epoch.")
	}
	return show(out, v.JSON, map[string]any{"epoch": network.Epoch, "protocol": network.Protocol, "oldest_client": network.OldestClient, "validators": network.Seats, "restart": restart, "stale": status.AsOf.Stale}, text.String())
}

func describeRestart(r *api.Restart) string {
	return fmt.Sprintf("the operators restarted the chain in epoch %d, after partial block %d of block %d", r.Epoch, r.After.Seq, r.After.Block)
}
