package cli

import (
	"context"
	"fmt"
	"io"

	"kestrel/chain"
	"kestrel/internal/node/validator"
	"kestrel/internal/state/genesis"
)

type diskCommand struct {
	Init   diskInitCommand   `cmd:"" help:"Prepare a validator's folder for a network's first start."`
	Trust  diskTrustCommand  `cmd:"" help:"Tell a waiting validator that its disk is current. This can undo final payments."`
	Retire diskRetireCommand `cmd:"" help:"Mark a stopped validator's disk as old, before its key moves to another host."`
}

type diskInitCommand struct {
	Genesis string `required:"" placeholder:"DIR" help:"The network's genesis folder."`
	Data    string `required:"" placeholder:"DIR" help:"The validator's data folder, which need not exist."`
}

func (*diskInitCommand) Help() string {
	return "A chain begins only when every validator of the genesis has been prepared. Run this once in a network's life, and never from a script that " +
		"runs at boot or after a failure. A replaced disk and a validator that is added later need no preparation. " +
		"The permission lapses at a reboot, at a start over a day later, and if the folder is restored from a backup. " +
		"If all validators of the genesis are prepared again while they are cut off from the others, they begin a second chain."
}

func (c *diskInitCommand) Run(out io.Writer) error {
	g, err := genesis.Load(c.Genesis)
	if err != nil {
		return err
	}
	if err := validator.InitDisk(c.Data, g.Network.ID); err != nil {
		return fmt.Errorf("%s cannot be prepared for a first start: %w", c.Data, err)
	}
	_, err = fmt.Fprintf(out, "The folder is ready for the first start of %q. The chain begins when every validator of the genesis is running on such a folder.\n"+
		"Start the validator within a day, and before this host reboots.\n", g.Network.Name)
	return err
}

type diskTrustCommand struct {
	Data       string            `required:"" placeholder:"DIR" help:"The running validator's data folder."`
	AcceptRisk bool              `help:"Confirm that final payments may be undone if this disk is not current."`
	Without    []chain.Validator `placeholder:"N" help:"If this disk is empty, or known to be old: the absent validators to go on without. Whatever only they hold is undone."`
}

const trustRisk = `A validator that restarts after its host rebooted cannot tell its own disk from an old copy. It therefore waits until ` +
	`it has heard from enough validators to be sure of every final block. Trusting the disk ends that wait. If the disk was restored from a backup, ` +
	`was replaced, or lost synced writes, final payments may be undone and the chain may fork. Bringing the absent validators back has no such risk.`

func (*diskTrustCommand) Help() string {
	return trustRisk + " The order applies to this start only. The command first gives read nodes 6 s to link to each validator that has come back. " +
		"If validators are absent, it waits until this one has run for 15 s."
}

func (c *diskTrustCommand) Run(ctx context.Context, out io.Writer) error {
	if !c.AcceptRisk {
		return exitError{fmt.Errorf("%s To go ahead, add --accept-risk", trustRisk), exitUsage}
	}
	outcome, err := validator.TrustDisk(ctx, c.Data, c.Without...)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintln(out, outcome)
	return err
}

type diskRetireCommand struct {
	Data string `required:"" placeholder:"DIR" help:"The stopped validator's data folder."`
}

func (*diskRetireCommand) Help() string {
	return "No data is removed. If a validator is started on this folder again, it treats the folder as an old copy, and catches up before it votes."
}

func (c *diskRetireCommand) Run(out io.Writer) error {
	if err := validator.RetireDisk(c.Data); err != nil {
		return err
	}
	_, err := fmt.Fprintln(out, "The disk is retired. The validator can now be started on another host.")
	return err
}
