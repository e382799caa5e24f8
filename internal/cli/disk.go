package cli

import (
	"fmt"
	"io"

	"kestrel/internal/node/validator"
)

type diskCommand struct {
	Retire diskRetireCommand `cmd:"" help:"Mark a stopped validator's disk as old, before its key moves to another host."`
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
