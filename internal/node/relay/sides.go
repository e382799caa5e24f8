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

const (
	// sideInterval is how long the node must have stood still, and how often it then asks.
	sideInterval = 2 * time.Second
	// sideRate bounds how many sides a node proves in a second.
	sideRate = 20
)

func (s *Server) serveSide(w http.ResponseWriter, request *http.Request, lockedSeq string) {
	seq, err := strconv.ParseUint(lockedSeq, 10, 64)
	switch {
	case err != nil:
		http.Error(w, err.Error(), http.StatusBadRequest)
	case !s.allows(request.RemoteAddr):
		http.Error(w, outsideRelayTo, http.StatusForbidden)
	case !s.sides.Allow():
		http.Error(w, "too many nodes are comparing their chains", http.StatusTooManyRequests)
	default:
		if side := s.config.Replica.Forks().OwnSide(seq); side != nil {
			_, _ = w.Write(side.Append(nil))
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
			if err := f.compareSide(ctx, url, locked); err != nil {
				f.config.Log.Debug("comparing chains failed", "url", url, "error", err)
			}
		})
	}
}

func (f *Follower) compareSide(ctx context.Context, url string, locked uint64) error {
	ctx, cancel := context.WithTimeout(ctx, 3*sideInterval)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url+Path, nil)
	if err != nil {
		return err
	}
	request.Header.Set("Sec-WebSocket-Protocol", protocol)
	request.Header.Set(headerChain, f.dialler.chain.String())
	request.Header.Set(headerSide, strconv.FormatUint(locked, 10))
	response, err := f.dialler.client(url).Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return refusal(response)
	}
	data, err := io.ReadAll(io.LimitReader(response.Body, maxHandback))
	if err == nil {
		err = f.learning.Acquire(ctx, 1)
	}
	if err != nil {
		return err
	}
	defer f.learning.Release(1)
	side, err := chain.Decode[replica.Side](data)
	if err != nil {
		return err
	}
	return f.config.Replica.Forks().Reconsider(side, f.server.now())
}
