package scorecard

import (
	"context"
	"fmt"
	"regexp"
	"slices"

	"kestrel/internal/lab/sim"
)

// FullLoadMemory is how many bytes to allow for one run at full load. Small runs need next to nothing.
const FullLoadMemory = 3 << 30

// A Selection says which runs a card has.
type Selection struct {
	// Pattern is a regular expression that the name of a kind must match.
	Pattern string `json:"pattern,omitempty"`
	First   uint64 `json:"first"`
	// Seeds is for each small kind, and FullSeeds for each kind at full load.
	Seeds     uint64 `json:"seeds"`
	FullSeeds uint64 `json:"full_seeds"`
}

// A Shard is one of several equal parts of the work, numbered from 1. The zero value is all of it.
type Shard struct{ Number, Of int }

// MarshalText implements encoding.TextMarshaler.
func (s Shard) MarshalText() ([]byte, error) { return fmt.Appendf(nil, "%d/%d", s.Number, s.Of), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Shard) UnmarshalText(text []byte) error {
	if _, err := fmt.Sscanf(string(text)+"\n", "%d/%d\n", &s.Number, &s.Of); err != nil || s.Number < 1 || s.Number > s.Of {
		return fmt.Errorf("%q is no shard: write 3/10 for the third of ten", text)
	}
	return nil
}

// A Runner makes cards.
type Runner struct {
	Kinds []sim.Kind
	// Workers is how many runs go on at once, and FullLoadWorkers how many of those may be at full load. Both are at least 1.
	Workers, FullLoadWorkers int
	// Progress, if it is not nil, is called after each run.
	Progress func(done, total int)
}

type job struct {
	kind *sim.Kind
	seed uint64
}

// Run does the runs that a heading asks for. If the context ends it returns at once, and the runs under way finish by themselves.
func (r Runner) Run(ctx context.Context, heading Heading) (*Card, error) {
	jobs, err := r.jobs(heading)
	if err != nil {
		return nil, err
	}
	full, small, results := make(chan job, len(jobs)), make(chan job, len(jobs)), make(chan Run, len(jobs))
	for _, j := range jobs {
		if j.kind.FullLoad {
			full <- j
		} else {
			small <- j
		}
	}
	close(full)
	close(small)
	work := func(queue chan job) {
		for j := range queue {
			if ctx.Err() == nil {
				results <- j.run()
			}
		}
	}
	for i := range max(r.Workers, 1) {
		go func() {
			if i < max(r.FullLoadWorkers, 1) {
				work(full) // the long runs go first, so that the short ones fill the gaps at the end
			}
			work(small)
		}()
	}
	card := &Card{Heading: heading}
	for len(card.Runs) < len(jobs) {
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case run := <-results:
			if card.Runs = append(card.Runs, run); r.Progress != nil {
				r.Progress(len(card.Runs), len(jobs))
			}
		}
	}
	card.sort()
	return card, nil
}

// jobs deals the runs out to the shards in turn, so that each shard gets its share of the expensive kinds.
func (r Runner) jobs(heading Heading) (jobs []job, err error) {
	pattern, err := regexp.Compile(heading.Pattern)
	if err != nil {
		return nil, err
	}
	if !slices.ContainsFunc(r.Kinds, func(kind sim.Kind) bool { return pattern.MatchString(kind.Name) }) {
		return nil, fmt.Errorf("no kind of run matches %q", heading.Pattern)
	}
	dealt := 0
	for _, fullLoad := range []bool{true, false} {
		seeds := heading.Seeds
		if fullLoad {
			seeds = heading.FullSeeds
		}
		for _, kind := range r.Kinds {
			if kind.FullLoad != fullLoad || !pattern.MatchString(kind.Name) {
				continue
			}
			for n := range seeds {
				if shard := heading.Shard; shard.Of == 0 || dealt%shard.Of == shard.Number-1 {
					jobs = append(jobs, job{&kind, heading.First + n})
				}
				dealt++
			}
		}
	}
	return jobs, nil
}

func (j job) run() Run {
	result := j.kind.Run(j.seed, nil)
	run := Run{Kind: j.kind.Name, FullLoad: j.kind.FullLoad, Seed: j.seed, Trace: result.Trace, Misses: result.Misses, Figures: result.Figures}
	if result.Misses[sim.Safety] > 0 {
		run.Violation = result.Violation.Error()
	}
	return run
}
