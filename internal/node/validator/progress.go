package validator

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"time"

	"kestrel/chain"
	"kestrel/internal/state/fsync"
	"kestrel/internal/wait"
)

// progressInterval is how often the progress is saved. A snapshot from within the last one may pass for the disk itself.
const progressInterval = time.Second

// A progressFile notes a seq that the validator has locked. It lies apart from the data folder, so it outlives a lost disk,
// and no backup of that brings an older one back. The chain is never resumed from less.
//
// It vouches for nothing, so it may be missing, damaged or out of date, and nothing waits for a write of it.
type progressFile struct {
	// path is empty if the validator keeps none.
	path string
	log  *slog.Logger
}

// openProgress returns the same file for all of a validator's keys, as long as they share a prefix.
func openProgress(prefix string, chainID chain.Hash, log *slog.Logger) progressFile {
	if prefix == "" {
		return progressFile{}
	}
	return progressFile{fmt.Sprintf("%s.%x.last", prefix, chainID[:8]), log}
}

// progressRecord is the file's contents, before their checksum.
type progressRecord struct {
	_      uint64
	Locked uint64
	_      [3]uint64
}

func withChecksum(data []byte) []byte {
	return binary.BigEndian.AppendUint32(slices.Clip(data), crc32.ChecksumIEEE(data))
}

// read returns the seq, or 0 if there is none.
func (p progressFile) read() uint64 {
	var saved progressRecord
	data, _ := os.ReadFile(p.path)
	if size, err := binary.Decode(data, binary.BigEndian, &saved); err != nil || !bytes.Equal(data, withChecksum(data[:size])) {
		return 0
	}
	return saved.Locked
}

// keep saves the seq whenever it has changed and is not 0, until the context ends.
func (p progressFile) keep(ctx context.Context, locked func() uint64) {
	var saved uint64
	for warning, began := (reminder{}), time.Now(); p.path != "" && wait.For(ctx, progressInterval); {
		next, first := locked(), saved == 0
		if next == 0 || next == saved {
			continue
		}
		err := unlessHung(ctx, func() error { return p.write(next, first) })
		if warning.due(time.Since(began), err != nil) {
			p.log.Warn("cannot note how far this validator has locked, so a cold start might not notice a loss; make record-dir writable", "error", err)
		} else if err == nil {
			saved = next
		}
	}
}

// write overwrites the file, which needs no room. The checksum shows if that is torn.
func (p progressFile) write(locked uint64, first bool) error {
	file, err := os.OpenFile(p.path, os.O_WRONLY|os.O_CREATE, 0o644)
	if err != nil {
		return err
	}
	data, _ := binary.Append(nil, binary.BigEndian, progressRecord{Locked: locked}) // It fails only for types without a fixed size.
	_, err = file.Write(withChecksum(data))
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil || !first {
		return err
	}
	return fsync.Folder(filepath.Dir(p.path))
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
