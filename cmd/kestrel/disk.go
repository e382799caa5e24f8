package main

import (
	"context"
	"fmt"
	"io"

	"kestrel/internal/node/validator"
)

type diskCommand struct {
	Trust  diskTrustCommand  `cmd:"" help:"Tell a waiting validator that its disk is current. This can undo final payments."`
	Retire diskRetireCommand `cmd:"" help:"Mark a stopped validator's disk as old, before its key moves to another host."`
}

type diskTrustCommand struct {
	Data       string `required:"" placeholder:"DIR" help:"The running validator's data folder."`
	AcceptRisk bool   `help:"Confirm that final payments may be undone if this disk is not current."`
}

const trustRisk = `A validator that restarts after its host rebooted cannot tell its own disk from an old copy. It therefore waits until ` +
	`it has heard from enough validators to be sure of every final block. Trusting the disk ends that wait. If the disk was restored from a backup, ` +
	`is empty, or lost synced writes, final payments may be undone and the chain may fork. Bringing the absent validators back has no such risk.`

func (*diskTrustCommand) Help() string { return trustRisk + " The order applies to this start only." }

func (c *diskTrustCommand) Run(ctx context.Context, out io.Writer) error {
	if !c.AcceptRisk {
		return exitError{fmt.Errorf("%s To go ahead, add --accept-risk", trustRisk), exitUsage}
	}
	if err := validator.TrustDisk(ctx, c.Data); err != nil {
		return err
	}
	_, err := fmt.Fprintln(out, "The validator now trusts its disk. The chain resumes once enough validators are sure of theirs.")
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
