package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"kestrel/chain"
	"kestrel/internal/node/validator"
	"kestrel/internal/protocol/recovery"
	"kestrel/internal/state/actfile"
)

type resumeCommand struct {
	Data    string        `required:"" placeholder:"DIR" help:"The data folder of any one running validator."`
	Epoch   *chain.Epoch  `placeholder:"N" help:"The epoch that the last change of validators began, or 0 if there was none."`
	First   bool          `help:"This network has never run. It is refused once the day by which the genesis had to be begun has come."`
	AtLeast *uint64       `placeholder:"SEQ" help:"The highest locked.seq that a read node or your monitoring has seen. With --epoch, the order is refused without it, or if no validator holds that partial block."`
	Draft   string        `placeholder:"FILE" help:"If the operators must sign the order, write it into this new file."`
	Order   string        `placeholder:"FILE" help:"The order that the operators have signed, in place of the other flags."`
	Timeout time.Duration `default:"30s" help:"How long to wait for the validators, and for the chain to run."`
}

func (*resumeCommand) Help() string {
	return "After a reboot a validator without an anchor cannot tell its disk from an old copy. If most are in that state, the chain waits until all validators are in touch, " +
		"and for an order that the operators have signed. It then goes on from the longest log, and its validators cannot be changed for 15 minutes. " +
		"Take the epoch from the operators' own record, and never from a node. A key that has signed a later one refuses the order, which would begin a second chain. " +
		"A first start needs no signatures at a validator whose key is new, and nor does a chain without operators."
}

func (c *resumeCommand) Validate() error {
	switch {
	case c.Order != "" && (c.First || c.Epoch != nil || c.AtLeast != nil || c.Draft != ""):
		return errors.New("--order takes the place of --epoch, --first, --at-least and --draft")
	case c.Order == "" && c.First == (c.Epoch != nil):
		return errors.New("give either --epoch or --first, or else --order")
	case c.Timeout <= 0:
		return fmt.Errorf("--timeout cannot be %s", c.Timeout)
	}
	return nil
}

func (c *resumeCommand) Run(ctx context.Context, out io.Writer) error {
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	order, signed, err := c.order()
	if err != nil {
		return err
	}
	order.Settled = recovery.ReaderTime
	needed, err := validator.Resume(ctx, c.Data, order, signed)
	if unsigned, ok := errors.AsType[*validator.UnsignedError](err); ok && c.Draft != "" {
		return createDraft(out, unsigned.Draft, c.Draft)
	} else if err != nil {
		return err
	}
	text := "The chain is running."
	if !needed {
		text = "The chain is running, and needed no order."
	}
	_, err = fmt.Fprintln(out, text)
	return err
}

// order returns what the flags ask for, and the operators' act if there is one.
func (c *resumeCommand) order() (order recovery.Order, signed *chain.Act, err error) {
	if c.Order == "" {
		if order.First = c.First; c.Epoch != nil {
			order.Epoch, order.Unchecked = *c.Epoch, c.AtLeast == nil
		}
		if c.AtLeast != nil {
			order.AtLeast = *c.AtLeast
		}
		return order, nil, nil
	}
	file, err := actfile.Load(c.Order)
	if err != nil {
		return order, nil, err
	}
	terms, ok := file.Act.Change.(*chain.ColdStart)
	if !ok {
		return order, nil, exitError{fmt.Errorf("%s is no order to resume, but an act of the kind %q", c.Order, file.Act.Kind()), exitUsage}
	}
	return recovery.Order{First: terms.First, Epoch: terms.Epoch, AtLeast: terms.AtLeast}, file.Act, nil
}
