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
}

// shortestBurstPeriod is a beat of the chain. Bursts that come more often are a steady load.
const shortestBurstPeriod = 100 * time.Millisecond

// UnmarshalText reads bursts such as 2500/1s.
func (b *Bursts) UnmarshalText(text []byte) (err error) {
	size, every, _ := strings.Cut(string(text), "/")
	if b.Size, err = strconv.Atoi(size); err == nil {
		b.Every, err = time.ParseDuration(every)
	}
	if err != nil || b.Size < 1 || b.Every < shortestBurstPeriod {
		return fmt.Errorf("bursts are a number of purchases and a period of at least %v, like 2500/1s, not %q", shortestBurstPeriod, text)
	}
	return nil
}

// MarshalText is the inverse of UnmarshalText.
func (b Bursts) MarshalText() ([]byte, error) { return fmt.Appendf(nil, "%d/%v", b.Size, b.Every), nil }
