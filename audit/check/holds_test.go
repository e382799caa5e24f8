package check

import (
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"testing"

	"kestrel/audit/wire"
)

// The vectors are a split of 100, a hold of 100 with a fee of 1, a capture of 62.10 that keeps it open, and a release.
func saleVectors(t *testing.T) (receipts []wire.Receipt) {
	var vectors struct {
		Genesis struct {
			Chain wire.Bytes `json:"chain_id"`
		}
		Sales struct {
			Payments []struct {
				Encoded wire.Bytes
				Receipt wire.Receipt
			}
		}
	}
	text, _ := os.ReadFile("../../docs/vectors.json")
	if err := json.Unmarshal(text, &vectors); err != nil {
		t.Fatal(err)
	}
	for _, v := range vectors.Sales.Payments {
		if p, chain := wire.Decode(v.Encoded), vectors.Genesis.Chain; p.Purchase != v.Receipt.Purchase || p.IDOn(chain) != v.Receipt.ID || !p.Authentic(chain) {
			t.Fatalf("read %+v", p)
		}
		receipts = append(receipts, v.Receipt)
	}
	return receipts
}

func TestTheModelExecutesSplitsAndHolds(t *testing.T) {
	v := saleVectors(t)
	split, hold, capture, release, afresh := v[0], v[1], v[2], v[3], v[2]
	afresh.ID = capture.ID[:4] + hold.ID[5:] + "y"
	for _, c := range []struct {
		funds uint64
		steps []wire.Receipt
		// want is the outcomes, the number of accounts, and the payer's cents before and after the hold's deadline.
		want string
	}{
		{101, []wire.Receipt{split}, "paid 4 100 100"},
		{99, []wire.Receipt{split}, "declined:insufficient_funds 1 9900 9900"},
		{101, []wire.Receipt{capture, hold, capture, capture, afresh}, "void paid paid duplicate declined:capture_mismatch 3 100 3890"},
		{101, []wire.Receipt{hold, release, capture}, "paid paid declined:hold_closed 1 10100 10100"},
	} {
		m := modelWith(hold.Payer, c.funds*1e6)
		var got strings.Builder
		for _, step := range c.steps {
			r := m.execute(step, 2*step.Expiry-1)
			got.WriteString(strings.TrimSuffix(r.Outcome+":"+r.Reason, ":") + " ")
		}
		m.sweep(0, 2*hold.Sale().Deadline-1, 0)
		before := m.balanceAt(hold.Payer, 0)
		m.sweep(0, 2*hold.Sale().Deadline, 0)
		if fmt.Fprint(&got, len(m.accounts), before/1e4, m.balanceAt(hold.Payer, 0)/1e4); got.String() != c.want {
			t.Errorf("got %s, want %s", &got, c.want)
		}
	}
}

func modelWith(account wire.Bytes, funds uint64) model {
	return model{
		balances: map[wire.Bytes][]balance{account: {{0, funds}}}, accounts: []wire.Bytes{account}, receipts: [][]wire.Receipt{nil}, standings: map[wire.Bytes]standing{},
		settled: map[wire.Bytes]wire.Receipt{}, later: map[wire.Bytes]uint64{}, used: wire.Replay{}, decisions: []decision{{}}, held: map[wire.Bytes][]balance{}, holds: map[wire.Bytes]*openHold{},
	}
}

func TestTheModelPaysAFeeByTheTotalCaptured(t *testing.T) {
	v := saleVectors(t)
	hold, step := v[1], v[2]
	m, processor := modelWith(hold.Payer, 101e6), hold.Sale().Parts[0].Payee
	m.execute(hold, 2*hold.Expiry-1)
	for i, c := range []struct {
		own, fee uint64
		flags    byte
		want     string
	}{
		{1_980_000, 10_000, 1, "paid"},
		{1_000_000, 10_000, 1, "declined"},
		{980_000, 30_000, 1, "declined"},
		{990_000, 20_000, 1, "paid"},
		{94_990_000, 2_000_000, 3, "paid"},
		{0, 4000, 1, "paid"},
		{0, 6000, 0, "paid"},
	} {
		step.Amount, step.Reference = c.own, fmt.Sprint("step ", i)
		step.Details.Raw = wire.Join(byte(3), hold.ID, hold.Payer, c.flags, byte(1), processor, c.fee)
		step.ID = step.IDOn(hold.ID)
		if r := m.execute(step, 2*step.Expiry-1); r.Outcome != c.want {
			t.Fatalf("step %d is %s %s", i, r.Outcome, r.Reason)
		}
	}
}
