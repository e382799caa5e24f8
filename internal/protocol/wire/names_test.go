package wire

import (
	"slices"
	"testing"

	"kestrel/chain"
)

func TestNamesSurviveTheirEncodingAndAreShort(t *testing.T) {
	var refs []chain.Ref
	for i := range uint64(100) {
		refs = append(refs, chain.Ref{Lane: chain.Validator(i % 40), Mark: chain.Mark{Epoch: 60_000_000, Number: 500_000_000 + i/40}})
	}
	refs = append(refs, chain.Ref{Lane: 127, Mark: chain.Mark{Number: 1}}, chain.Ref{Lane: 3, Mark: chain.Mark{Epoch: 1<<64 - 1, Number: 1<<64 - 1}})
	data := AppendNames(nil, refs)
	d := chain.NewDecoder(data)
	if got := ReadNames(d); d.Finish() != nil || !slices.Equal(got, refs) || len(data) > 500 {
		t.Errorf("%d bytes give %v", len(data), got)
	}
}
