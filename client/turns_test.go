package client

import (
	"testing"
	"testing/synctest"
	"time"

	"kestrel/chain"
)

func TestAStuckCallDelaysOnlyItsAccountAndOnlyForATurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var queue turns
		began := time.Now()
		defer queue.take(t.Context(), chain.Address{1})()
		defer queue.take(t.Context(), chain.Address{2})()
		if took := time.Since(began); took != 0 {
			t.Errorf("another account waited for %v", took)
		}
		defer queue.take(t.Context(), chain.Address{1})()
		if took := time.Since(began); took != longestTurn {
			t.Errorf("the same account waited for %v", took)
		}
	})
}
