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
)

type resumeCommand struct {
	Data    string        `required:"" placeholder:"DIR" help:"The data folder of any one running validator."`
	Epoch   *chain.Epoch  `placeholder:"N" help:"The epoch that the last change of validators began, or 0 if there was none."`
	First   bool          `help:"This network has never run. It is refused once the day by which the genesis had to be begun has come."`
	AtLeast *uint64       `placeholder:"SEQ" help:"The highest locked.seq that a read node or your monitoring has seen. With --epoch, the order is refused without it, or if no validator holds that partial block."`
	Timeout time.Duration `default:"30s" help:"How long to wait for the validators, and for the chain to run."`
}

func (*resumeCommand) Help() string {
	return "After a reboot a validator without an anchor cannot tell its disk from an old copy. If most are in that state, the chain waits until all validators are in touch, " +
		"and for this command. It then goes on from the longest log, and its validators cannot be changed for 15 minutes. " +
		"Take the epoch from the operators' own record, never from a node, and never run this at boot: disks of an earlier epoch would carry that on as a second chain."
}

func (c *resumeCommand) Validate() error {
	switch {
	case c.First == (c.Epoch != nil):
		return errors.New("give either --epoch or --first")
	case c.Timeout <= 0:
		return fmt.Errorf("--timeout cannot be %s", c.Timeout)
	}
	return nil
}

func (c *resumeCommand) Run(ctx context.Context, out io.Writer) error {
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	order := recovery.Order{First: c.First, Settled: recovery.ReaderTime}
	if c.Epoch != nil {
		order.Epoch, order.Unchecked = *c.Epoch, c.AtLeast == nil
	}
	if c.AtLeast != nil {
		order.AtLeast = *c.AtLeast
	}
	needed, err := validator.Resume(ctx, c.Data, order)
	if err != nil {
		return err
	}
	text := "The chain is running."
	if !needed {
		text = "The chain is running, and needed no order."
	}
	_, err = fmt.Fprintln(out, text)
	return err
}
