package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"time"

	"kestrel/internal/lab/check"
	"kestrel/internal/lab/history"
)

type checkCommand struct {
	Histories []string `arg:"" name:"history" help:"The histories of one run, one from each host."`

	JSON   bool   `help:"Print the report as one line of JSON."`
	Faults string `type:"existingfile" help:"What was done to the nodes during 'kestrel load': a JSON list of {do, nodes, from, until}, with nodes like v3 and times in RFC 3339. A wrong clock is do=clock, with an offset like 4s."`
	Dump   bool   `help:"Check nothing: print the histories as JSON lines."`

	Rigour   rigourFlags   `embed:""`
	Verdict  time.Duration `help:"The longest wait for a verdict, whatever the faults (default: 1.5s while a majority is connected)."`
	Stale    time.Duration `help:"How old an answer may be and not say that it is stale (default: 1s)."`
	Halt     time.Duration `help:"For how long slots may lack a block while a majority is up (default: 1s, which is two)."`
	Recovery time.Duration `help:"How long after its end a fault is still an excuse (default: 2s, and 3.5s if it stopped a process)."`
}

// rigourFlags are those of every command that checks a history.
type rigourFlags struct {
	Strict        bool `help:"The load is within capacity: let nothing be refused as overloaded. Fail on known issues too."`
	SharedMachine bool `env:"KESTREL_SHARED_MACHINE" help:"Other work may starve the nodes: report the delays, drops and refusals that this could explain, and do not fail on them."`
}

func (f rigourFlags) limits() check.Limits {
	return check.Limits{Strict: f.Strict, SharedMachine: f.SharedMachine}
}

func (c *checkCommand) Run(ctx context.Context) error {
	if c.Dump {
		return c.dump()
	}
	limits := c.Rigour.limits()
	limits.Verdict, limits.Stale, limits.Halt, limits.Recovery = c.Verdict, c.Stale, c.Halt, c.Recovery
	if c.Faults != "" {
		if err := readJSON(c.Faults, &limits.Faults); err != nil {
			return err
		}
	}
	report, err := check.Files(ctx, c.Histories, limits)
	if err != nil {
		return err
	}
	if !c.JSON {
		fmt.Println(report)
	} else if err := json.NewEncoder(os.Stdout).Encode(report); err != nil {
		return err
	}
	if len(report.Violations) > 0 {
		return errors.New("promises were broken")
	}
	return nil
}

func (c *checkCommand) dump() error {
	out := bufio.NewWriter(os.Stdout)
	for _, path := range c.Histories {
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		if err := errors.Join(history.Dump(out, file), file.Close(), out.Flush()); err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
	}
	return nil
}
