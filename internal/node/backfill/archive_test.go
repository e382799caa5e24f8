package backfill

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"kestrel/internal/transport/socket"
)

func TestAnArchiveAsksItsSeedsInTurnAndWastesLittleTimeOnOneThatIsDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, asked := newSeeds([]string{"a", "down", "b"}, socket.Credentials{}), map[string]time.Duration{}
		var first []string
		for began := time.Now(); time.Since(began) < 10*time.Hour; {
			url, took := s.choose(time.Now()), time.Second
			if url == "down" {
				took = transferPatience
			}
			if time.Sleep(took); url == "down" {
				s.passOver()
			}
			if asked[url] += took; len(first) < 6 {
				first = append(first, url)
			}
		}
		if got := strings.Join(first, " "); got != "a down b a b a" {
			t.Errorf("it asked %s", got)
		}
		if down := asked["down"]; down <= transferPatience || down > 10*time.Hour/20 {
			t.Errorf("it spent %v of ten hours on the seed that is down", down)
		}
	})
}
