package dial

import (
	"context"
	"net"
	"strings"
	"sync"
	"time"
)

const (
	// lookupPatience lets the resolver wait out a silent name server for each name of a search list.
	lookupPatience = time.Minute
	// An answer is kept for a multiple of the time that it took, within these bounds.
	shortestKeep, longestKeep, keepFactor = time.Second, 30 * time.Second, 5
)

// Lookup returns a host's IP addresses, and at least one, with the two families in turn. The caller must not change them.
func Lookup(ctx context.Context, host string) ([]string, error) { return system.lookup(ctx, host) }

// Prepare waits for a host's look-up, so that the deadline of the dial that follows need not cover it. That dial reports any failure.
func Prepare(ctx context.Context, host string) {
	if host != "" && !isIP(host) {
		_, _ = Lookup(ctx, host)
	}
}

var system = resolver{ask: func(ctx context.Context, host string) ([]string, error) {
	return net.DefaultResolver.LookupHost(ctx, host) // A program may replace that.
}}

// A resolver lets a look-up outlast its callers, and keeps the answer for their next attempts.
// A silent name server costs the system 5 s, which is longer than most dials may take.
type resolver struct {
	ask func(ctx context.Context, host string) ([]string, error)

	mu      sync.Mutex
	answers map[string]answer
}

type answer struct {
	ips   []string
	err   error
	until time.Time
}

func (r *resolver) lookup(ctx context.Context, host string) ([]string, error) {
	r.mu.Lock()
	kept := r.answers[host]
	r.mu.Unlock()
	if time.Now().Before(kept.until) {
		return kept.ips, kept.err
	}
	fresh := make(chan answer, 1)
	go func() { fresh <- r.fetch(host) }()
	select {
	case a := <-fresh:
		return a.ips, a.err
	case <-ctx.Done():
		return nil, &net.DNSError{UnwrapErr: ctx.Err(), Err: "no answer yet", Name: host, IsTimeout: true}
	}
}

func (r *resolver) fetch(host string) answer {
	ctx, cancel := context.WithTimeout(context.Background(), lookupPatience)
	defer cancel()
	began, keep := time.Now(), shortestKeep
	ips, err := r.ask(ctx, host)
	if err == nil {
		keep = min(max(keepFactor*time.Since(began), shortestKeep), longestKeep)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.answers == nil || len(r.answers) >= mostRemembered {
		r.answers = map[string]answer{}
	}
	r.answers[host] = answer{interleave(ips), err, time.Now().Add(keep)}
	return r.answers[host]
}

// interleave takes the families in turn, so that dead addresses of one cost the other a single head start (RFC 8305, section 4).
func interleave(ips []string) (mixed []string) {
	var preferred, other []string
	for _, ip := range ips {
		if strings.Contains(ip, ":") == strings.Contains(ips[0], ":") {
			preferred = append(preferred, ip)
		} else {
			other = append(other, ip)
		}
	}
	for i := range max(len(preferred), len(other)) {
		for _, family := range [][]string{preferred, other} {
			if i < len(family) {
				mixed = append(mixed, family[i])
			}
		}
	}
	return mixed
}
