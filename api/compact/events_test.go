package compact

import (
	"testing"

	"kestrel/api"
	"kestrel/chain"
)

func FuzzReadReceipts(f *testing.F) {
	paid := &chain.Receipt{Purchase: chain.Purchase{Reference: "order 7", Refunds: chain.ID{1}}, Outcome: chain.Paid}
	f.Add(new(ReceiptWriter).Append([]byte{2, inText}, paid, new(chain.Header), 3), uint8(1))
	f.Add([]byte{0xff, 0xff, 0xff, 0xff, 0xff, 0x7f}, uint8(0))
	f.Add([]byte{2, inText, inText}, uint8(1))
	f.Fuzz(func(t *testing.T, data []byte, inJSON uint8) {
		ofText := make([]api.Receipt, inJSON)
		receipts, err := ReadReceipts(data, ofText)
		if len(receipts) > len(ofText)+len(data)/shortestReceipt {
			t.Fatalf("%d bytes made room for %d receipts", len(data), len(receipts))
		}
		for _, r := range receipts {
			if r.Outcome == 0 {
				inJSON--
			}
		}
		if err == nil && inJSON != 0 {
			t.Errorf("the receipts of the JSON were not each used once: %+v", receipts)
		}
	})
}
