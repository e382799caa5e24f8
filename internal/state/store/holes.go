package store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"syscall"
)

// sectorSize is the least that the kernel reads from a disk.
const sectorSize = 4 << 10

// A holedVolume reads zeros in place of bad sectors, and of a lost end. A volume keeps the bytes of rows that have been written again
// elsewhere, and those must not stop it from being copied. Whoever has copied it must look at the rows that lie in its holes.
type holedVolume struct {
	*volume
	file io.ReaderAt

	mu    sync.Mutex
	holes []hole
}

type hole struct {
	from, to int64
	cause    error
}

func (h *holedVolume) ReadAt(p []byte, offset int64) (int, error) {
	done, err := h.file.ReadAt(p, offset)
	for done < len(p) {
		at, end := offset+int64(done), len(p)
		if errors.Is(err, syscall.EIO) {
			end = min(end, done+int(sectorSize-at%sectorSize))
		} else if !errors.Is(err, io.EOF) {
			return done, err
		}
		clear(p[done:end])
		h.note(hole{at, offset + int64(end), err})
		done, err = h.file.ReadAt(p[end:], offset+int64(end))
		done += end
	}
	return done, nil
}

func (h *holedVolume) note(found hole) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if last := len(h.holes) - 1; last >= 0 && h.holes[last].to == found.from {
		h.holes[last].to = found.to
	} else {
		h.holes = append(h.holes, found)
	}
}

// checkHoles follows the reading. It fails if a row lies in a hole, and is not known to be lost.
func (h *holedVolume) checkHoles(ctx context.Context, rows *mover, isLost func(Key) bool) error {
	if len(h.holes) == 0 {
		return nil
	}
	var failure error
	err := rows.eachIn(ctx, h.volume, func(key Key, p *pointer) error {
		i := slices.IndexFunc(h.holes, func(at hole) bool { return at.from < p.offset+int64(p.size) && p.offset < at.to })
		if i >= 0 && !isLost(key) {
			failure = fmt.Errorf("the local disk has lost byte %d of %s, which has yet to be fetched again: %w", h.holes[i].from, h.name(), h.holes[i].cause)
		}
		return nil
	})
	return errors.Join(err, failure)
}
