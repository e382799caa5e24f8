package retry

import (
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/knownissue"
)

func TestKnownIssueABacklogsAgeLeavesOutAHalt(t *testing.T) {
	// Partial block 100 came at once. The chain then stood for 1.5 s, and made 17 more before the subscriber was back.
	back := 1500*time.Millisecond + 17*chain.PartialInterval
	var pace Pace
	pace.Opened(api.AsOf{Position: chain.Position{Seq: 117}}, back)
	old, _ := pace.Heard(100, false, back)
	knownissue.Expect(t, "an event that is 3.2 s old is not marked", !old)
}
