// Package fsync makes changes to a folder's entries survive a power loss.
package fsync

import (
	"errors"
	"os"
)

// Folder saves which files a folder has. Syncing a new or renamed file saves only its contents.
func Folder(dir string) error {
	folder, err := os.Open(dir)
	if err != nil {
		return err
	}
	return errors.Join(folder.Sync(), folder.Close())
}
