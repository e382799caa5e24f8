package consensus

import (
	"testing"
	"time"

	"kestrel/internal/protocol/chaintime"
	"kestrel/internal/state/replica"
)

func TestASuccessorsTimeGoesOnFromItsBase(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		successions int
		skew, want  time.Duration
	}{
		"clocks an hour behind":            {1, -time.Hour, 0},
		"a parent that never made a block": {2, -time.Hour, 0},
		"an hour later":                    {1, time.Hour, time.Hour},
		"clocks a year ahead":              {1, 365 * 24 * time.Hour, chaintime.DefaultMaxJump - 2*time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			c := unstartedCluster(t, 3)
			ended := c.NewNode(replica.Options{})
			base := ended.Finalize().Header
			for range test.successions {
				c.Network = ended.Successor()
				ended = c.NewNode(replica.Options{})
			}
			c.skew = test.skew
			c.begin()
			c.expectProgress()
			passed := c.nodes[0].head().Slot.Start().Sub(base.Slot.Start())
			c.expect(passed > 0 && passed >= test.want && passed < test.want+10*time.Second, "the successor's blocks are dated %v after its base", passed)
		})
	}
}
