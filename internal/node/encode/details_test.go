package encode_test

import (
	"encoding/json"
	"testing"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/node/encode"
	"kestrel/internal/state/replica"
)

func TestASplitOutlastsARelayARestartAndJSON(t *testing.T) {
	network := chaintest.NewNetworkIn(chain.LatestProtocol, 1, 3, 1000)
	split, _ := network.Purchase(0, 1, 100).WithSale(chain.Sale{Parts: []chain.Part{{Payee: network.Address(2), Amount: 10}}})
	leader, follower := network.NewNode(replica.Options{}), network.NewNode(replica.Options{})
	seq := leader.Finalize(split, network.Purchase(1, 2, 1)).Header.Seq
	follower.Follow(leader)
	follower.Restart()
	frame, err := follower.Frame(seq)
	if err != nil {
		t.Fatal(err)
	}
	var receipt api.Receipt
	if err := json.Unmarshal(encode.Receipt(nil, frame, 0), &receipt); err != nil || receipt.Purchase != split || !receipt.Consistent(network.Network.ID) {
		t.Fatalf("the receipt is %+v, %v", receipt, err)
	}
	if balance, _ := follower.Balance(network.Address(2), chain.Final); balance != chaintest.Funds+11 {
		t.Errorf("the part's payee has %d", balance)
	}
	larger, _ := network.Purchase(0, 1, 101).WithSale(chain.Sale{Parts: []chain.Part{{Payee: network.Address(2), Amount: 11}}})
	if receipt.Details = larger.Details; receipt.Consistent(network.Network.ID) {
		t.Error("the id does not cover the details")
	}
}
