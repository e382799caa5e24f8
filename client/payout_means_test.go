package client

import (
	"errors"
	"slices"
	"testing"

	"kestrel/chain"
)

func TestAPayoutIsRefusedIfAFreezeOrItsRecordsWouldStopIt(t *testing.T) {
	const count, reserves = 236_100, 339
	rows, results := slices.Repeat([]PayoutRow{{Amount: 1}}, count), slices.Repeat([]RowResult{{State: RowUnpaid}}, count)
	enough := means{balance: count + 10*reserves, reserve: 10, key: chain.RootKey(chain.Address{1})}
	if err := enough.cover(rows, results); err != nil {
		t.Fatal(err)
	}
	for name, change := range map[string]func(*means){
		"one short":        func(m *means) { m.balance-- },
		"earlier records":  func(m *means) { m.standing.Stored = 2048 },
		"earlier reserves": func(m *means) { m.standing.Reserves = 1 },
		"a crowded ledger": func(m *means) { m.allRecords = 1 << 27 },
		"its own crowding": func(m *means) { m.allRecords = 1<<27 - 1<<20 },
		"a full ledger":    func(m *means) { m.allRecords, m.reserve = 1<<33-1<<20, 0 },
		"a budget":         func(m *means) { m.key.Budget = count },
		"frozen":           func(m *means) { m.standing.Flags = chain.FrozenPaying },
	} {
		m := enough
		change(&m)
		if err := m.cover(rows, results); !errors.Is(err, ErrPayoutFunds) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}
