package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// dataFolders are the parts of a data folder that a copy needs. Rows come first, since all that they refer to is written before them.
var dataFolders = []string{rowsName, volumesName, checkpointsName, path.Join(checkpointsName, segmentsName)}

const (
	// capturePatience bounds the tries to find a moment in which no file of a folder comes or goes.
	capturePatience = 2 * time.Minute
	capturePause    = 5 * time.Millisecond
)

var errChanged = errors.New("its files keep changing")

// A capture is a data folder as a kill at one moment would have left it. It needs no help from the node, which runs on.
//
// Nearly all files only grow, so it holds them open and notes their sizes. Pebble writes over its old logs, so those are read at once.
type capture []capturedFile

type capturedFile struct {
	fileVersion
	content io.ReaderAt
}

// A fileVersion stands for a file's content, unless it has no time.
type fileVersion struct {
	path     string
	size     int64
	modified time.Time
}

func (f *capturedFile) reader() *io.SectionReader { return io.NewSectionReader(f.content, 0, f.size) }

// captureFolder holds the segments open too, unless the node itself can pin them.
func captureFolder(ctx context.Context, dir string, pins *pinnedSegments) (capture, error) {
	for began := time.Now(); ctx.Err() == nil; time.Sleep(capturePause) {
		c, err := tryCapture(dir, pins)
		if err == nil {
			return c, nil
		}
		c.close()
		if passing := errors.Is(err, errChanged) || errors.Is(err, fs.ErrNotExist); !passing || time.Since(began) > capturePatience {
			return nil, fmt.Errorf("read %s: %w", dir, err)
		}
	}
	return nil, ctx.Err()
}

func tryCapture(dir string, pins *pinnedSegments) (capture, error) {
	before, err := outlineOf(dir)
	if err != nil {
		return nil, err
	}
	return captureSince(dir, before, pins)
}

func captureSince(dir string, before outline, pins *pinnedSegments) (c capture, _ error) {
	for _, name := range before.paths {
		take := captureFile
		if pins != nil && isSegment(name) {
			take = pins.capture
		}
		if file, err := take(dir, name); err == nil {
			c = append(c, file)
		} else if !isSegment(name) || !errors.Is(err, fs.ErrNotExist) {
			return c, err
		}
	}
	after, err := outlineOf(dir)
	if err == nil && (after.manifestSize != before.manifestSize || !slices.Equal(slices.DeleteFunc(after.paths, isSegment), slices.DeleteFunc(before.paths, isSegment))) {
		err = errChanged
	}
	return c, err
}

// isSegment is true of the files that may come and go during a capture. Those of a checkpoint come before it, and go after it.
func isSegment(name string) bool { return path.Base(path.Dir(name)) == segmentsName }

// An outline changes with everything that happens to a folder, but for appending to a log or a volume.
type outline struct {
	paths        []string
	manifestSize int64
}

func outlineOf(dir string) (o outline, _ error) {
	for _, folder := range dataFolders {
		entries, err := os.ReadDir(filepath.Join(dir, folder))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return o, err
		}
		for _, entry := range entries {
			// To close Pebble's lock file would release this process's lock on it.
			if entry.IsDir() || entry.Name() == draftName || entry.Name() == "LOCK" {
				continue
			}
			o.paths = append(o.paths, path.Join(folder, entry.Name()))
			if strings.HasPrefix(entry.Name(), "MANIFEST") {
				info, err := entry.Info()
				if err != nil {
					return o, err
				}
				o.manifestSize += info.Size()
			}
		}
	}
	return o, nil
}

func captureFile(dir, name string) (capturedFile, error) {
	if path.Ext(name) == ".log" {
		data, err := readLog(filepath.Join(dir, name))
		return capturedFile{fileVersion{path: name, size: int64(len(data))}, bytes.NewReader(data)}, err
	}
	file, err := os.Open(filepath.Join(dir, name))
	if err != nil {
		return capturedFile{}, err
	}
	info, err := file.Stat()
	if err != nil {
		return capturedFile{}, errors.Join(err, file.Close())
	}
	return capturedFile{fileVersion{name, info.Size(), info.ModTime()}, file}, nil
}

// readLog reads until two readings agree. One that the writer has overtaken has old bytes amid the new, which is damage.
func readLog(path string) ([]byte, error) {
	const tries = 8
	earlier, err := os.ReadFile(path)
	for i := 0; i < tries && err == nil; i++ {
		var later []byte
		if later, err = os.ReadFile(path); err == nil && bytes.HasPrefix(later, earlier) {
			return earlier, nil
		}
		earlier = later
	}
	if err != nil {
		return nil, err
	}
	return nil, errChanged
}

func (c capture) close() {
	for _, file := range c {
		if open, ok := file.content.(io.Closer); ok {
			_ = open.Close() // It was only read.
		}
	}
}
