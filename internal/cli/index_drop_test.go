package cli

import (
	"cmp"
	"database/sql"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/index/database"
)

func TestTheCommandDropsOnlyMonthsThatHaveEnded(t *testing.T) {
	onVirtualClock(t, func(t *testing.T, w *wallet) {
		expect := func(month string, code int, pattern string) {
			t.Helper()
			w.expectOf([]string{"index-drop", "--database", w.key + ".db", "--before", month}, code, pattern)
		}
		expect("2020-02", exitSettings, "^$")

		db, err := database.Open(database.Config{Source: w.key + ".db"})
		if err != nil {
			t.Fatal(err)
		}
		defer db.Close()
		migrated := db.Migrate(t.Context())
		writer, err := db.NewWriter(t.Context(), chain.Hash{1}, database.Scope{})
		for seq := uint64(1); seq <= 2 && err == nil; seq++ {
			at, slot := chain.Position{Seq: seq}, chain.SlotAt(time.Date(2020, time.Month(seq), 15, 0, 0, 0, 0, time.UTC))
			_, err = writer.Apply(t.Context(), []api.Event{{Type: api.EventPartial, Position: at, Header: &chain.Header{Slot: slot}}, {Type: api.EventFinal, Position: at}})
		}
		if err := cmp.Or(migrated, err); err != nil {
			t.Fatal(err)
		}
		expect("2020-01", 0, "nothing so old")
		expect("2020-03", 1, "^$")
		rows, err := sql.Open("sqlite", w.key+".db")
		if err != nil {
			t.Fatal(err)
		}
		defer rows.Close()
		shiftSchema := func(by int) {
			if _, err := rows.Exec("DELETE FROM migrations WHERE number < (SELECT MAX(number) FROM migrations); UPDATE migrations SET number = number + ?", by); err != nil {
				t.Fatal(err)
			}
		}
		for _, by := range []int{1, -1} {
			shiftSchema(by)
			expect("2020-02", 1, "^$")
			shiftSchema(-by)
			expect("2020-01", 0, "nothing so old")
		}
		expect("2020-02", 0, "before 2020-01-31T10:00:00Z")
		expect("2019-12", 0, "before 2020-01-31T10:00:00Z")
	})
}
