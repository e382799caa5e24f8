package kindtest_test

import (
	"bytes"
	"encoding/json"
	"flag"
	"os"
	"slices"
	"testing"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/lab/kindtest"
	"kestrel/internal/node/encode"
	"kestrel/internal/state/replica"
)

var update = flag.Bool("update", false, "rewrite testdata/vector.json, which the SDK's tests read too")

func dinner(network *chaintest.Network) chain.Payment {
	p := network.Purchase(0, 1, 100)
	p.Details = kindtest.Tip(network.Address(2), 10)
	return p.Sign(network.Network.ID, 0, 7, network.AccountKeys[0])
}

func TestANewKindPassesThroughEveryFormat(t *testing.T) {
	network := chaintest.NewNetwork(1, 3, 1000)
	payment := dinner(network)
	if read, err := chain.Decode[chain.Payment](payment.Append(nil)); err != nil || *read != payment || !read.Verify() {
		t.Fatalf("read %+v, %v", read, err)
	}
	leader, follower := network.NewNode(replica.Options{}), network.NewNode(replica.Options{})
	seq := leader.Finalize(payment.Purchase, network.Purchase(1, 2, 1)).Header.Seq
	follower.Follow(leader)
	follower.Restart()
	frame, err := follower.Frame(seq)
	if err != nil {
		t.Fatal(err)
	}
	var receipt api.Receipt
	if err := json.Unmarshal(encode.Receipt(nil, frame, 0), &receipt); err != nil || receipt.Purchase != payment.Purchase || !receipt.Consistent(network.Network.ID) {
		t.Fatalf("the receipt is %+v, %v", receipt, err)
	}
	if balance, _ := follower.Balance(network.Address(2), chain.Final); balance != chaintest.Funds+11 {
		t.Errorf("the waiter has %d", balance)
	}

	vector, _ := json.MarshalIndent(map[string]any{
		"chain_id": payment.Chain, "encoded": chain.Bytes(payment.Append(nil)), "receipt": receipt.Receipt, "leaf": receipt.Leaf(), "postings": slices.Collect(receipt.Postings()),
	}, "", "  ")
	if *update {
		_ = os.WriteFile("testdata/vector.json", vector, 0o644) // The comparison shows a failure.
	}
	if saved, _ := os.ReadFile("testdata/vector.json"); !bytes.Equal(saved, vector) {
		t.Errorf("the vector is now\n%s", vector)
	}

	if receipt.Details = kindtest.Tip(network.Address(2), 11); receipt.Consistent(network.Network.ID) {
		t.Error("the id does not cover the details")
	}
}

func TestJSONWithDetailsThatCannotBeReadIsRefused(t *testing.T) {
	good, _ := json.Marshal(kindtest.Tip(chain.Address{1}, 1))
	for _, text := range []string{
		`{"kind": "hold", "raw": "0xfe00"}`, `{"kind": "tipped", "raw": "0xff00"}`, `{"kind": "purchase", "raw": "0x00"}`, `{}`,
		string(bytes.Replace(good, []byte("tipped"), []byte("refund"), 1)),
	} {
		if json.Unmarshal([]byte(text), new(chain.Details)) == nil {
			t.Errorf("%s was read", text)
		}
	}
}

func FuzzAPaymentWithDetailsHasOneEncoding(f *testing.F) {
	payment := dinner(chaintest.NewNetwork(1, 3, 1000))
	f.Add(payment.Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		read, err := chain.Decode[chain.Payment](data)
		if err != nil {
			return
		}
		if receipt := read.Unexecuted(); !bytes.Equal(read.Append(nil), data) || len(slices.Collect(receipt.Legs())) == 0 {
			t.Errorf("%x was read as %+v", data, read)
		}
	})
}
