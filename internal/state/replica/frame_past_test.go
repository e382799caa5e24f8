package replica_test

import (
	"testing"

	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/state/replica"
)

func TestAPastFrameGivesNoNumberToAnAccountThatItOpensWithoutMoney(t *testing.T) {
	network := chaintest.NewNetworkIn(chain.LatestProtocol, 3, 2, firstSlot)
	node, follower, officer := network.NewNode(replica.Options{}), network.NewNode(replica.Options{}), network.AccountKeys[0]
	node.FinalizeActs(network.Act(0, &chain.SetCompliance{Keys: []chain.PublicKey{officer.Public()}}))
	follower.Follow(node)
	freeze := network.Act(0, &chain.Freeze{Case: chain.Case{Account: chaintest.EthereumAddress(0), Reference: "1"}}, officer)
	past := node.ProposeReceipts([]chain.Receipt{network.Wrap(freeze).Unexecuted(), network.Transfer(0, 0, 1, 0).Unexecuted()}).Frame
	for range 4 {
		node.Finalize()
	}
	frame, err := follower.DecodeFrame(node.AppendFrame(nil, &past))
	if err == nil {
		_, err = follower.VerifyDecoded(follower.Head(), frame)
	}
	expectError(t, "the frame", err, nil)
}
