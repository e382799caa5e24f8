package ledger

import (
	"maps"
	"testing"

	"pgregory.net/rapid"

	"kestrel/chain"
)

func TestBalancesAgreeWithAMapAsTheyGrow(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		table, want := newBalances(rapid.IntRange(0, 8).Draw(t, "room")), map[account]funds{}
		for i, number := range rapid.SliceOf(rapid.Uint32Range(0, 100)).Draw(t, "accounts") {
			if c := table.cell(account(number)); c.balance != want[account(number)].balance {
				t.Fatalf("account %d has %+v", number, c)
			}
			want[account(number)] = funds{chain.Amount(i), chain.Flags(i)}
			table.set(account(number), want[account(number)])
		}
		if got := maps.Collect(table.all); !maps.Equal(got, want) {
			t.Fatalf("got %v, want %v", got, want)
		}
	})
}
