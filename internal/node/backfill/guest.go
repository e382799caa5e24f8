package backfill

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"sync/atomic"
	"time"

	"kestrel/chain"
)

// A validator that has been removed has no links, but it keeps calling the others. If it was removed by a restart
// or in spite of CheckChange, it may be the last holder of some blocks. So during its call it is a guest among the sources.

const (
	// guestPatience is how long a guest is kept waiting for a question, and longestVisit how long it is kept in all. Its next call may bring other news.
	guestPatience, longestVisit = 2 * lookInterval, transferPatience
)

type guest struct {
	conn net.Conn
	// asked is nudged at each question, and dismissed once an answer was of no use.
	asked, dismissed chan struct{}
}

// Borrow lets the Backfill ask for history on a call, and returns when it has no more use for that.
func (b *Backfill) Borrow(ctx context.Context, conn net.Conn) {
	g := &guest{conn: conn, asked: make(chan struct{}, 1), dismissed: make(chan struct{}, 1)}
	if own := b.own.Load(); own == nil || own.Complete && own.Holes == 0 || !b.guests.present.CompareAndSwap(nil, g) {
		return
	}
	defer b.guests.present.Store(nil)
	ctx, cancel := context.WithTimeout(ctx, longestVisit)
	defer cancel()
	for patience := guestPatience; ; patience = answerPatience + longestRest {
		select {
		case <-g.asked:
			continue
		case <-g.dismissed:
		case <-time.After(patience):
		case <-ctx.Done():
		}
		return
	}
}

// Lend answers the questions of the other end's Borrow, until that hangs up.
func (b *Backfill) Lend(conn net.Conn) {
	for conn.SetDeadline(time.Now().Add(longestVisit)) == nil {
		question, err := readSized(conn, maxWantSize)
		w, malformed := chain.Decode[want](question)
		if err != nil || malformed != nil || writeSized(conn, b.answer(w)) != nil {
			return
		}
	}
}

// guests are a validator's sources. When a peer has been of no use it turns to a guest, or else
// to an archive, and stays with that for as long as it is of any.
type guests struct {
	*peers
	present atomic.Pointer[guest]
	// chosen is nil while the peers are asked.
	chosen *guest
	// archives may have no URLs. atArchives says that they are asked.
	archives   *seeds
	atArchives bool
	// archivesRest is the time until which the archives count as down, after all have failed. So those that hang take at most a third of our time.
	archivesRest time.Time
}

func (s *guests) count() int {
	if n := s.archives.count(); n > 0 { // They take every other turn.
		return 2 * max(n, s.peers.count())
	}
	return s.peers.count()
}

// turns counts the peers as one, since one such question goes round them all.
func (s *guests) turns() int {
	kinds := 1 + min(s.archives.count(), 1)
	if s.present.Load() != nil {
		kinds++
	}
	return kinds * max(s.archives.count(), 1)
}

func (s *guests) ask(ctx context.Context, w *want) (source any, answer []byte) {
	g := s.chosen
	if s.atArchives {
		began := time.Now()
		if source, answer = s.archives.ask(ctx, w); s.archives.unanswered >= s.archives.count() {
			s.archivesRest = time.Now().Add(2 * time.Since(began))
		}
		return source, answer
	} else if g == nil {
		return s.peers.ask(ctx, w)
	}
	offer(g.asked, struct{}{})
	if errors.Join(g.conn.SetDeadline(time.Now().Add(answerPatience)), writeSized(g.conn, w.encode())) == nil {
		answer, _ = readSized(g.conn, maxAnswerSize)
	}
	return g.conn.RemoteAddr(), answer
}

func (s *guests) passOver() {
	switch {
	case s.atArchives:
		s.archives.passOver()
		s.atArchives = false
		return
	case s.chosen != nil:
		offer(s.chosen.dismissed, struct{}{})
		s.chosen = nil
	default:
		s.peers.passOver()
		s.chosen = s.present.Load()
	}
	s.atArchives = s.chosen == nil && s.archives.count() > 0 && !time.Now().Before(s.archivesRest)
}

func writeSized(conn net.Conn, message []byte) error {
	_, err := conn.Write(append(chain.AppendCount(nil, len(message)), message...))
	return err
}

// readSized returns at most limit bytes of a message. A longer one spoils what follows.
func readSized(conn net.Conn, limit int64) ([]byte, error) {
	var size uint32
	if err := binary.Read(conn, binary.BigEndian, &size); err != nil {
		return nil, err
	}
	return io.ReadAll(io.LimitReader(conn, min(int64(size), limit)))
}
