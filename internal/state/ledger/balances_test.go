package ledger

import (
	"maps"
	"testing"

	"pgregory.net/rapid"

	"kestrel/chain"
)

func TestBalancesAgreeWithAMapAsTheyGrow(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		table, want := newBalances(rapid.IntRange(0, 8).Draw(t, "room")), map[account]chain.Amount{}
		for i, number := range rapid.SliceOf(rapid.Uint32Range(0, 100)).Draw(t, "accounts") {
			if c := table.cell(account(number)); c.balance != want[account(number)] {
				t.Fatalf("account %d has %+v", number, c)
			}
			table.set(account(number), chain.Amount(i))
			want[account(number)] = chain.Amount(i)
		}
		if got := maps.Collect(table.all); !maps.Equal(got, want) {
			t.Fatalf("got %v, want %v", got, want)
		}
	})
}
