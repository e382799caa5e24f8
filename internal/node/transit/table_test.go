package transit

import (
	"testing"

	"pgregory.net/rapid"

	"kestrel/chain"
)

func TestTheTableKeepsEverySendThatMayExecute(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var table sendTable
		var final chain.Slot
		model := map[uint64]openSends{}
		for range 300 {
			final += chain.Slot(rapid.IntRange(0, 1).Draw(t, "slots"))
			key := rapid.Uint64Range(0, 40).Draw(t, "key") * 0x9e3779b97f4a7c00
			model[key] = openSends{rapid.IntRange(0, 1).Draw(t, "unanswered"), rapid.SampledFrom([]chain.Slot{0, final + 1, final + 30}).Draw(t, "until")}
			table.tidy(final)
			table.set(key, model[key])
			held := 0
			for key, want := range model {
				got := table.get(key)
				if got != want && (want.mayExecuteAfter(final) || got != openSends{}) {
					t.Fatalf("at slot %d it has %v in place of %v", final, got, want)
				} else if got != (openSends{}) {
					held++
				}
			}
			if held != table.held {
				t.Fatalf("it counts %d of %d", table.held, held)
			}
		}
	})
}
