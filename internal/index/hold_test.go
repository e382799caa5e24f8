package index_test

import (
	"fmt"
	"net/http"
	"path/filepath"
	"testing"
	"time"

	"kestrel/chain"
	"kestrel/internal/lab/memnet"
)

// restore replaces the rows of an SQLite database with those of another, in one transaction.
func (f *fixture) restore(backup string) {
	statements := fmt.Sprintf("ATTACH '%s' AS backup; BEGIN IMMEDIATE;", backup)
	for _, table := range []string{"progress", "partials", "segments", "payments", "totals", "endpoints", "messages", "backlogs"} {
		statements += fmt.Sprintf("DELETE FROM main.%s; INSERT INTO main.%[1]s SELECT * FROM backup.%[1]s;", table)
	}
	must(f.sql().Exec(statements + "COMMIT; DETACH backup"))
}

func TestRowsThatAreRestoredUnderARunningIndexWaitForANodeToConfirmThem(t *testing.T) {
	for name, test := range map[string]struct{ kept, noticed bool }{
		"undone": {false, true}, "undone, before the writer notices": {false, false}, "kept": {true, true},
	} {
		memnet.Run(t, name, func(t *testing.T) {
			f := newFixture(t, "sqlite", memnet.New())
			f.node.Finalize()
			chosen, shop, paid := f.otherSide(), f.newReceiver(), f.Purchase(0, 1, 100)
			s := f.start().catchUp()
			shop.answer(http.StatusServiceUnavailable)
			s.addEndpoint(shop, paid.Payee, chain.Final)
			f.node.Finalize(paid)
			shop.await(1)
			if _ = s.stop(); test.kept {
				chosen.Follow(f.node.Node)
			}
			if err := chosen.Epochs.Learn(f.RestartProof(chosen.LatestLock(), 8)); err != nil {
				t.Fatal(err)
			}
			chosen.EnterEpoch()
			chosen.Finalize()

			backup := f.source
			f.source, f.node = filepath.Join(t.TempDir(), "new.db"), chosen
			f.start(f.at(20 * time.Millisecond)).catchUp()
			time.Sleep(time.Second)
			before := len(shop.all())
			if f.restore(backup); test.noticed {
				chosen.Finalize()
			}
			if time.Sleep(70 * time.Second); len(shop.all()) > before != test.kept {
				t.Errorf("it sent %d webhooks", len(shop.all())-before)
			}
		})
	}
}
