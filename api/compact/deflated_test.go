package compact

import (
	"bytes"
	"compress/flate"
	"testing"
)

func deflated(response []byte) []byte {
	message := bytes.NewBuffer([]byte{Deflated})
	w, _ := flate.NewWriter(message, flate.BestSpeed)
	_, _ = w.Write(response)
	_ = w.Close()
	return message.Bytes()
}

func TestAResponseInflatesOnlyUpToItsLimit(t *testing.T) {
	largest := bytes.Repeat([]byte("x"), MostDeflated)
	if got, err := Inflate(deflated(largest)); err != nil || !bytes.Equal(got, largest) {
		t.Errorf("got %d bytes and %v", len(got), err)
	}
	if _, err := Inflate(deflated(append(largest, 'x'))); err == nil {
		t.Error("one byte more was taken")
	}
}

func FuzzInflate(f *testing.F) {
	f.Add(deflated([]byte(`{"id":1,"result":true}`)))
	f.Fuzz(func(t *testing.T, message []byte) {
		if !IsDeflated(message) {
			return
		}
		if response, _ := Inflate(message); len(response) > MostDeflated {
			t.Errorf("it gave %d bytes", len(response))
		}
	})
}
