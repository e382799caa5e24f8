package httpapi

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"testing"

	"kestrel/internal/index/database"
)

type currentFollower struct{ Follower }

func (currentFollower) Health() Health { return Health{Ready: true} }

func TestACurrentIndexIsNotReadyWhileItsQueriesFail(t *testing.T) {
	db, err := database.Open(database.Config{Source: filepath.Join(t.TempDir(), "index.db")}) // It has no tables.
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	answer := httptest.NewRecorder()
	New(Config{DB: db, Follower: currentFollower{}, Log: slog.New(slog.DiscardHandler)}).ServeHTTP(answer, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/readyz", nil))
	if answer.Code != http.StatusServiceUnavailable {
		t.Fatalf("/readyz answers %d: %s", answer.Code, answer.Body)
	}
}
