package load

import (
	"math"
	"slices"
	"testing"
	"time"

	"kestrel/chain"
)

func TestTheRetailMixHasItsSharesAndEachSequelNamesItsOrigin(t *testing.T) {
	const rate, steady = 500, 5 * time.Second
	shape := Shape{Validators: 4, Accounts: 2000, Balance: 1000 * chain.Unit}
	l := &Load{config: Config{Balance: shape.Balance}, network: new(chain.Network), keys: make(keyring, 2*shape.Accounts)}
	l.makeSigners(2 * shape.Accounts)
	l.start.Store(new(time.Now()))
	l.desks.capped.Store(true)
	counts, sent := map[string]float64{}, map[chain.ID]chain.Receipt{}
	for row := range Mix(1, rate, 25*time.Second, shape).WithRetail(1, shape).Rows {
		if row.Kind == RefundOrder {
			l.beginRefund(&row.Order)
		}
		payment := l.sign(&row.Order, row.Validator)
		if l.desks.end(&row.Order, endedPaid); payment.CheckEvidence() != nil {
			t.Fatalf("%+v: %v", row, payment.CheckEvidence())
		}
		if _, seen := sent[payment.ID]; seen != row.Again {
			t.Fatalf("a repeat must have its first row's id, and only a repeat: %+v", row)
		}
		sent[payment.ID] = payment.Unexecuted()
		hold, original := sent[payment.Capture().Hold], sent[payment.Refunds]
		if row.mayOvertake() && (!hold.IsHold() || hold.Payee != payment.Payer) || payment.IsRefund() && !payment.Reverses(&original) {
			t.Fatalf("%+v follows nothing", row)
		}
		if row.ByAddedKey {
			if grant := sent[l.grantOf(&row.Order)]; grant.Payer != payment.Payer || grant.KeyChange().Key != payment.Signer {
				t.Fatalf("%+v names no grant of its key", row)
			}
		}
		for what, is := range map[string]bool{
			"all": true, "fee": row.Fee, "hold": payment.IsHold(), "capture": payment.IsCapture(), "refund": payment.IsRefund(), "added key": payment.Signer != chain.Address{},
		} {
			if is && !row.Again && row.At > steady {
				counts[what]++
			}
		}
	}
	for what, want := range map[string]float64{"fee": 0.79, "hold": 0.08, "capture": 0.068, "refund": 0.03, "added key": 0.2} {
		if got := counts[what] / counts["all"]; math.Abs(got/want-1) > 0.1 {
			t.Errorf("the share of %q is %.3f", what, got)
		}
	}
}

func TestNoTwoHostsRefundInOneTree(t *testing.T) {
	const hosts = 3
	shape := Shape{Validators: 4, Accounts: 2000, Balance: 1000 * chain.Unit}
	schedule, start := Mix(1, 2000, 10*time.Second, shape).WithBusyShop(0.3).WithRetail(1, shape), time.Now()
	sales, owners := map[chain.ID]bool{}, map[chain.RecordKey]int{}
	var refunded []chain.ID
	for part := range hosts {
		l := &Load{
			config: Config{Balance: shape.Balance, Schedule: schedule, Part: part, Parts: hosts}, network: new(chain.Network), keys: make(keyring, 2*shape.Accounts),
			survey: schedule.survey(shape), markets: []market{{homes: 2}}, validators: []*node{{}, {}, {}, {}},
		}
		l.start.Store(&start)
		l.desks.capped.Store(true)
		for row := range schedule.Rows {
			if _, ours := l.shopOf(&row.Order); ours && row.Refunded {
				sales[l.sign(&row.Order, 0).ID] = true
			} else if ours && row.Kind == RefundOrder {
				l.beginRefund(&row.Order)
				refund := l.sign(&row.Order, 0)
				l.desks.end(&row.Order, endedPaid)
				swap, _ := refund.RefundSwap()
				tree := swap.Book.RootKey(refund.Payer, refund.Refunds)
				if owner, used := owners[tree]; used && owner != part {
					t.Fatalf("hosts %d and %d share a tree", owner, part)
				}
				owners[tree], refunded = part, append(refunded, refund.Refunds)
			}
		}
	}
	if len(refunded) < 300 || slices.ContainsFunc(refunded, func(id chain.ID) bool { return !sales[id] }) {
		t.Errorf("of %d refunds, not each names a sale that some host has sent", len(refunded))
	}
}
