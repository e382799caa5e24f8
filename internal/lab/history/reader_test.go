package history

import (
	"bytes"
	"testing"
)

func TestARecordOutlastsTheReadingOfTheNext(t *testing.T) {
	var file bytes.Buffer
	w := NewWriter(&file, Run{})
	w.Write(&Epochs{Proofs: []byte("first")})
	w.Write(&Epochs{Proofs: []byte("later")})
	if err := w.Close(); err != nil {
		t.Fatal(err)
	}
	var kept []*Epochs
	for record, err := range Read(&file, KindEpochs) {
		if err != nil {
			t.Fatal(err)
		}
		kept = append(kept, record.(*Epochs))
	}
	if string(kept[0].Proofs) != "first" {
		t.Errorf("the first record now holds %q", kept[0].Proofs)
	}
}
