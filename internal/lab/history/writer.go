package history

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"sync"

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
)

// A Writer records a history. It is safe for concurrent use. Its first
// failure is kept for Close, so that a load generator checks only once.
type Writer struct {
	codecs sync.Pool

	mu  sync.Mutex
	out *bufio.Writer
	sum uint32
	err error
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

	w.mu.Lock()
	defer w.mu.Unlock()
	if w.err == nil {
		w.err = c.err
	}
	if w.err == nil {
		w.sum = crc32.Update(w.sum, castagnoli, c.out)
		_, w.err = w.out.Write(c.out)
	}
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
