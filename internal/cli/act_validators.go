package cli

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"os"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/alecthomas/kong"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/admin"
	"kestrel/internal/redact"
	"kestrel/internal/state/actfile"
	"kestrel/internal/state/keyfile"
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

const (
	// restartSkips is how many epochs a restart leaves out, so that it takes the number of no act that was signed earlier.
	restartSkips = 7
	// maxEpochJump keeps a slip of the finger from using up the epochs, of which there are only 4,095.
	maxEpochJump = 100
)

// newEpoch returns the epoch that the flags describe, if it can follow the committee.
func (f *editFlags) newEpoch(number, lowest chain.Epoch, previous *chain.Committee) (chain.NewEpoch, error) {
	next := chain.NewEpoch{Epoch: number, Protocol: cmp.Or(f.Protocol, previous.Protocol), OldestClient: f.OldestClient}
	if oldest := max(previous.OldestClient, next.Protocol.Rules().OldestClient); f.OldestClient == 0 && next.Protocol > previous.Protocol && oldest < next.Protocol && next.Protocol <= chain.LatestProtocol {
		next.OldestClient = oldest
	}
	if err := next.CheckSwitch(previous); err != nil {
		return next, err
	}
	if number > lowest+maxEpochJump {
		return next, fmt.Errorf("epoch %d is too far beyond %d, the next that is free", number, lowest)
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
	// The client takes its committee from the first node, which must not be one that is behind.
	slices.SortStableFunc(reports, func(a, b nodeReport) int {
		return cmp.Compare(cmp.Or(b.Status, new(api.Status)).Epoch, cmp.Or(a.Status, new(api.Status)).Epoch)
	})
	for i, report := range reports {
		c.Node[i] = string(report.URL)
	}
	connected, err := c.connect(ctx)
	if err != nil {
		return err
	}
	defer connected.Close()
	committee := connected.Network().Committee
	change := &chain.SetValidators{Follows: committee.BegunBy(), AllowHalt: c.AllowHalt, GiveUpHistory: c.GiveUpHistory, EndSealing: c.EndSealing}
	if c.EndSealing && !committee.Protocol.Rules().NamesEndOfSealing {
		return exitError{fmt.Errorf("version %d of the protocol has no --end-sealing: give --allow-halt, which includes it", committee.Protocol), exitUsage}
	}
	if change.NewEpoch, err = c.newEpoch(committee.Epoch+1, committee.Epoch+1, committee); err == nil {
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

type draftRestartCommand struct {
	Out           string      `required:"" placeholder:"FILE" help:"The file to make. It must not exist."`
	AfterEpoch    chain.Epoch `required:"" placeholder:"N" help:"The epoch that the last change of validators began, or 0 if there was none. Take it from the operators' own record, never from a node."`
	Epoch         chain.Epoch `placeholder:"N" help:"The epoch to begin. It must be above that of every node (default: eight above that of the nodes that are asked)."`
	GiveUpHistory bool        `help:"Draft it even if a validator that it leaves behind may hold old blocks which no other node that is named does."`
	editFlags
	appointmentFlags
	clientFlags
}

func submitterFile(act string) string { return act + ".key" }

type appointmentFlags struct {
	Appointments []string `placeholder:"FILE" help:"For a restart or an end: the signed acts that have replaced the operators, in order, if the nodes that are left never saw them."`
}

func (f *appointmentFlags) load() (acts []*chain.Act, err error) {
	for _, path := range f.Appointments {
		file, err := actfile.Load(path)
		if err != nil {
			return nil, err
		}
		acts = append(acts, file.Act)
	}
	return acts, nil
}

func (*draftRestartCommand) Help() string {
	return "A restart is for a chain that cannot help itself: a stolen key stalls it, or it waits for a validator that is gone. It keeps a majority, and loses nothing. " +
		"Name every node in reach with --node. After a fork or the loss of a majority, see docs/recovery.md."
}

var errDifferentSides = errors.New("these nodes are on different sides of a fork; see docs/recovery.md")

func (c *draftRestartCommand) Run(ctx context.Context, out io.Writer) error {
	var network *chain.Network // with the latest epoch that any node knows of
	var offers []*admin.RestartBase
	var holders []holder
	var epoch chain.Epoch
	for _, url := range c.Node {
		known, offered, err := c.offer(ctx, url)
		if err != nil {
			fmt.Fprintf(out, "%s: %v\n", nodeURL(url), redact.Text(err.Error()))
			continue
		}
		fmt.Fprintf(out, "%s: partial block %d, %v\n", nodeURL(url), offered.Seq, offered.Hash)
		if network == nil || known.Epoch > network.Epoch {
			network = known
		}
		offers, epoch = append(offers, offered), max(epoch, offered.Epoch)
		if h, err := c.askHistory(ctx, url, offered.Header); err == nil {
			holders = append(holders, h)
		}
	}
	bases, err := rankBases(network, offers)
	if err != nil {
		return err
	}
	if network.Epoch != c.AfterEpoch { // A restart stands for the order of a cold start, so it needs the same word.
		return exitError{fmt.Errorf("the nodes that answer are not in epoch %d. If the chain was in that epoch when it stopped, their disks are old, and its present validators must be reached. "+
			"Do not try other numbers: an earlier epoch would be carried on as a second chain", c.AfterEpoch), exitDeclined}
	}
	appointments, err := c.load()
	if err != nil {
		return err
	}
	base, next, err := c.chooseBase(network, bases, epoch)
	if err != nil {
		return exitError{err, exitUsage}
	}
	next.Succession = base.Appoint(appointments...)
	var seed [32]byte
	rand.Read(seed[:])
	submitter := chain.NewKey(seed)
	restart := &chain.Restart{NewEpoch: next, After: base.Position(), Term: base.Rank.Term, Submitter: submitter.Public()}
	for _, b := range bases {
		if b.Certified.Seq > restart.Certified.Seq {
			restart.Certified = b.Certified
		}
	}
	previous := network.CommitteeOf(base.Term.Epoch())
	seats, err := restart.Seats(previous)
	if err != nil {
		return exitError{fmt.Errorf("%w. To go on without a majority, end the chain and begin a successor: see docs/recovery.md", err), exitUsage}
	}
	if err := checkDropped(previous, base, bases); err != nil {
		return exitError{err, exitDeclined}
	}
	historyWarning, err := c.awaitHolders(ctx, out, holders, network, seats, base.Block)
	if err != nil && !c.GiveUpHistory {
		return exitError{err, exitDeclined}
	}
	file := &actfile.File{Network: network, Act: &chain.Act{Chain: network.ID, Change: restart}}
	if err := file.Create(c.Out); err != nil {
		return err
	}
	if err := keyfile.Save(submitterFile(c.Out), submitter); err != nil {
		return errors.Join(fmt.Errorf("the submitter's key: %w", err), os.Remove(c.Out))
	}
	_, err = fmt.Fprintf(out, "\n%s\nWritten to %s. Next: kestrel act sign %[2]s --key FILE\n"+
		"Keep %s to yourself: submitting the restart takes that key, and so does 'kestrel act cancel'.\n%s", file.Describe(), c.Out, submitterFile(c.Out), historyWarning)
	return err
}

// chooseBase returns the first of the bases that is a lock, or the log of a validator that the restart keeps. It also returns the epoch that follows.
func (c *draftRestartCommand) chooseBase(network *chain.Network, bases []*admin.RestartBase, lowest chain.Epoch) (base *admin.RestartBase, next chain.NewEpoch, err error) {
	for _, base = range bases {
		if next, err = c.epochAfter(network, base, lowest); err != nil {
			return nil, next, err
		}
		seats, _ := next.Seats(network.CommitteeOf(base.Term.Epoch()))
		if base.Keys == nil || slices.ContainsFunc(seats, func(s chain.Seat) bool { return slices.Contains(base.Keys, s.Key) }) {
			break
		}
	}
	return base, next, nil
}

// epochAfter returns the epoch that the flags describe. It repeats a change whose block the restart cuts short, or removed keys would return.
func (c *draftRestartCommand) epochAfter(network *chain.Network, base *admin.RestartBase, lowest chain.Epoch) (chain.NewEpoch, error) {
	previous, repeated := network.Committee, []chain.Edit(nil)
	if base.Ending != nil {
		seats, err := base.Ending.Seats(previous)
		if err != nil {
			return chain.NewEpoch{}, err
		}
		previous, repeated = base.Ending.After(previous, seats), base.Ending.Edits
		previous.Epoch = network.Epoch
	}
	next, err := c.newEpoch(cmp.Or(c.Epoch, lowest+restartSkips), lowest, previous)
	if next.Edits = slices.Concat(repeated, next.Edits); base.Ending != nil && next.Protocol == base.Ending.Protocol {
		next.OldestClient = cmp.Or(next.OldestClient, base.Ending.OldestClient)
	}
	return next, err
}

// checkDropped refuses a base that is not the furthest of the bases, unless so many remember no vote beyond it that the rest are no majority.
// Otherwise a node that is lost may have seen all of the furthest become final.
func checkDropped(committee *chain.Committee, base *admin.RestartBase, bases []*admin.RestartBase) error {
	behind := map[chain.Validator]bool{}
	for _, log := range bases {
		for _, key := range log.Keys {
			if seat, ok := committee.SeatOf(key); ok && log.Sure && (log.Hash == base.Hash || log.Rank.Compare(base.Rank) <= 0) {
				behind[seat] = true
			}
		}
	}
	if bases[0].Hash == base.Hash || len(behind) > committee.Minority() {
		return nil
	}
	return fmt.Errorf("it could undo final payments: a validator that this restart does not keep has voted up to partial block %d, and the others cannot show that they have not. "+
		"Keep that validator, or have it load its new key, and draft again", bases[0].Seq)
}

// rankBases returns the nodes' locks and logs, the furthest first.
func rankBases(network *chain.Network, offers []*admin.RestartBase) ([]*admin.RestartBase, error) {
	if len(offers) == 0 {
		return nil, errors.New("no node has a certified partial block to restart from")
	}
	bases := slices.Clone(offers)
	for i, o := range offers {
		if network.VerifyHeader(&o.Header) != nil ||
			slices.ContainsFunc(offers[:i], func(other *admin.RestartBase) bool { return other.Seq == o.Seq && other.Hash != o.Hash }) {
			return nil, errDifferentSides
		}
		if o.Log != nil && network.VerifyHeader(&o.Log.Header) == nil {
			bases = append(bases, o.Log)
		}
	}
	slices.SortStableFunc(bases, func(a, b *admin.RestartBase) int { return b.Rank.Compare(a.Rank) })
	if slices.ContainsFunc(offers, func(lock *admin.RestartBase) bool { return lock.Seq > bases[0].Seq }) {
		return nil, errDifferentSides // a later term began without that lock
	}
	if bases[0].Term.Epoch() < network.Epoch {
		return nil, fmt.Errorf("none of these nodes has a partial block of epoch %d, so no restart can follow that. Bring its validators back, or end the chain: see docs/recovery.md", network.Epoch)
	}
	return bases, nil
}

// draftPatience is how long a draft waits for each node. A wallet leaves a slow node sooner, but here no other node can answer in its place.
const draftPatience = 5 * time.Second

// offer returns one node's latest lock, and the end of its log.
func (c *draftRestartCommand) offer(ctx context.Context, url string) (*chain.Network, *admin.RestartBase, error) {
	ctx, cancel := context.WithTimeout(ctx, draftPatience)
	defer cancel()
	config, err := c.config(ctx, url)
	if err != nil {
		return nil, nil, err
	}
	config.Patience = draftPatience
	node, err := client.Connect(ctx, config)
	if err != nil {
		return nil, nil, err
	}
	defer node.Close()
	operator := admin.Of(node)
	base, err := operator.RestartBase(ctx)
	return operator.Network(), base, err
}

func (s *actSubmitCommand) submitRestart(ctx context.Context, out io.Writer, c *client.Client, act *chain.Act) error {
	keyFile := cmp.Or(s.Submitter, submitterFile(s.File))
	submitter, err := loadSubmitter(keyFile, act)
	if err != nil {
		if proofs, unknown := admin.Of(c).FindRestart(ctx, act); unknown == nil { // it has been sent, so no key is needed
			return s.deliverRestart(ctx, out, admin.Of(c), act, proofs)
		}
	}
	if err != nil || submitter.Withdrawal != nil {
		return cmp.Or[error](err, errCancelled)
	}
	appointments, err := s.load()
	if err != nil {
		return err
	}
	proofs, err := admin.Of(c).ProveRestart(ctx, act, submitter.Key, appointments...)
	if err != nil {
		if now, unread := actfile.LoadSubmitter(keyFile, act); unread == nil && !now.Sent { // another command may have sent it meanwhile
			return exitError{err, exitDeclined}
		}
		return s.reportRestart(out, act, nil, err)
	}
	if now, err := actfile.MarkSent(keyFile, act); err != nil || !now.Sent {
		return cmp.Or[error](err, errCancelled)
	}
	return s.deliverRestart(ctx, out, admin.Of(c), act, proofs)
}

// deliverRestart succeeds only once the submitter's key is of no more use.
func (s *actSubmitCommand) deliverRestart(ctx context.Context, out io.Writer, operator *admin.Operator, act *chain.Act, proofs chain.EpochProofs) error {
	took, err := operator.DeliverRestart(ctx, proofs)
	if len(took) > 0 && !operator.RestartIsSafe(ctx, proofs) {
		took, err = nil, errors.Join(fmt.Errorf("these nodes have taken it, but are no majority of its validators: %s", strings.Join(took, ", ")), err)
	}
	return s.reportRestart(out, act, took, err)
}

// reportRestart says which nodes took a restart that has been sent, and why the others did not.
func (s *actSubmitCommand) reportRestart(out io.Writer, act *chain.Act, took []string, err error) error {
	if len(took) == 0 {
		return exitError{fmt.Errorf("THE RESTART HAS BEEN SENT, now or earlier, and may have begun on a node that is down. It can no longer be cancelled. "+
			"Submit it again until the validators have taken it. This attempt ended with:\n%w", err), exitUndecided}
	}
	text, others := fmt.Sprintf("these nodes have taken the restart, and pass it on: %s\n", strings.Join(took, ", ")), ""
	if err != nil {
		others = err.Error()
		text += "these have not:\n" + others + "\n"
	}
	text += "'kestrel status' shows when the chain runs again, and which nodes need their operators\n"
	return show(out, s.JSON, map[string]any{"digest": act.Digest(), "nodes": took, "failures": others}, text)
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
