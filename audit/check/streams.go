package check

import (
	"fmt"
	"slices"
	"strings"

	"kestrel/audit/record"
	"kestrel/audit/wire"
)

const (
	noGaps    = "6 partial blocks come in sequence"
	announced = "7 a rollback is announced first"
)

// stream is what one subscriber believes, across all its connections.
type stream struct {
	filter  wire.Params
	started bool
	head    uint64
	locked  uint64                 // everything up to here has been compared with the model
	final   uint64                 // the block of the latest final event, or 0 if the next may be any
	shown   map[uint64]*wire.Event // the partial blocks that stand
	node    string                 // where the latest of them came from
}

func (s *stream) keeps(r wire.Receipt) bool {
	legs, _ := r.Legs()
	return slices.ContainsFunc(legs, func(leg wire.Leg) bool {
		if share := s.filter.Share; share != nil {
			return (int(leg.To[17])<<16|int(leg.To[18])<<8|int(leg.To[19]))%share.Of == share.Index
		}
		return s.filter.Accounts == nil || slices.Contains(s.filter.Accounts, leg.From) || slices.Contains(s.filter.Accounts, leg.To)
	})
}

// contradicts says whether the subscriber was shown another partial block at that seq.
func (s *stream) contradicts(seq uint64, hash wire.Bytes) bool {
	return s.shown[seq] != nil && s.shown[seq].Position.Hash != hash
}

func (c *checker) streams() {
	streams := map[string]*stream{}
	for line, e := range c.entries {
		switch {
		case e.Kind == "subscribe" && streams[e.Client] == nil:
			streams[e.Client] = &stream{filter: e.Params, shown: map[uint64]*wire.Event{}}
		case e.Kind == record.Event:
			c.Counts["event: "+e.Event.Type]++
			c.event(line, streams[e.Client], e.Event)
		}
	}
	// A stream that just stopped would break none of the rules above. Only a subscriber that never goes offline is held to this one.
	due := c.sightings("locked").by(c.load.End - haltMS)
	for line, e := range c.entries {
		if s := streams[e.Client]; e.Kind == "subscribe" && s != nil && strings.HasPrefix(e.Client, record.Loyal) && s.locked < due {
			c.late("6 a stream reaches the end", line, "it stopped at %d, before %d", s.locked, due)
			delete(streams, e.Client)
		}
	}
}

func (c *checker) event(line int, s *stream, e *wire.Event) {
	at := e.Position
	if e.Type == "ended" || e.Type == "heartbeat" && e.Stale && at.Hash == wire.Bytes(make([]byte, 32)) {
		return
	}
	if !s.started {
		s.started, s.head = true, c.startOfStream(e)
		s.locked = s.head
	}
	s.head += e.Skipped
	switch e.Type {
	case "partial":
		if at.Seq != s.head+1 {
			c.wrong(noGaps, line, "%d after %d", at.Seq, s.head)
		}
		if h := e.Header; h == nil || h.Hash != at.Hash || h.Seq != at.Seq || (!c.has(at) || *h != c.headers[at.Seq]) && !c.network.Signed(*h) {
			c.wrong("6 partial blocks are signed", line, "seq %d", at.Seq)
		} else if s.contradicts(at.Seq-1, h.Parent) {
			c.wrong(announced, line, "seq %d has another parent", at.Seq)
		}
		s.head, s.shown[at.Seq], s.node = at.Seq, e, c.entries[line].Node
	case "heartbeat":
		if at.Seq != s.head || at.Hash != "" && s.contradicts(at.Seq, at.Hash) {
			c.wrong(noGaps, line, "a heartbeat at %+v, while %d stands", at, s.head)
		}
	case "locked", "final":
		c.lock(line, s, e)
	case "revoked":
		c.revoke(line, s, e)
	case "reset":
		s.head, s.locked, s.final = at.Seq, at.Seq, 0
		clear(s.shown)
	}
}

// startOfStream is the seq after which a subscription began, going by its first event.
// A lock may trail the partial blocks that were skipped, so there it helps that a subscription begins after a whole block.
func (c *checker) startOfStream(first *wire.Event) uint64 {
	seq := first.Position.Seq - min(first.Position.Seq, first.Skipped)
	switch {
	case first.Type == "partial":
		return max(seq, 1) - 1
	case first.Skipped > 0 && (first.Type == "locked" || first.Type == "final") && c.has(first.Position):
		for seq > 0 && seq < first.Position.Seq && !c.headers[seq].Closes {
			seq++
		}
	}
	return seq
}

func (c *checker) lock(line int, s *stream, e *wire.Event) {
	at := e.Position
	if !c.has(at) || e.Type == "final" && !c.headers[at.Seq].Closes {
		c.wrong(neverLost, line, "%s %+v", e.Type, at)
		return
	}
	if at.Seq > s.head {
		c.wrong(noGaps, line, "%s %d, while %d stands", e.Type, at.Seq, s.head)
	}
	if block := c.headers[at.Seq].Block; e.Type == "final" && !s.filter.Quiet {
		if s.final > 0 && block != s.final+1 {
			c.wrong("6 each block gets one final event", line, "block %d after %d", block, s.final)
		}
		s.final = block
	}
	for ; s.locked < at.Seq; s.locked++ {
		seq := s.locked + 1
		var got, want []wire.Receipt
		if s.shown[seq] != nil {
			got = s.shown[seq].Receipts
		}
		for _, r := range c.receipts[seq] {
			if s.keeps(r) {
				want = append(want, r)
			}
		}
		c.Counts["streamed receipts compared"] += len(want)
		if s.contradicts(seq, c.headers[seq].Hash) {
			c.wrong(announced, line, "seq %d was replaced in silence", seq)
		} else if !slices.Equal(got, want) {
			c.wrong("6 a subscriber gets exactly its receipts", line, "seq %d: %d receipts, and the model has %d", seq, len(got), len(want))
		}
	}
}

func (c *checker) revoke(line int, s *stream, e *wire.Event) {
	at, entry := e.Position, c.entries[line]
	if at.Seq < s.locked {
		c.wrong(neverLost, line, "revoked to %d after %d was locked", at.Seq, s.locked)
	}
	if at.Seq > s.head || s.contradicts(at.Seq, at.Hash) {
		c.wrong(announced, line, "revoked to %+v, which does not stand", at)
	}
	if entry.End < c.calmEnd || c.spared(entry.End, entry.Node) {
		c.late("7 without faults nothing is revoked", line, "from %d to %d", s.head, at.Seq)
	}
	if entry.Node != s.node {
		c.Counts["event: revoked, by another node than showed it"]++
	}
	if first := s.shown[at.Seq+1]; first != nil && first.Header != nil {
		c.Counts[fmt.Sprintf("event: revoked, from seq %d by proposer %d", at.Seq+1, first.Header.Term%256-1)]++
	}
	taken := map[wire.Receipt]bool{}
	for seq := at.Seq + 1; seq <= s.head; seq++ {
		if s.shown[seq] != nil {
			for _, r := range s.shown[seq].Receipts {
				taken[r] = true
			}
		}
		delete(s.shown, seq)
	}
	if !e.Incomplete && (len(taken) != len(e.Receipts) || slices.ContainsFunc(e.Receipts, func(r wire.Receipt) bool { return !taken[r] })) {
		c.wrong("7 a revocation lists what it takes back", line, "%d listed, %d shown", len(e.Receipts), len(taken))
	}
	s.head = at.Seq
}
