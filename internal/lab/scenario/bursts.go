package scenario

import (
	"fmt"
	"strconv"
	"strings"
	"time"
)

// Bursts make the built-in mix as uneven as real traffic. Half of it goes through one lane, which
// changes every few seconds. And once in each period, so many of its purchases reach one lane at once.
type Bursts struct {
	Size  int
	Every time.Duration
	// Pinned says that the busiest lane is always Lane, so that a fault can be aimed at it.
	Pinned bool
	Lane   int
}

// shortestBurstPeriod is a beat of the chain. Bursts that come more often are a steady load.
const shortestBurstPeriod = 100 * time.Millisecond

// UnmarshalText reads bursts such as 2500/1s, or 2500/1s@7 to pin the busiest lane.
func (b *Bursts) UnmarshalText(text []byte) (err error) {
	rhythm, lane, pinned := strings.Cut(string(text), "@")
	size, every, _ := strings.Cut(rhythm, "/")
	if b.Size, err = strconv.Atoi(size); err == nil {
		b.Every, err = time.ParseDuration(every)
	}
	if b.Pinned = pinned; pinned && err == nil {
		b.Lane, err = strconv.Atoi(lane)
	}
	if err != nil || b.Size < 1 || b.Lane < 0 || b.Every < shortestBurstPeriod {
		return fmt.Errorf("bursts are a number of purchases and a period of at least %v, like 2500/1s, or 2500/1s@7 to name the busiest lane, not %q", shortestBurstPeriod, text)
	}
	return nil
}

// MarshalText is the inverse of UnmarshalText.
func (b Bursts) MarshalText() ([]byte, error) {
	text := fmt.Appendf(nil, "%d/%v", b.Size, b.Every)
	if b.Pinned {
		text = fmt.Appendf(text, "@%d", b.Lane)
	}
	return text, nil
}
