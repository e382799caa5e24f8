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
func describeWaivers(receipt *client.Receipt) (text string) {
	if receipt.Seal == nil {
		return ""
	}
	var others chain.Handovers
	for _, h := range receipt.Seal.Handovers {
		if w := h.ByMinority(); w != nil {
			text += fmt.Sprintf("The operators let only %d of %d validators hand over to epoch %d. Across that, the seal withstands %d that lie.\n", w.Votes, w.Members, w.Epoch, w.Withstands())
		} else {
			others = append(others, h)
		}
	}
	if waived := others.Waived(); waived != nil {
		text += fmt.Sprintf("The operators waived the handovers to epochs %d. Across those, the seal withstands only about a sixth of the validators.\n", waived)
	}
	return text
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
	// Minority lets sealing resume without a successor. It is off because one liar may then be enough to have sealed another side: journal/bugs/removing-a-dead-validator-ends-sealing.md.
	Minority bool `help:"If no majority can hand over, make those enough that have. Across this change, seals may then withstand no liar at all."`
	clientFlags
}

func (*draftWaiverCommand) Help() string {
	return "Read docs/seals.md first. A waiver weakens the seals for good, so first try to start the former validators, with their disks and keys."
}

func (w *draftWaiverCommand) Run(ctx context.Context, out io.Writer) error {
	c, err := w.connect(ctx)
	if err != nil {
		return err
	}
	defer c.Close()
	answer, err := w.testimony(ctx, w.Node[0], chain.MaxEpoch)
	if err != nil {
		return err
	}
	if len(answer.Incomplete) == 0 {
		return exitError{errors.New("every handover is complete, so there is nothing to waive"), exitDeclined}
	}
	network, handover := c.Network(), answer.Incomplete[0]
	if err := network.VerifyHandover(handover); err != nil {
		return err
	}
	act, err := w.actFor(network, handover)
	if err != nil {
		return exitError{err, exitDeclined}
	}
	return createDraft(out, &actfile.File{Network: network, Act: act}, w.Out)
}

// actFor returns the waiver that completes a handover with the votes that it has.
func (w *draftWaiverCommand) actFor(network *chain.Network, h *chain.Handover) (*chain.Act, error) {
	_, signers, _ := network.HandoverTo(h.Epoch)
	tooFew := fmt.Sprintf("only %d of the %d validators before epoch %d have handed over, and even a waiver needs %d", len(h.Votes), signers.Members(), h.Epoch, signers.Quorum())
	switch to := network.CommitteeOf(h.Epoch); {
	case len(h.Votes) >= signers.Quorum():
		return network.WaiverAct(to), nil
	case !w.Minority:
		return nil, fmt.Errorf("%s. If the others are gone for good, or have lost their notes, read about --minority in docs/seals.md", tooFew)
	case !network.Protocol.Rules().MinorityWaivers:
		return nil, fmt.Errorf("%s. For --minority, first switch the chain to version %d: earlier programs cannot read that waiver", tooFew, chain.LatestProtocol)
	default:
		return network.MinorityWaiverAct(to, uint8(len(h.Votes))), nil
	}
}

// submitWaiver gives each node the waiver. The validators pass it on.
func (s *actSubmitCommand) submitWaiver(ctx context.Context, out io.Writer, act *chain.Act, epoch chain.Epoch) error {
	return s.tellEachSigned(ctx, out, act, "has the waiver", func(ctx context.Context, url string, signed *chain.EndProof) error {
		handover := chain.Handover{Epoch: epoch, Waiver: signed}
		return s.call(ctx, url, api.MethodHandover, api.HandoverParams{Handover: handover.Append(nil)}, nil)
	})
}
