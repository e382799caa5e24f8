package database

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"kestrel/chain"
	"kestrel/internal/lab/pgtest"
)

var sources = map[string]func(*testing.T) string{
	"sqlite":   func(t *testing.T) string { return filepath.Join(t.TempDir(), "an odd name?#%.db") },
	"postgres": func(t *testing.T) string { return pgtest.Start(t).URL },
}

func TestAnOldSchemaIsUpgradedAndKeepsItsRows(t *testing.T) {
	for name, source := range sources {
		t.Run(name, func(t *testing.T) {
			db, err := Open(Config{Source: source(t)})
			check(t, err)
			defer db.Close()
			check(t, db.migrate(t.Context(), []string{"migrations/001_payments.sql"}))
			_, err = db.writes.Exec("UPDATE progress SET seq = 17")
			check(t, err)
			if _, err := db.Endpoints(t.Context()); err == nil {
				t.Fatal("the first schema has webhooks already")
			}
			check(t, db.Migrate(t.Context()))
			check(t, db.Migrate(t.Context()))
			_, err = db.Endpoints(t.Context())
			check(t, err)
			if progress, err := loadProgress(t.Context(), db.reads); err != nil || progress.Head.Seq != 17 {
				t.Errorf("got %+v and %v", progress, err)
			}
		})
	}
}

// A database that has a migration never runs it again, so an edit would reach only new ones. Raise the count with each release.
func TestNoReleasedMigrationIsEdited(t *testing.T) {
	const released, want = 13, "71d231aa26932ab3ae72fdf0ca91c54b70cea99d8bf62bd45007478d90466572"
	names, err := fs.Glob(migrations, "migrations/*.sql")
	check(t, err)
	all := sha256.New()
	for _, name := range names[:released] {
		text, err := migrations.ReadFile(name)
		check(t, err)
		all.Write(text)
	}
	if got := hex.EncodeToString(all.Sum(nil)); got != want {
		t.Errorf("the first %d migrations have the hash %s. Put the change into a new one", released, got)
	}
}

func TestAPaymentOfSchema5IsStillFoundAndCounted(t *testing.T) {
	for name, source := range sources {
		t.Run(name, func(t *testing.T) {
			db, err := Open(Config{Source: source(t)})
			check(t, err)
			defer db.Close()
			names, err := fs.Glob(migrations, "migrations/*.sql")
			check(t, errors.Join(err, db.migrate(t.Context(), names[:5])))
			payer, payee := chain.Address{1}, chain.Address{2}
			_, err = db.writes.Exec(`INSERT INTO payments (position, time_ms, amount, payer_key, payee_key, reference_key, lane, is_refund, outcome, id, payer, payee, salt, reference)
				VALUES (65536, 1000, 7, $1, $2, $3, 0, 0, 'paid', $4, $5, $6, $7, 'tea')`,
				hashOf(&payer, ""), hashOf(&payee, ""), hashOf(&payee, "tea"), make([]byte, 32), payer[:], payee[:], make([]byte, 8))
			check(t, err)
			_, err = db.writes.Exec("INSERT INTO partials VALUES (1, 1, 1000, 1, 1, 0, ''); UPDATE progress SET seq = 1, locked_seq = 1, final_seq = 1")
			check(t, errors.Join(err, db.Migrate(t.Context())))
			check(t, db.View(t.Context(), func(ctx context.Context, v *View) error {
				found, err := v.ByReference(ctx, payee, []Side{Payee}, "tea", Selection{Span: v.AtLevel(chain.Final), Limit: 10})
				check(t, err)
				days, err := v.DailyTotals(ctx, payer, []time.Time{time.Unix(0, 0), time.Unix(86_400, 0)})
				check(t, err)
				if len(found) != 1 || found[0].Amount != 7 || !found[0].Details.IsZero() || days[0].Out.Amount.Int64() != 7 {
					t.Errorf("found %+v, with the totals %+v", found, days)
				}
				return nil
			}))
		})
	}
}

func TestAMigrationReplacesOnlyTheIndexsOwnTables(t *testing.T) {
	for name, source := range sources {
		t.Run(name, func(t *testing.T) {
			db, err := Open(Config{Source: source(t)})
			check(t, err)
			defer db.Close()
			exec := func(statements string) {
				t.Helper()
				_, err := db.writes.Exec(statements)
				check(t, err)
			}
			names, err := fs.Glob(migrations, "migrations/*.sql")
			check(t, errors.Join(err, db.migrate(t.Context(), names[:5])))
			for _, table := range []string{"members", "requests", "books", "holds", "flows", "parties", "lost", "missed"} {
				exec("CREATE TABLE " + table + " (note TEXT); INSERT INTO " + table + " VALUES ('a report')")
				if err := db.Migrate(t.Context()); !errors.Is(err, ErrIncompatible) || !strings.Contains(err.Error(), table) {
					t.Fatalf("beside an operator's table %s, the migration gives %v", table, err)
				}
				check(t, db.reads.QueryRow("SELECT note FROM "+table).Scan(new(string)))
				exec("DROP TABLE " + table)
			}
			for _, later := range names[5:] {
				text, err := migrations.ReadFile(later)
				check(t, err)
				for _, leftover := range tableDefinition.FindAllString(string(text), -1) {
					exec(db.schema(leftover))
				}
			}
			check(t, db.Migrate(t.Context()))
		})
	}
}

func TestOnlyADatabaseThatAnswersIsSaidToHaveLostItsSchema(t *testing.T) {
	for name, source := range sources {
		t.Run(name, func(t *testing.T) {
			db, err := Open(Config{Source: source(t)})
			check(t, err)
			if err := db.Upgrade(t.Context()); err == nil || !strings.Contains(err.Error(), "lost its schema") {
				t.Errorf("an empty database gave %v", err)
			}
			check(t, db.Migrate(t.Context()))
			check(t, db.Close())
			if err := db.Upgrade(t.Context()); err == nil || strings.Contains(err.Error(), "restore") {
				t.Errorf("a database out of reach gave %v", err)
			}
		})
	}
}

func TestEveryTableAndColumnIsDocumented(t *testing.T) {
	page, err := os.ReadFile("README.md")
	check(t, err)
	names, err := fs.Glob(migrations, "migrations/*.sql")
	check(t, err)
	for _, name := range names {
		text, err := migrations.ReadFile(name)
		check(t, err)
		for _, match := range regexp.MustCompile(`(?m)(?:^    |CREATE TABLE (?:IF NOT EXISTS )?|CREATE INDEX |ADD COLUMN )([a-z_]+)`).FindAllSubmatch(text, -1) {
			if !strings.Contains(string(page), "`"+string(match[1])+"`") {
				t.Errorf("README.md does not mention %s", match[1])
			}
		}
	}
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
