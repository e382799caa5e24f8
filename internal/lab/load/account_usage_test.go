package load

import (
	"crypto/ed25519"
	"testing"
	"time"

	"kestrel/chain"
	"kestrel/internal/lab/devnet"
	"kestrel/internal/lab/scenario"
)

func TestAStormTouchesColdAccountsAndOpeningsKeepTheirRate(t *testing.T) {
	const rate, openings = 10_000, 1200
	usage := scenario.AccountUsage{ColdStorm: scenario.Span{From: time.Second, Until: 2 * time.Second}, Openings: openings}
	shape := Shape{Validators: 3, Accounts: 300_000_000, Balance: 1000 * chain.Unit, Usage: usage}
	var cold, opened [3]int
	seen := map[uint32]bool{}
	for row := range Mix(1, rate, 3*time.Second, shape).Rows {
		for _, account := range []uint32{row.Payer, row.Payee} {
			switch {
			case seen[account] || row.Amount > shape.Balance/2:
			case int(account) >= shape.Accounts:
				opened[row.At/time.Second]++
			case account >= warmAccounts:
				cold[row.At/time.Second]++
			}
			seen[account] = true
		}
	}
	if cold[0] > 0 || cold[1] < 1.7*rate || cold[2] > rate {
		t.Errorf("the seconds touch %v cold accounts", cold)
	}
	for _, n := range opened {
		if n < openings-10 || n > openings+10 {
			t.Errorf("the seconds open %v accounts", opened)
		}
	}
}

func TestQuickSignaturesPassTheStandardLibrarysCheck(t *testing.T) {
	signer := newQuickSigner(10)
	for i := range uint32(200) {
		payment := signer.sign(chain.Purchase{Amount: 1}, chain.Hash{1}, 2, uint64(i), i%20)
		key, digest := devnet.AccountKey(int(i%20)).Public(), payment.Digest()
		if payment.Payer != key.Address() || !payment.Verify() || !ed25519.Verify(key[:], digest[:], payment.Signature[:]) {
			t.Fatalf("payment %d is not signed by its account", i)
		}
	}
}
