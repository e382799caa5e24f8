package genesis

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"kestrel/internal/textfile"
)

// beginFile stands for [chain.Genesis.BeginBy] in the folder of a successor, or of a chain that begins in an earlier version.
const beginFile = "begin-by"

// BeginWithin is how long a folder may usually wait for its first start.
const BeginWithin = 7 * 24 * time.Hour

// AllowBeginning lets the chain be begun from a folder, or from a later copy of it, for so long.
func AllowBeginning(dir string, within time.Duration) error {
	return replaceFile(filepath.Join(dir, beginFile), []byte(time.Now().Add(within).UTC().Format(time.RFC3339)+"\n"))
}

// AllowBeginningOnce is like AllowBeginning for the usual time, but renews nothing, since the chain may have run meanwhile.
func AllowBeginningOnce(dir string) error {
	if _, err := os.Stat(filepath.Join(dir, beginFile)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return AllowBeginning(dir, BeginWithin)
}

// CheckBeginning fails unless the chain may now be begun from its folder.
func (g *Genesis) CheckBeginning(dir string) error {
	deadline, err := g.deadline(dir)
	if err == nil && !time.Now().Before(deadline) {
		err = fmt.Errorf("it had to be begun by %s", deadline.UTC().Format(time.RFC3339))
	}
	if err == nil {
		return nil
	}
	advice := "make a genesis with a new name"
	if g.Network.Parent != nil {
		advice = "delete any " + beginFile + " file, submit its " + ActFile + " to the nodes of the ended chain, and copy the file that this writes"
	}
	return fmt.Errorf("this genesis may not be begun now: %w. If the chain has ever run, see 'Most disks are lost' in docs/recovery.md. Otherwise %s", err, advice)
}

func (g *Genesis) deadline(dir string) (time.Time, error) {
	if g.Network.BeginBy != 0 {
		return time.Unix(int64(g.Network.BeginBy), 0), nil
	}
	text, err := textfile.Read(filepath.Join(dir, beginFile))
	if err != nil {
		return time.Time{}, err
	}
	return time.Parse(time.RFC3339, strings.TrimSpace(string(text)))
}
