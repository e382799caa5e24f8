package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/state/actfile"
)

// describeWaivers says how a receipt's seal is weaker than usual, if it is.
func describeWaivers(receipt *client.Receipt) string {
	if receipt.Seal == nil || receipt.Seal.Handovers.Waived() == nil {
		return ""
	}
	return fmt.Sprintf("The operators waived the handovers to epochs %d. Across those, the seal withstands only about a sixth of the validators.\n", receipt.Seal.Handovers.Waived())
}

func (s *actSubmitCommand) Validate() error {
	if chain.Level(s.Wait) < chain.Final {
		return errors.New("an act's --wait is final or sealed")
	}
	return nil
}

func (s *actSubmitCommand) submit(ctx context.Context, c *client.Client, act *chain.Act) (client.Receipt, error) {
	if chain.Level(s.Wait) == chain.Sealed {
		return c.SubmitSealed(ctx, act)
	}
	return c.Submit(ctx, act)
}

// testimony asks one node for all that it has of seals, with the handovers after an epoch.
func (f *clientFlags) testimony(ctx context.Context, url string, after chain.Epoch) (answer api.Seal, err error) {
	err = f.call(ctx, url, api.MethodSeal, api.SealParams{After: after, Testimony: true}, &answer)
	if slices.Contains(answer.Testimony, nil) || slices.Contains(slices.Concat(answer.Handovers, answer.Incomplete), nil) {
		return api.Seal{}, fmt.Errorf("%w: its answer about seals has a null", chain.ErrMalformed)
	}
	return answer, err
}

// checkHandedOver fails while the validator still needs its old key to hand the sealing over.
func (k *keyRetireCommand) checkHandedOver(ctx context.Context, next chain.PublicKey) error {
	for _, r := range k.askAll(ctx) {
		if r.Status == nil || r.Key == nil || *r.Key != next {
			continue
		}
		answer, err := k.testimony(ctx, string(r.URL), chain.MaxEpoch)
		if refusal, ok := errors.AsType[*api.Error](err); err != nil && (!ok || refusal.Code != api.CodeNoMethod) {
			return err
		}
		if unsigned := slices.DeleteFunc(answer.Incomplete, func(h *chain.Handover) bool { return h.Has(r.Lane) }); len(unsigned) > 0 {
			return k.checkSigners(ctx, unsigned, r.Lane, next)
		}
	}
	return nil
}

// checkSigners fails if any of the handovers is to be signed by an earlier key of a seat.
func (k *keyRetireCommand) checkSigners(ctx context.Context, unsigned chain.Handovers, seat chain.Validator, next chain.PublicKey) error {
	c, err := k.connect(ctx)
	if err != nil {
		return err
	}
	defer c.Close()
	for _, h := range unsigned {
		if _, signers, err := c.Network().HandoverTo(h.Epoch); err != nil || signers.Has(seat) && signers.Key(seat) != next {
			return fmt.Errorf("the old key has yet to sign the handover to epoch %d, which it does as soon as the validator has caught up", h.Epoch)
		}
	}
	return nil
}

type draftWaiverCommand struct {
	Out string `required:"" placeholder:"FILE" help:"The file to make. It must not exist."`
	clientFlags
}

func (*draftWaiverCommand) Help() string {
	return "Read docs/seals.md first. A waiver weakens the seals for good, and every client must name it, so first try to start the former validators, with their disks and keys."
}

func (w *draftWaiverCommand) Run(ctx context.Context, out io.Writer) error {
	c, err := w.connect(ctx)
	if err != nil {
		return err
	}
	defer c.Close()
	network := c.Network()
	handover, err := w.firstIncomplete(ctx, network)
	if err != nil {
		return err
	}
	if _, signers, _ := network.HandoverTo(handover.Epoch); len(handover.Votes) < signers.Quorum() {
		return exitError{fmt.Errorf("only %d of the %d validators before epoch %d have handed over, and even a waiver needs %d. Read nodes do not have those votes, so name the validators in --node", len(handover.Votes), signers.Members(), handover.Epoch, signers.Quorum()), exitDeclined}
	}
	return createDraft(out, &actfile.File{Network: network, Act: network.WaiverAct(network.CommitteeOf(handover.Epoch))}, w.Out)
}

// firstIncomplete returns the first handover that lacks votes, with those that all the nodes have together.
func (w *draftWaiverCommand) firstIncomplete(ctx context.Context, network *chain.Network) (*chain.Handover, error) {
	known := make([]chain.Handovers, len(w.Node))
	failures := w.eachNode(ctx, func(ctx context.Context, i int) error {
		answer, err := w.testimony(ctx, w.Node[i], 0)
		known[i] = slices.Concat(answer.Handovers, answer.Incomplete)
		return err
	})
	if !slices.Contains(failures, nil) {
		return nil, errors.Join(failures...)
	}
	for _, next := range network.NeedingHandovers() {
		merged, named := &chain.Handover{Epoch: next.Epoch}, false
		for _, h := range slices.Concat(known...) {
			if h.Epoch == next.Epoch && network.VerifyHandover(h.Without(merged)) == nil {
				merged, named = merged.With(h), true
			}
		}
		if named && network.VotesLacking(merged) > 0 {
			return merged, nil
		}
	}
	return nil, exitError{errors.New("every handover is complete, so there is nothing to waive"), exitDeclined}
}

// submitWaiver gives each node the waiver. The validators pass it on.
func (s *actSubmitCommand) submitWaiver(ctx context.Context, out io.Writer, act *chain.Act) error {
	return s.tellEachSigned(ctx, out, act, "has the waiver", func(ctx context.Context, url string, signed *chain.EndProof) error {
		handover := chain.Handover{Epoch: act.Change.(*chain.WaiveHandover).Epoch, Waiver: signed}
		return s.call(ctx, url, api.MethodHandover, api.HandoverParams{Handover: handover.Append(nil)}, nil)
	})
}
