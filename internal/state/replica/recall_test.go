package replica

import (
	"runtime"
	"testing"

	"kestrel/chain"
)

func TestWorkOnAnOldPartialBlockHoldsUpNoOther(t *testing.T) {
	var r recall[int]
	old, recent, made := &chain.Header{Seq: 1, Hash: chain.Hash{1}}, &chain.Header{Seq: 1 + uint64(len(r.cells)), Hash: chain.Hash{2}}, 0
	work := func() (*int, error) { made++; return new(made), nil }
	var first *int
	_, _ = r.get(old, func() (*int, error) {
		first, _ = r.get(recent, work)
		return new(0), nil
	})
	if again, _ := r.get(recent, work); again != first || made != 1 {
		t.Errorf("the value was made %d times", made)
	}
	runtime.KeepAlive(first)
}
