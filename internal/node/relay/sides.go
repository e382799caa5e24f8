package relay

import (
	"context"
	"io"
	"net/http"
	"slices"
	"strconv"
	"time"

	"kestrel/chain"
	"kestrel/internal/state/replica"
)

// A new read node may have been filled from the losing side of a settled fork. So while it stands still, it asks its neighbours
// for their sides. That is a request of its own, because a link to a node in other epochs ends with the first header.
//
// Nor does evidence halt a read node once both sides have left its epoch. It then asks for the side that has halted the sender.

const (
	// sideInterval is how long the node must have stood still, and how often it then asks.
	sideInterval = 2 * time.Second
	// sideRate bounds how many sides a node proves in a second.
	sideRate = 20
	// otherSide stands in headerSide in place of a seq.
	otherSide = "other"
)

func (s *Server) serveSide(w http.ResponseWriter, request *http.Request, which string) {
	seq, err := strconv.ParseUint(which, 10, 64)
	forks := s.config.Replica.Forks()
	switch {
	case err != nil && which != otherSide:
		http.Error(w, err.Error(), http.StatusBadRequest)
	case !s.allows(request.RemoteAddr):
		http.Error(w, outsideRelayTo, http.StatusForbidden)
	case !s.sides.Allow():
		http.Error(w, "too many nodes are comparing their chains", http.StatusTooManyRequests)
	default:
		side := forks.OtherSide()
		if which != otherSide {
			side = forks.OwnSide(seq)
		}
		if side != nil {
			_, _ = w.Write((*replica.OpposedSide)(side).Append(nil))
		}
	}
}

// A standstill says which seq has been the latest lock since a time, and how many rounds of questions that has had.
type standstill struct {
	locked uint64
	since  time.Duration
	rounds int
}

// checkSides asks the neighbours and the next seed for their sides, if that is due.
func (f *Follower) checkSides(ctx context.Context, now time.Duration) {
	still, r, locked := &f.standstill, f.config.Replica.Reader, f.progress().Locked
	if locked != still.locked || locked == 0 && r.Network().Epoch == 0 {
		*still = standstill{locked: locked, since: now}
	}
	if now-still.since < sideInterval || !r.Forks().IsLatecomer() {
		return
	}
	urls, _ := f.contacts.list()
	if seeds := f.config.Seeds; len(seeds) > 0 && !slices.Contains(urls, seeds[still.rounds%len(seeds)]) {
		urls = append(urls, seeds[still.rounds%len(seeds)])
	}
	still.since, still.rounds = now, still.rounds+1
	for _, url := range urls {
		f.group.Go(func() {
			f.askForSide(ctx, url, strconv.FormatUint(locked, 10), func(side *replica.Side) error { return r.Forks().Reconsider(side, f.server.now()) })
		})
	}
}

// checkOtherSide is called when the neighbour has sent more than a lock, and that has not halted this node.
func (d *downstream) checkOtherSide(ctx context.Context) {
	f, now := d.follower, d.follower.server.now()
	if now < d.sideDue {
		return
	}
	d.sideDue = now + sideInterval
	compare := f.config.Replica.Forks().Compare
	if d.followed.Load() {
		compare = f.config.Replica.Forks().CompareHalt
	}
	d.subflows.Go(func() { f.askForSide(ctx, d.url, otherSide, compare) })
}

func (f *Follower) askForSide(ctx context.Context, url, which string, judge func(*replica.Side) error) {
	if err := f.fetchSide(ctx, url, which, judge); err != nil {
		f.config.Log.Debug("comparing chains failed", "url", url, "error", err)
	}
}

func (f *Follower) fetchSide(ctx context.Context, url, which string, judge func(*replica.Side) error) error {
	ctx, cancel := context.WithTimeout(ctx, 3*sideInterval)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url+Path, nil)
	if err != nil {
		return err
	}
	request.Header.Set("Sec-WebSocket-Protocol", protocol)
	request.Header.Set(headerChain, f.dialler.chain.String())
	request.Header.Set(headerSide, which)
	response, err := f.dialler.client(url).Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return refusal(response)
	}
	const maxSide = 4 << 20
	data, err := io.ReadAll(io.LimitReader(response.Body, maxSide))
	if err == nil {
		err = f.learning.Acquire(ctx, 1)
	}
	if err != nil {
		return err
	}
	defer f.learning.Release(1)
	side, d := new(replica.Side), chain.NewDecoder(data)
	(*replica.OpposedSide)(side).Read(d)
	if err := d.Finish(); err != nil {
		return err
	}
	return judge(side)
}
