package catchup

import (
	"testing"
	"time"
)

// A chase is a validator that starts far behind the chain. Speeds are in partial blocks for each step of 100 ms.
type chase struct {
	pursuit
	now                    time.Duration
	locked, furthest       uint64
	fetchSpeed, chainSpeed uint64
	loadingSnapshot        bool
}

const chaseStep = 100 * time.Millisecond

// losingChase returns a chase in which history arrives at half the speed of the chain.
func losingChase() *chase {
	return &chase{now: time.Minute, locked: 1000, furthest: 2000, fetchSpeed: 1, chainSpeed: 2}
}

// lasts runs for as long as the validator rests, or does not, and returns how long that was. It gives up after a minute.
func (c *chase) lasts(resting bool) (d time.Duration) {
	for ; d < time.Minute && c.rests(c.now, c.locked, c.furthest, c.loadingSnapshot) == resting; d += chaseStep {
		if c.now, c.furthest = c.now+chaseStep, c.furthest+c.chainSpeed; !resting {
			c.locked = min(c.locked+c.fetchSpeed, c.furthest)
		}
	}
	return d
}

func (c *chase) fetches() time.Duration { return c.lasts(false) }
func (c *chase) pauses() time.Duration  { return c.lasts(true) }

func TestAValidatorThatLosesGroundRestsAndThenTriesAgain(t *testing.T) {
	c := losingChase()
	if d := c.fetches(); d != hopelessAfter*pursuitPeriod {
		t.Fatalf("its first try took %v", d)
	}
	for range 3 {
		if rest, try := c.pauses(), c.fetches(); rest != pursuitRest || try < pursuitPeriod-chaseStep || try > pursuitPeriod {
			t.Fatalf("it rested for %v, and tried for %v", rest, try)
		}
	}
	c.pauses()
	c.fetchSpeed = 5
	if d := c.fetches(); d < time.Minute || c.farBehind() {
		t.Errorf("on a better link it fetched for %v, and is %d behind", d, c.furthest-c.locked)
	}
}

func TestARestEndsWhenTheChainHalts(t *testing.T) {
	c := losingChase()
	c.fetches()
	c.chainSpeed = 0
	if rest, try := c.pauses(), c.fetches(); rest > pursuitPeriod || try < time.Minute {
		t.Errorf("it rested for %v, and then fetched for %v", rest, try)
	}
}

func TestWhenAValidatorThatIsBehindNeverRests(t *testing.T) {
	for name, change := range map[string]func(*chase){
		"nothing arrives, so the source is at fault": func(c *chase) { c.fetchSpeed = 0 },
		"it keeps pace":       func(c *chase) { c.fetchSpeed = c.chainSpeed },
		"it gains ground":     func(c *chase) { c.fetchSpeed = c.chainSpeed + 1 },
		"it loads a snapshot": func(c *chase) { c.loadingSnapshot = true },
	} {
		c := losingChase()
		change(c)
		if d := c.fetches(); d < time.Minute {
			t.Errorf("%s: it rests after %v", name, d)
		}
	}
}
