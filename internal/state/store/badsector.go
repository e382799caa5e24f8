package store

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"kestrel/internal/state/fsync"
)

// One I/O error may pass, so a node only exits. These notes let a later start tell a bad sector from that, and tell whether the
// folder may be given up. They are plain files, since they are needed when the database cannot be read.
const (
	// failedReadsFile has a line for each of the latest times that a file could not be read and the node stopped.
	failedReadsFile = "failed-reads"
	// copiedFile is there while other nodes are known to hold all of the folder's history.
	copiedFile = "copied"

	// A file that has stopped the node badSectorStops times, among the latest notedStops, has a bad sector.
	badSectorStops, notedStops = 3, 16
)

// NoteFailedRead notes the error that has stopped a node, if it is an I/O error in reading a file.
func NoteFailedRead(dir string, cause error) {
	if failure, ok := errors.AsType[*fs.PathError](cause); ok && failure.Op == "read" && errors.Is(failure, syscall.EIO) {
		saveFailedReads(dir, append(failedReads(dir), filepath.Base(failure.Path)))
	}
}

// TakeBadSector returns the name of the file that keeps stopping the node, or "". It then takes one more stop to return it again.
func TakeBadSector(dir string) string {
	names := failedReads(dir)
	if len(names) == 0 {
		return ""
	}
	latest := names[len(names)-1]
	if len(slices.DeleteFunc(slices.Clone(names), func(name string) bool { return name != latest })) < badSectorStops {
		return ""
	}
	saveFailedReads(dir, slices.Repeat([]string{latest}, badSectorStops-1))
	return latest
}

func failedReads(dir string) []string {
	text, _ := os.ReadFile(filepath.Join(dir, failedReadsFile)) // Most folders have none.
	return strings.Fields(string(text))
}

// saveFailedReads ignores its errors: a disk that takes no writes has more wrong with it than new data would cure.
func saveFailedReads(dir string, names []string) {
	_ = os.WriteFile(filepath.Join(dir, failedReadsFile), []byte(strings.Join(names[max(len(names)-notedStops, 0):], "\n")+"\n"), 0o644)
}

// NoteCopied notes whether other nodes hold all of a folder's history.
func NoteCopied(dir string, copied bool) error {
	switch path := filepath.Join(dir, copiedFile); {
	case copied == IsCopied(dir):
		return nil
	case copied:
		return os.WriteFile(path, []byte("Other validators have said that they hold all of this folder's history.\n"), 0o644)
	default:
		return errors.Join(os.Remove(path), fsync.Folder(dir))
	}
}

// IsCopied returns what NoteCopied last noted.
func IsCopied(dir string) bool {
	_, err := os.Stat(filepath.Join(dir, copiedFile))
	return err == nil
}
