package main

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"runtime"
	"runtime/debug"
	"time"

	"kestrel/internal/lab/scorecard"
	"kestrel/internal/lab/sim"
	"kestrel/internal/node/heap"
	"kestrel/internal/version"
)

// recordedScorecard is relative to the repository, where scripts/scorecard runs this command.
const recordedScorecard = "docs/results/scorecard.jsonl"

type scorecardCommand struct {
	Pattern   string          `arg:"" optional:"" help:"Run only the kinds whose names match this regular expression."`
	List      bool            `help:"List the kinds of run, and stop."`
	First     uint64          `default:"1" help:"The first seed."`
	Seeds     uint64          `default:"100" help:"How many seeds of each small kind to run."`
	FullSeeds uint64          `default:"3" help:"How many seeds of each kind at full load to run."`
	Against   string          `placeholder:"FILE" help:"Compare with this saved scorecard, and not with the recorded one."`
	Marked    bool            `help:"Print only the rows that are better or worse."`
	Traces    bool            `help:"Print only a checksum of each run's messages, so that a diff can prove that a change moved code and nothing else."`
	Out       string          `placeholder:"FILE" xor:"out" help:"Save the scorecard in this file."`
	Record    bool            `xor:"out" help:"Save it as the repository's recorded scorecard."`
	Shard     scorecard.Shard `placeholder:"3/10" help:"Do only this part of the runs, and save it with --out."`
	Merge     []string        `placeholder:"FILE" help:"Run nothing, but read one saved scorecard, or all the shards of one. Repeat the flag, or separate the files by commas."`
	Memory    float64         `placeholder:"GIB" help:"How much memory to use. The default is four fifths of what is free."`
	Commit    string          `help:"The commit that this program was built from, if it does not know."`
}

func (c *scorecardCommand) Run(ctx context.Context, out io.Writer) error {
	if c.List {
		for _, kind := range sim.Kinds() {
			if kind.FullLoad {
				kind.Name += " (full load)"
			}
			fmt.Fprintln(out, kind.Name)
		}
		return nil
	}
	isShard := c.Shard != scorecard.Shard{}
	if isShard && c.Out == "" && !c.Traces {
		return errors.New("--shard needs --out")
	}
	if c.Record && (isShard || c.Pattern != "") {
		return errors.New("--record needs every kind of run; save a part with --out")
	}
	recorded, err := scorecard.Load(cmp.Or(c.Against, recordedScorecard))
	if c.Against == "" && errors.Is(err, fs.ErrNotExist) {
		recorded = new(scorecard.Card)
	} else if err != nil {
		return err
	}
	card, err := c.card(ctx)
	if err == nil {
		err = c.save(card)
	}
	if err != nil || isShard && !c.Traces {
		return err
	}
	if c.Traces {
		card.WriteTraces(out)
		return nil
	}
	table := scorecard.Compare(card, recorded)
	if table.Write(out, c.Marked); len(table.Violations()) > 0 {
		return errors.New("safety was violated")
	} else if table.Count(scorecard.Worse) > 0 {
		return errors.New("some rows are worse beyond their noise")
	}
	return nil
}

func (c *scorecardCommand) save(card *scorecard.Card) error {
	switch {
	case c.Record && (card.Pattern != "" || card.Seeds == 0 || card.FullSeeds == 0):
		return errors.New("--record needs every kind of run; save a part with --out")
	case c.Record:
		return card.Save(recordedScorecard)
	case c.Out != "":
		return card.Save(c.Out)
	}
	return nil
}

func (c *scorecardCommand) card(ctx context.Context) (*scorecard.Card, error) {
	if len(c.Merge) == 0 {
		return c.simulate(ctx)
	}
	var shards []*scorecard.Card
	for _, path := range c.Merge {
		shard, err := scorecard.Load(path)
		if err != nil {
			return nil, err
		}
		shards = append(shards, shard)
	}
	return scorecard.Merge(shards)
}

func (c *scorecardCommand) simulate(ctx context.Context) (*scorecard.Card, error) {
	program, err := programChecksum()
	if err != nil {
		return nil, err
	}
	available, _ := heap.Available()
	memory := cmp.Or(int64(c.Memory*(1<<30)), int64(available)/5*4)
	debug.SetGCPercent(400) // runs make much garbage and keep little
	debug.SetMemoryLimit(memory)
	began := time.Now()
	told := began
	runner := scorecard.Runner{
		Kinds: sim.Kinds(), Workers: runtime.GOMAXPROCS(0), FullLoadWorkers: int(memory / scorecard.FullLoadMemory),
		Progress: func(done, total int) {
			if time.Since(told) > 30*time.Second || done == total {
				told = time.Now()
				fmt.Fprintf(os.Stderr, "%d of %d runs after %v\n", done, total, told.Sub(began).Round(time.Second))
			}
		},
	}
	return runner.Run(ctx, scorecard.Heading{
		Commit: cmp.Or(c.Commit, version.Current().Commit), Program: program, Shard: c.Shard,
		Selection: scorecard.Selection{Pattern: c.Pattern, First: c.First, Seeds: c.Seeds, FullSeeds: c.FullSeeds},
	})
}

func programChecksum() (string, error) {
	path, err := os.Executable()
	if err != nil {
		return "", err
	}
	program, err := os.ReadFile(path)
	return fmt.Sprintf("%.8x", sha256.Sum256(program)), err
}
