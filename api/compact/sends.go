// Package compact encodes sends, the questions that follow them, their answers and events' receipts in binary, for a WebSocket that carries many payments.
// A send costs less than the payment's own size, and the usual answer two bytes. README.md gives the format.
//
// Each direction of a connection is one sequence of records, and a binary message holds any number of whole records.
// A record may leave out what an earlier one said, so each end keeps one writer and one reader for the life of
// the connection. Sends are numbered from 0 in the order in which they are written.
package compact

import (
	"bytes"
	"encoding/binary"
	"slices"

	"kestrel/chain"
)

// Subprotocol is the WebSocket subprotocol by which a client and a node agree to use this encoding beside JSON.
const Subprotocol = "kestrel.compact.1"

// chainSize is that of the chain's id, with which every payment begins.
const chainSize = len(chain.Hash{})

// usualPayment bounds the room that a connection keeps for its next send.
const usualPayment = 1 << 10

// A SendWriter writes one connection's sends.
type SendWriter struct{ chain chain.Hash }

// Append appends a send of an encoded payment, which need not be valid.
func (w *SendWriter) Append(b, payment []byte) []byte {
	if rest, same := bytes.CutPrefix(payment, w.chain[:]); same && len(rest) > 0 {
		return append(binary.AppendUvarint(b, 2*uint64(len(rest))+1), rest...)
	}
	if len(payment) >= chainSize {
		w.chain = chain.Hash(payment)
	}
	return append(binary.AppendUvarint(b, 2*uint64(len(payment))), payment...)
}

// A SendReader reads what a SendWriter wrote.
type SendReader struct {
	// Asked is set under [QuestionsSubprotocol]. It handles each question as the others do a send, and does not keep it.
	Asked func(*Question) bool

	question Question
	chain    chain.Hash
	next     uint64
	// whole holds a payment whose chain was left out.
	whole []byte
}

// Read passes each of a message's sends to handle, which may keep the payment. It stops early if handle returns false.
// After an error or an early stop, the connection's later messages cannot be read.
func (r *SendReader) Read(message []byte, handle func(number uint64, payment []byte) bool) error {
	return r.Scan(message, func(number uint64, payment []byte) bool { return handle(number, slices.Clone(payment)) })
}

// Scan is Read for a handle that does not keep the payment.
func (r *SendReader) Scan(message []byte, handle func(number uint64, payment []byte) bool) error {
	d := chain.NewDecoder(message)
	for d.More() {
		head := d.Uvarint()
		if head == questionHead && r.Asked != nil {
			if r.question.read(d); !d.Failed() && !r.Asked(&r.question) {
				return nil
			}
			continue
		}
		sent := take(d, head/2)
		if d.Failed() {
			break
		}
		if head%2 == 1 {
			if sent = append(append(r.whole[:0], r.chain[:]...), sent...); len(sent) <= usualPayment {
				r.whole = sent
			}
		} else if len(sent) >= chainSize {
			r.chain = chain.Hash(sent)
		}
		r.next++
		if !handle(r.next-1, sent) {
			return nil
		}
	}
	return d.Finish()
}

// take is Decoder.Take for a size that may not fit an int.
func take(d *chain.Decoder, size uint64) []byte { return d.Take(int(min(size, 1<<31-1))) }
