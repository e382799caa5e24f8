package validator

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"kestrel/chain"
	"kestrel/internal/state/fsync"
)

// A recordFile holds one value of fixed size, and a checksum. It lies apart from the data folder, so it outlives
// a lost disk, and no backup of that brings an older one back. One goroutine at a time writes it.
type recordFile[T any] struct {
	// path is empty if the validator keeps none.
	path string
	// listed says that the folder has been synced since the file was made.
	listed bool
}

// recordPath is the same for all of a validator's keys, as long as they share a prefix.
func recordPath(prefix string, chainID chain.Hash, extension string) string {
	if prefix == "" {
		return ""
	}
	return fmt.Sprintf("%s.%x.%s", prefix, chainID[:8], extension)
}

// hasRecords reports whether a validator has kept records under a prefix, on any chain.
func hasRecords(prefix string) bool {
	files, _ := os.ReadDir(filepath.Dir(prefix))
	return slices.ContainsFunc(files, func(f os.DirEntry) bool {
		return strings.HasPrefix(f.Name(), filepath.Base(prefix)+".") && slices.Contains([]string{".last", ".pledged"}, filepath.Ext(f.Name()))
	})
}

func withChecksum(data []byte) []byte {
	return binary.BigEndian.AppendUint32(slices.Clip(data), crc32.ChecksumIEEE(data))
}

// read returns the zero value if the file is missing or damaged. Fields that were appended to T since it was written are zero.
func (f *recordFile[T]) read() T {
	var saved T
	data, _ := os.ReadFile(f.path)
	padded, value := make([]byte, binary.Size(saved)), data[:max(len(data)-crc32.Size, 0)]
	if copy(padded, value) == len(value) && bytes.Equal(data, withChecksum(value)) {
		_, _ = binary.Decode(padded, binary.BigEndian, &saved) // It has the right size.
	}
	return saved
}

// write overwrites the file, which needs no room. The checksum shows if that is torn.
func (f *recordFile[T]) write(value T, durably bool) error {
	if f.path == "" {
		return nil
	}
	file, err := os.OpenFile(f.path, os.O_WRONLY|os.O_CREATE, 0o644)
	if err != nil {
		return err
	}
	data, _ := binary.Append(nil, binary.BigEndian, value) // It fails only for types without a fixed size.
	size, err := file.Write(withChecksum(data))
	if err == nil && !f.listed {
		err = errors.Join(file.Truncate(int64(size)), fsync.Folder(filepath.Dir(f.path)))
		f.listed = err == nil
	}
	if err == nil && durably {
		err = file.Sync()
	}
	return errors.Join(err, file.Close())
}

// unlessHung runs a write, and gives up on it a second after the context has ended. A volume that hangs must not keep the validator from stopping.
func unlessHung(ctx context.Context, write func() error) error {
	done := make(chan error, 1)
	go func() { done <- write() }()
	select {
	case err := <-done:
		return err
	case <-ctx.Done():
	}
	select {
	case err := <-done:
		return err
	case <-time.After(time.Second):
		return ctx.Err()
	}
}
