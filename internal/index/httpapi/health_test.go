package httpapi

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/index/database"
)

// A changingFollower has one health until a time, and then another.
type changingFollower struct {
	Follower
	before, after Health
	at            time.Time
}

func (f *changingFollower) Health() Health {
	if time.Now().Before(f.at) {
		return f.before
	}
	return f.after
}

func TestAnAnswerThatHasWaitedForItsTurnDoesNotFlatterTheIndex(t *testing.T) {
	current := Health{Ready: true, BehindMS: new(int64(40))}
	stale := Health{Ready: true, BehindMS: new(int64(5000)), Stale: true}
	conflict := Health{Ready: true, Stale: true, Conflict: true}
	restored := Health{Ready: true, BehindMS: new(int64(40)), Progress: database.Progress{Head: chain.Position{Seq: 9}, Locked: 9}}
	for name, test := range map[string]struct {
		before, after Health
		status        bool
		want          string
	}{
		"it stays current":              {current, current, false, `"behind_ms":40,"stale":false`},
		"it goes stale":                 {current, stale, false, `"behind_ms":5000,"stale":true`},
		"it was stale":                  {stale, current, false, `"behind_ms":5000,"stale":true`},
		"it finds a conflict":           {current, conflict, false, `"reason":"` + api.IndexConflict},
		"the status says so":            {current, conflict, true, `"conflict":true`},
		"its rows are not the writer's": {restored, restored, false, `"behind_ms":null,"stale":true`},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				db, err := database.Open(database.Config{Source: filepath.Join(t.TempDir(), "index.db")})
				if err := errors.Join(err, db.Migrate(t.Context())); err != nil {
					t.Fatal(err)
				}
				defer db.Close()
				c := &Config{DB: db, shares: new(shares), Follower: &changingFollower{before: test.before, after: test.after, at: time.Now().Add(time.Second)}}
				var others sync.WaitGroup
				defer others.Wait()
				for range queriesOfOne {
					others.Go(func() {
						serveFrom(t.Context(), c, "192.0.2.1", httptest.NewRecorder(), func(r *http.Request) (any, error) {
							return nil, c.shares.inTurn(r.Context(), func() error { time.Sleep(5 * time.Second); return nil })
						})
					})
				}
				synctest.Wait()
				q, response := &queries{Config: *c}, httptest.NewRecorder()
				serveFrom(t.Context(), c, "192.0.2.1", response, func(r *http.Request) (any, error) {
					if test.status {
						r.Pattern = "GET /v1/status"
						return q.answer(q.status)(r)
					}
					return q.answer(q.payments)(r)
				})
				if got := response.Body.String(); !strings.Contains(got, test.want) {
					t.Errorf("it answers %s", got)
				}
			})
		})
	}
}
