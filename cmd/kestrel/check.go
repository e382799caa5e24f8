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

	Strict   bool          `help:"The machines had room for the load: let no stall or overload excuse a drop, refusal or revocation."`
	Verdict  time.Duration `help:"The longest wait for a verdict (default: no limit)."`
	Stale    time.Duration `help:"How old an answer may be and not say that it is stale (default: 5s)."`
	Halt     time.Duration `help:"How long a majority may be up without finalizing (default: 30s)."`
	Recovery time.Duration `help:"How long after its end a fault is still an excuse (default: 30s)."`
}

func (c *checkCommand) Run(ctx context.Context) error {
	if c.Dump {
		return c.dump()
	}
	limits := check.Limits{Strict: c.Strict, Verdict: c.Verdict, Stale: c.Stale, Halt: c.Halt, Recovery: c.Recovery}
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
