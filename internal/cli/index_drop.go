package cli

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"kestrel/internal/index/database"
)

type indexDropCommand struct {
	Before   time.Time `required:"" format:"2006-01" placeholder:"YYYY-MM" help:"The first month to keep. It stays whole in every time zone."`
	Database string    `required:"" placeholder:"FILE|URL" help:"The index's database, as 'kestrel index' is given it."`
}

func (*indexDropCommand) Help() string {
	return "This cannot be undone, except by filling a new database from an archive. The index may be running."
}

func (c *indexDropCommand) Run(ctx context.Context, out io.Writer) error {
	if path := database.Locate(c.Database); filepath.IsAbs(path) { // Opening would make the file.
		if _, err := os.Stat(path); err != nil {
			return wrongSettings(fmt.Errorf("--database: %w", err))
		}
	}
	db, err := database.Open(database.Config{Source: c.Database})
	if err != nil {
		return wrongSettings(err)
	}
	defer db.Close()
	if err := db.CheckSchema(ctx); err != nil {
		return fmt.Errorf("cannot read the database; has an index of this version run on it? %w", err)
	}
	if err := db.DropBefore(ctx, c.Before.Year(), c.Before.Month()); err != nil {
		return err
	}
	progress, err := db.Progress(ctx)
	if err != nil {
		return err
	}
	text := "The index holds nothing so old.\n"
	if progress.Dropped != 0 {
		text = "Dropped the payments before " + progress.Dropped.Time().Format(time.RFC3339) + ". The index deletes their rows while it runs.\n"
	}
	_, err = io.WriteString(out, text)
	return err
}
