package check

import (
	"encoding/binary"
	"encoding/json"
	"os"
	"testing"

	"kestrel/audit/wire"
)

func init() {
	wire.Kinds[255] = wire.Kind{Name: "tipped", Legs: func(p wire.Purchase, details wire.Bytes) ([]wire.Leg, bool) {
		tip := binary.BigEndian.Uint64([]byte(details[20:]))
		return []wire.Leg{{From: p.Payer, To: p.Payee, Amount: p.Amount - tip}, {From: p.Payer, To: details[:20], Amount: tip}}, tip < p.Amount
	}}
}

// The vector is a payment of 100 that gives 10 to a second payee, of a kind that only tests know.
func TestTheLegsOfANewKindMoveTogetherOrNotAtAll(t *testing.T) {
	var vector struct {
		Chain   wire.Bytes `json:"chain_id"`
		Encoded wire.Bytes
		Receipt wire.Receipt
	}
	text, _ := os.ReadFile("../../internal/lab/kindtest/testdata/vector.json")
	if err := json.Unmarshal(text, &vector); err != nil {
		t.Fatal(err)
	}
	r := vector.Receipt
	if p := wire.Decode(vector.Encoded); p.Purchase != r.Purchase || p.IDOn(vector.Chain) != r.ID || !p.Authentic(vector.Chain) {
		t.Fatalf("read %+v", p)
	}
	for funds, want := range map[uint64]struct {
		outcome  string
		left     uint64
		accounts int
	}{101: {"paid", 1, 3}, 99: {"declined", 99, 1}} {
		m := model{
			balances: map[wire.Bytes][]balance{r.Payer: {{0, funds}}}, accounts: []wire.Bytes{r.Payer},
			settled: map[wire.Bytes]wire.Receipt{}, later: map[wire.Bytes]uint64{}, used: wire.Replay{}, decisions: []decision{{}},
		}
		got := m.execute(r, 2*r.Expiry-1)
		if got.Outcome != want.outcome || m.balanceAt(r.Payer, 0) != want.left || len(m.accounts) != want.accounts || len(m.balances) != want.accounts {
			t.Errorf("with %d it is %s, and leaves %v", funds, got.Outcome, m.balances)
		}
	}
}
