package anchor

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

// CheckApart fails if an anchor's folder shares a file system with the root or with any of the paths, since it would be in their images.
// A path that does not exist yet is judged by the folder in which it would be made.
func CheckApart(dir string, paths ...string) error {
	own, err := nearest(dir)
	if err != nil {
		return err
	}
	for _, path := range append(paths, string(filepath.Separator)) {
		if other, err := nearest(path); err == nil && sameFileSystem(own, other) {
			return fmt.Errorf("the anchor in %s would share a file system with %s, and go back in time with an image of that. Mount a volume of its own there: see docs/anchors.md", dir, path)
		}
	}
	return nil
}

func nearest(path string) (fs.FileInfo, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return nil, err
	}
	info, err := os.Stat(path)
	if errors.Is(err, fs.ErrNotExist) && filepath.Dir(path) != path {
		return nearest(filepath.Dir(path))
	}
	return info, err
}
