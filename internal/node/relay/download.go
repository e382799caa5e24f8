package relay

import (
	"errors"
	"time"

	"kestrel/chain"
	"kestrel/internal/protocol/tree"
)

// A download gathers a snapshot from one upstream.
type download struct {
	from    tree.Link
	size    uint64
	data    []byte
	started time.Duration
	// awaited is the question that the upstream has yet to answer, if any, and proof its answer.
	awaited *wantAncestor
	proof   *chain.Ancestor
}

// A snapshot gets downloadGrace, and then must come at downloadRate bytes a second or more.
const (
	downloadGrace = 2 * time.Second
	downloadRate  = 256 << 10
)

// add appends a chunk. Memory follows what has arrived, not the size that is claimed.
func (d *download) add(now time.Duration, from tree.Link, c *chunk) error {
	if c.offset == 0 && d.from != from {
		*d = download{from: from, size: c.size, started: now}
	}
	if from != d.from || c.size != d.size || c.offset != uint64(len(d.data)) {
		return errors.New("a snapshot's chunk came out of turn")
	}
	d.data = append(d.data, c.data...)
	return nil
}

func (d *download) complete() bool { return uint64(len(d.data)) == d.size && d.awaited == nil }

func (d *download) brisk(now time.Duration) bool {
	return (now-d.started-downloadGrace).Seconds()*downloadRate <= float64(len(d.data))
}
