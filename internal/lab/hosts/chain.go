package hosts

import (
	"errors"
	"fmt"
	"iter"
	"os"
	"path/filepath"
	"slices"

	"kestrel/internal/lab/history"
)

// wholeChain returns the path of a history with every final block: one host's copy, or else one that it joins from several.
// Against less than that, the check would call every later payment lost.
func wholeChain(dir string, outcomes []outcome) (path string, err error) {
	holders, err := holdersOf(outcomes)
	if err != nil {
		return "", err
	}
	if host := slices.IndexFunc(outcomes, func(o outcome) bool { return len(o.Copied) == len(holders) }); host >= 0 {
		return filepath.Join(hostDir(dir, host), chainFile), nil
	}
	path = filepath.Join(dir, chainFile)
	return path, joinCopies(path, dir, holders)
}

// holdersOf returns, for each final block from the first, a host that has copied it.
func holdersOf(outcomes []outcome) (holders []int, err error) {
	last, failures := uint64(1), ""
	for host, o := range outcomes {
		if last = max(last, o.Final); len(o.Copied) > 0 {
			last = max(last, slices.Max(o.Copied))
		}
		if o.CopyFailure != "" {
			failures += fmt.Sprintf("; host %d's copy was cut short: %s", host, o.CopyFailure)
		}
	}
	var lacking []uint64
	for block := uint64(1); block <= last; block++ {
		host := slices.IndexFunc(outcomes, func(o outcome) bool {
			_, found := slices.BinarySearch(o.Copied, block)
			return found
		})
		if holders = append(holders, host); host < 0 {
			lacking = append(lacking, block)
		}
	}
	if len(lacking) > 0 {
		return nil, fmt.Errorf("no host copied %d of the %d final blocks, of which the first is block %d%s", len(lacking), last, lacking[0], failures)
	}
	return holders, nil
}

// joinCopies writes each block from its holder's copy. What precedes the blocks comes from the holder of the last, which knows every epoch.
func joinCopies(path, dir string, holders []int) (err error) {
	copies := map[int]*chainCopy{}
	for _, host := range slices.Compact(slices.Sorted(slices.Values(holders))) {
		file, err := os.Open(filepath.Join(hostDir(dir, host), chainFile))
		if err != nil {
			return err
		}
		defer file.Close()
		next, stop := iter.Pull2(history.Read(file))
		defer stop()
		copies[host] = &chainCopy{name: file.Name(), next: next}
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()

	furthest := copies[holders[len(holders)-1]]
	if err := furthest.advance(); err != nil {
		return err
	}
	run, ok := furthest.record.(*history.Run)
	if !ok {
		return fmt.Errorf("%s does not begin with its run", furthest.name)
	}
	out := history.NewWriter(file, *run)
	for err = furthest.advance(); err == nil && furthest.record.Kind() != history.KindPartial; err = furthest.advance() {
		out.Write(furthest.record)
	}
	for i := 0; i < len(holders) && err == nil; i++ {
		err = copies[holders[i]].writeBlock(out, uint64(i+1))
	}
	if err != nil {
		return err
	}
	return out.Close()
}

// A chainCopy is one host's copy of the chain, read up to some record.
type chainCopy struct {
	name   string
	next   func() (history.Record, error, bool)
	record history.Record
}

func (c *chainCopy) advance() error {
	record, err, ok := c.next()
	if !ok {
		err = errors.New("it ends too soon")
	}
	if c.record = record; err != nil {
		return fmt.Errorf("%s: %w", c.name, err)
	}
	return nil
}

// writeBlock skips to a block, and writes its partial blocks.
func (c *chainCopy) writeBlock(out *history.Writer, block uint64) error {
	for {
		if p, ok := c.record.(*history.Partial); ok && p.Header.Block == block {
			if out.Write(p); p.Header.Closes {
				return nil
			}
		}
		if err := c.advance(); err != nil {
			return err
		}
	}
}
