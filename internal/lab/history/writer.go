package history

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"sync"
	"sync/atomic"

	"kestrel/api"
	"kestrel/chain"
)

// A file is the magic line and then records: a kind, a four-byte length and
// that many bytes. The last, of kindEnd, holds the CRC-32C of the records before it.
const (
	magic      = "kestrel history 4\n"
	prefixSize = 1 + 4
	maxRecord  = 32 << 20
	bufferSize = 1 << 20
	// Records are written in the background each time that drainSize more bytes wait. Beyond mostWaiting, Write waits for that.
	drainSize, mostWaiting = 256 << 10, 256 << 20
)

// A Writer records a history. It is safe for concurrent use. Its first
// failure is kept for Close, so that a load generator checks only once.
//
// Write takes no lock and makes no system call, unless the disk is far behind. A load records each reply and event on
// the goroutine that reads its connection, so one that held a lock while it waited for a disk, or for a core, would stop them all.
type Writer struct {
	codecs sync.Pool
	// latest leads to all the records that wait, and size counts their bytes.
	latest atomic.Pointer[waiting]
	size   atomic.Int64

	mu  sync.Mutex
	out *bufio.Writer
	sum uint32
	err error
}

type waiting struct {
	encoded []byte
	err     error
	next    *waiting
}

// NewWriter starts a history with its Run.
func NewWriter(out io.Writer, run Run) *Writer {
	w := &Writer{out: bufio.NewWriterSize(out, bufferSize)}
	w.codecs.New = func() any { return new(codec) }
	_, w.err = w.out.WriteString(magic)
	w.Write(&run)
	return w
}

// Write appends a record, and keeps nothing that it points to.
func (w *Writer) Write(record Record) {
	c := w.codecs.Get().(*codec)
	defer w.codecs.Put(c)
	c.out, c.err = append(c.out[:0], byte(record.Kind()), 0, 0, 0, 0), nil
	c.code(record)
	binary.BigEndian.PutUint32(c.out[1:], uint32(len(c.out)-prefixSize))

	added := &waiting{slices.Clone(c.out), c.err, w.latest.Load()}
	for !w.latest.CompareAndSwap(added.next, added) {
		added.next = w.latest.Load()
	}
	switch size := w.size.Add(int64(len(c.out))); {
	case size > mostWaiting:
		w.drain()
	case size/drainSize != (size-int64(len(c.out)))/drainSize:
		go w.drain()
	}
}

// drain writes the records that wait.
func (w *Writer) drain() {
	w.mu.Lock()
	defer w.mu.Unlock()
	var first *waiting
	for r := w.latest.Swap(nil); r != nil; {
		r.next, first, r = first, r, r.next
	}
	size := 0
	for r := first; r != nil; r = r.next {
		if size += len(r.encoded); w.err == nil {
			w.err = r.err
		}
		if w.err == nil {
			w.sum = crc32.Update(w.sum, castagnoli, r.encoded)
			_, w.err = w.out.Write(r.encoded)
		}
	}
	w.size.Add(-int64(size))
}

// WriteOpening records the contents of the genesis's accounts file.
func (w *Writer) WriteOpening(file []byte) {
	for piece := range slices.Chunk(file, bufferSize) {
		w.Write(&Opening{Rows: piece})
	}
}

// WriteLater records the accounts that a devnet's treasury opened before the first block.
func (w *Writer) WriteLater(treasury chain.Address, balance chain.Amount, accounts []chain.Address) {
	for piece := range slices.Chunk(accounts, bufferSize/len(treasury)) {
		record := &Later{Treasury: treasury, Balance: balance}
		for i := range piece {
			record.Addresses = append(record.Addresses, piece[i][:]...)
		}
		w.Write(record)
	}
}

// WriteBlock records a final block that was fetched with its sub-blocks.
// Receipts may be left out, which halves the fetch: the checker derives them and
// compares their root. With them it can also name a payment that went wrong.
func (w *Writer) WriteBlock(block *api.Block) {
	for _, p := range block.Partials {
		record := &Partial{Header: p.Header, Certificate: p.Certificate, Marks: p.Marks, SubBlocks: p.SubBlocks}
		for i := range p.Receipts {
			record.AddReceipt(&p.Receipts[i])
		}
		if p.Header.Closes {
			record.Anchor = block.Anchor
		}
		w.Write(record)
	}
}

// Close marks the history as whole, and drops later records. It does not close the underlying writer.
func (w *Writer) Close() error {
	w.drain()
	w.mu.Lock()
	defer w.mu.Unlock()
	err := w.err
	if err == nil {
		_, err = w.out.Write(binary.BigEndian.AppendUint32([]byte{byte(kindEnd), 0, 0, 0, 4}, w.sum))
	}
	if err == nil {
		err = w.out.Flush()
	}
	w.err = io.ErrClosedPipe
	if err != nil {
		return fmt.Errorf("writing the history: %w", err)
	}
	return nil
}
