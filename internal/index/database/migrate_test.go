package database

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"kestrel/internal/lab/pgtest"
)

func TestAnOldSchemaIsUpgradedAndKeepsItsRows(t *testing.T) {
	for name, source := range map[string]func(*testing.T) string{
		"sqlite":   func(t *testing.T) string { return filepath.Join(t.TempDir(), "an odd name?#%.db") },
		"postgres": func(t *testing.T) string { return pgtest.Start(t).URL },
	} {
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

func TestOnlyADatabaseThatAnswersIsSaidToHaveLostItsSchema(t *testing.T) {
	for name, source := range map[string]func(*testing.T) string{
		"sqlite":   func(t *testing.T) string { return filepath.Join(t.TempDir(), "index.db") },
		"postgres": func(t *testing.T) string { return pgtest.Start(t).URL },
	} {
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
	page, err := os.ReadFile("../../../docs/index-schema.md")
	check(t, err)
	names, err := fs.Glob(migrations, "migrations/*.sql")
	check(t, err)
	for _, name := range names {
		text, err := migrations.ReadFile(name)
		check(t, err)
		for _, match := range regexp.MustCompile(`(?m)(?:^    |CREATE TABLE (?:IF NOT EXISTS )?|CREATE INDEX |ADD COLUMN )([a-z_]+)`).FindAllSubmatch(text, -1) {
			if !strings.Contains(string(page), "`"+string(match[1])+"`") {
				t.Errorf("docs/index-schema.md does not mention %s", match[1])
			}
		}
	}
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
