package ledger

import (
	"maps"
	"testing"

	"pgregory.net/rapid"

	"kestrel/chain"
)

func TestBalancesAgreeWithAMapAsTheyGrow(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var table balances
		table.reset(rapid.IntRange(0, 8).Draw(t, "room"))
		want := map[account]funds{}
		for i, drawn := range rapid.SliceOf(rapid.Uint32Range(0, 100)).Draw(t, "accounts") {
			number := account(drawn)
			table.reserve(1)
			c := table.claim(&balanceCell{taken: true, number: number}, hashAccount(number))
			if c.funds() != want[number] {
				t.Fatalf("account %d has %+v", number, c)
			}
			want[number] = funds{chain.Amount(i), chain.Flags(i)}
			c.set(want[number])
		}
		got := map[account]funds{}
		for _, c := range table.cells {
			if c.taken {
				got[c.number] = c.funds()
			}
		}
		if !maps.Equal(got, want) || table.used != len(want) {
			t.Fatalf("got %v in %d cells, want %v", got, table.used, want)
		}
	})
}
