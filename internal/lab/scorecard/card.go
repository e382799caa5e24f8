// Package scorecard runs every kind of simulated run over many seeds, and compares the failure rates and waits
// with those of an earlier commit. docs/testing.md says how to use it and how to read the table.
package scorecard

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"kestrel/internal/lab/sim"
)

// A Card holds the outcome of each run. Its file is JSON Lines: the heading, and then one run on each line.
type Card struct {
	Heading
	Runs []Run
}

// A Heading says where a card came from.
type Heading struct {
	Commit string `json:"commit"`
	// Program is a checksum of the executable, which all the shards of one card must share.
	Program string `json:"program"`
	Selection
	Shard Shard `json:"shard,omitzero"`
}

// A Run is the outcome of one seed of one kind.
type Run struct {
	Kind     string                 `json:"kind"`
	FullLoad bool                   `json:"full_load,omitempty"`
	Seed     uint64                 `json:"seed"`
	Trace    uint32                 `json:"trace"`
	Misses   map[sim.Miss]int       `json:"misses,omitempty"`
	Figures  map[sim.Figure]float64 `json:"figures,omitempty"`
	// Violation is kept only if safety was violated. Any other miss can be looked up by running the seed again.
	Violation string `json:"violation,omitempty"`
}

func (c *Card) sort() {
	slices.SortFunc(c.Runs, func(a, b Run) int { return cmp.Or(cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Seed, b.Seed)) })
}

// Save writes the card to a file.
func (c *Card) Save(path string) error {
	var text bytes.Buffer
	encoder := json.NewEncoder(&text)
	err := encoder.Encode(c.Heading)
	for _, run := range c.Runs {
		err = errors.Join(err, encoder.Encode(run))
	}
	if err != nil {
		return err
	}
	return os.WriteFile(path, text.Bytes(), 0o644)
}

// Load reads a card that Save wrote.
func Load(path string) (*Card, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	card, decoder := new(Card), json.NewDecoder(bufio.NewReader(file))
	decoder.DisallowUnknownFields()
	err = decoder.Decode(&card.Heading)
	for err == nil && decoder.More() {
		card.Runs = append(card.Runs, Run{})
		err = decoder.Decode(&card.Runs[len(card.Runs)-1])
	}
	if err != nil {
		return nil, fmt.Errorf("%s is no scorecard: %w", path, err)
	}
	return card, nil
}

// Merge joins the shards of one card. It refuses to leave one out, or to mix the shards of different programs or selections.
func Merge(shards []*Card) (*Card, error) {
	slices.SortFunc(shards, func(a, b *Card) int { return cmp.Compare(a.Shard.Number, b.Shard.Number) })
	whole := &Card{Heading: shards[0].Heading}
	if len(shards) == 1 && whole.Shard == (Shard{}) {
		return shards[0], nil
	}
	for i, shard := range shards {
		want := whole.Heading
		want.Shard = Shard{Number: i + 1, Of: len(shards)}
		if shard.Heading != want {
			return nil, fmt.Errorf("these are not all the shards of one scorecard: found %+v in place of %+v", shard.Heading, want)
		}
		whole.Runs = append(whole.Runs, shard.Runs...)
	}
	whole.Shard = Shard{}
	whole.sort()
	return whole, nil
}

// WriteTraces prints the checksum of each run's messages. Two commits that print the same lines behaved alike in these runs.
func (c *Card) WriteTraces(out io.Writer) {
	for _, run := range c.Runs {
		fmt.Fprintf(out, "%s %d %08x\n", run.Kind, run.Seed, run.Trace)
	}
}
