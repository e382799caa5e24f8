package history

import (
	"bytes"
	"errors"
	"io"
	"reflect"
	"strings"
	"sync"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
)

func samples() []Record {
	at := time.UnixMicro(1_800_000_000_000_001)
	exchange, utc := Exchange{"v3", true, 2, at, at.Add(time.Millisecond)}, Exchange{"r1", false, 0, at.UTC(), at.UTC()}
	position := chain.Position{Seq: 7, Block: 2, Part: 2, Hash: chain.Hash{9}}
	header := chain.Header{Seq: 7, Part: 2, Hash: chain.Hash{9}}
	certificate := &chain.Certificate{Ballot: chain.Ballot{Seq: 7}, Votes: []chain.Vote{{Voter: 1}}}
	receipt := api.Receipt{Receipt: chain.Receipt{ID: chain.ID{1}, Lane: 3, Outcome: chain.Paid}, Seq: 7, Index: 300}
	reply := NewReply(&api.Payment{
		ID: chain.ID{1}, State: api.StateFinal, Scope: api.ScopeSend, Receipt: &receipt, AsOf: api.AsOf{Position: position, Stale: true},
		Acceptance: &api.Acceptance{Lane: 3, Mark: chain.Mark{Epoch: 4, Number: 5}, LastSlot: 6},
	})
	return []Record{
		&Send{Exchange: exchange, ID: chain.ID{1}, Lane: 3, Nonce: 1 << 63, Reply: reply},
		&Send{Exchange: exchange, Error: api.Deny(chain.KeyUnknown), Grant: &chain.ID{2}},
		&Send{Exchange: exchange, Invalid: true, Error: api.Refusef(api.CodeOverloaded, "full").After(time.Second)},
		&Answer{Exchange: exchange, LastSlot: 6, Reply: reply},
		&Subscribed{Exchange: utc, Subscriber: 4, Params: api.SubscribeParams{Share: &api.Share{Index: 1, Of: 2}}},
		NewEvent(4, at, &api.Event{
			Type: api.EventRevoked, Position: position, Stale: true, Incomplete: true,
			Receipts: []api.Receipt{receipt}, Header: &header, Certificate: certificate,
		}),
		&Balance{Exchange: utc, Result: api.Balance{Balance: 5, Level: chain.Final}},
		&Tip{Exchange: utc, Result: api.Status{Final: position}},
		&Unsubscribed{Subscriber: 4, At: at.UTC()},
		&Proven{Exchange: utc, Result: api.Payment{ID: chain.ID{1}, State: api.StatePending}},
		&Absence{Exchange: utc, ID: chain.ID{1}, Result: api.Absence{Proof: chain.AbsenceProof{AbsencePath: chain.AbsencePath{Page: chain.Bytes{1}, Path: []chain.Hash{{1}}}, Anchor: chain.Anchor{Headers: []chain.Header{header}}}}},
		&Governance{Exchange: utc, Result: api.Governance{AsOf: api.AsOf{Position: position}}},
		&Evidence{Exchange: utc, Result: api.EvidenceList{Evidence: []api.Evidence{{Kind: "vote", First: chain.Bytes{1}, Second: chain.Bytes{2}}}}},
		&Fault{Do: "kill", Nodes: []string{"v1"}, From: at.UTC()},
		&Opening{Rows: chain.Bytes{1, 2}},
		&Later{Treasury: chain.Address{3}, Balance: 4, Addresses: chain.Bytes{5, 6}},
		&Partial{
			Header: header, Certificate: certificate, Marks: []chain.Mark{{Epoch: 1}}, SubBlocks: []chain.Bytes{{1}, {2}},
			Outcomes: []chain.Outcome{chain.Void}, Anchor: &chain.Anchor{Headers: []chain.Header{header}, Certificate: certificate},
		},
	}
}

func write(t testing.TB, fill func(*Writer)) []byte {
	var file bytes.Buffer
	w := NewWriter(&file, Run{Host: "test"})
	fill(w)
	if err := w.Close(); err != nil {
		t.Fatal(err)
	}
	return file.Bytes()
}

func writeSamples(w *Writer) {
	for _, record := range samples() {
		w.Write(record)
	}
}

func readAll(file []byte, kinds ...Kind) (records []Record, err error) {
	for record, err := range Read(bytes.NewReader(file), kinds...) {
		if err != nil {
			return records, err
		}
		records = append(records, record)
	}
	return records, nil
}

func TestEveryKindComesBack(t *testing.T) {
	got, err := readAll(write(t, writeSamples))
	want := append([]Record{&Run{Host: "test"}}, samples()...)
	if err != nil || len(got) != len(want) {
		t.Fatalf("got %d records and %v", len(got), err)
	}
	for i := range want {
		if !reflect.DeepEqual(got[i], want[i]) {
			t.Errorf("got  %+v\nwant %+v", got[i], want[i])
		}
	}
}

func TestWritersShareAHistory(t *testing.T) {
	file := write(t, func(w *Writer) {
		var group sync.WaitGroup
		for range 50 {
			group.Go(func() { writeSamples(w) })
		}
		group.Wait()
	})
	if sends, err := readAll(file, KindSend); err != nil || len(sends) != 150 {
		t.Fatalf("got %d sends and %v", len(sends), err)
	}
}

func TestAnyDamageIsNoticed(t *testing.T) {
	file := write(t, func(w *Writer) { w.Write(samples()[0]) })
	for i := range file {
		flipped := bytes.Clone(file)
		flipped[i] ^= 1
		for _, damaged := range [][]byte{file[:i], flipped, append(bytes.Clone(file), 0)} {
			if _, err := readAll(damaged); !errors.Is(err, ErrDamaged) {
				t.Fatalf("damage at byte %d gave %v", i, err)
			}
		}
	}
}

func TestCloseReportsAFailedWrite(t *testing.T) {
	in, out := io.Pipe()
	full := errors.New("the disk is full")
	in.CloseWithError(full)
	if err := NewWriter(out, Run{}).Close(); !errors.Is(err, full) {
		t.Fatalf("got %v", err)
	}
}

func TestDumpGivesALineToEachRecord(t *testing.T) {
	var text strings.Builder
	if err := Dump(&text, bytes.NewReader(write(t, writeSamples))); err != nil {
		t.Fatal(err)
	}
	if lines := strings.Split(text.String(), "\n"); len(lines) != len(samples())+2 || !strings.HasPrefix(lines[1], `{"send":{"node":"v3"`) {
		t.Fatal(text.String())
	}
}

func FuzzRead(f *testing.F) {
	f.Add(write(f, writeSamples))
	f.Fuzz(func(t *testing.T, file []byte) {
		if _, err := readAll(file); err != nil && !errors.Is(err, ErrDamaged) {
			t.Fatal(err)
		}
	})
}

// A stuck is a disk that takes nothing until it is told to.
type stuck struct {
	free chan struct{}
	bytes.Buffer
}

func (s *stuck) Write(p []byte) (int, error) {
	<-s.free
	return s.Buffer.Write(p)
}

func TestNobodyWaitsForTheDiskAndTheOrderHolds(t *testing.T) {
	const writers, each = 4, 20_000
	disk := &stuck{free: make(chan struct{})}
	w := NewWriter(disk, Run{})
	var group sync.WaitGroup
	for writer := range writers {
		group.Go(func() {
			for nonce := range uint64(each) {
				w.Write(&Send{Lane: chain.Validator(writer), Nonce: nonce})
			}
		})
	}
	group.Wait()
	close(disk.free)
	if err := w.Close(); err != nil || disk.Len() < 2*bufferSize {
		t.Fatalf("it wrote %d bytes: %v", disk.Len(), err)
	}
	sends, err := readAll(disk.Bytes(), KindSend)
	if err != nil || len(sends) != writers*each {
		t.Fatalf("got %d sends and %v", len(sends), err)
	}
	var next [writers]uint64
	for _, record := range sends {
		send := record.(*Send)
		if next[send.Lane]++; send.Nonce != next[send.Lane]-1 {
			t.Fatalf("send %d of writer %d is out of order", send.Nonce, send.Lane)
		}
	}
}
