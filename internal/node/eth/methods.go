package eth

import (
	"context"
	"strconv"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"

	"kestrel/chain"
)

// A Method is one of Ethereum's calls.
type Method struct {
	serve func(*Service, context.Context, arguments) (any, error)
	// Cost is how many calls it counts as against a client's rate, if more than one.
	Cost int
	// Early says that it needs no chain, and so is answered before the node has caught up.
	Early bool
	// Patient says that it may wait for LongHalt.
	Patient bool
	// sized says that Cost is the most, and that a small block costs less.
	sized bool
}

// Methods lists what Service.Call serves. Subscriptions belong to the connection, which uses Service.Head.
var Methods = map[string]Method{
	"web3_clientVersion": constant("Kestrel"),
	"web3_sha3":          {serve: (*Service).keccak, Cost: lookUpCost, Early: true},
	"net_version":        {serve: (*Service).netVersion, Early: true},
	"net_listening":      constant(true),
	"net_peerCount":      {serve: (*Service).peerCount, Early: true},
	"eth_chainId":        {serve: (*Service).chainID, Early: true},
	"eth_syncing":        {serve: (*Service).syncing, Early: true},

	"eth_gasPrice":             constant(zero),
	"eth_maxPriorityFeePerGas": constant(zero),
	"eth_blobBaseFee":          constant(zero),
	"eth_feeHistory":           {serve: (*Service).feeHistory, Cost: frameCost},
	"eth_estimateGas":          {serve: (*Service).estimateGas},

	// The node holds no keys, no account has code or storage, and nothing logs.
	"eth_accounts":     constant([]any{}),
	"eth_getCode":      constant(hexutil.Bytes{}),
	"eth_call":         constant(hexutil.Bytes{}),
	"eth_getStorageAt": constant(common.Hash{}),
	"eth_getLogs":      constant([]any{}),

	"eth_getBalance":          {serve: (*Service).balance, Cost: lookUpCost},
	"eth_getTransactionCount": {serve: (*Service).transactionCount, Cost: lookUpCost},

	"eth_sendRawTransaction":     {serve: (*Service).sendRaw, Cost: lookUpCost},
	"eth_sendRawTransactionSync": {serve: (*Service).sendRawSync, Cost: lookUpCost},
	"eth_getTransactionByHash":   ofTransfer((*Service).transactionByHash),
	"eth_getTransactionReceipt":  withEnding(ofTransfer((*Service).receiptByHash)),

	"eth_blockNumber":                         {serve: (*Service).blockNumber},
	"eth_getBlockByNumber":                    ofBlock((*Service).describeBlock),
	"eth_getBlockByHash":                      ofBlock((*Service).describeBlock),
	"eth_getBlockReceipts":                    ofBlock((*Service).blockReceipts),
	"eth_getBlockTransactionCountByNumber":    ofBlock((*Service).countTransactions),
	"eth_getBlockTransactionCountByHash":      ofBlock((*Service).countTransactions),
	"eth_getTransactionByBlockNumberAndIndex": ofBlock((*Service).transactionAt),
	"eth_getTransactionByBlockHashAndIndex":   ofBlock((*Service).transactionAt),
	"eth_getUncleCountByBlockNumber":          constant(zero),
	"eth_getUncleCountByBlockHash":            constant(zero),
}

const zero = hexutil.Uint64(0)

func constant(result any) Method {
	return Method{serve: func(*Service, context.Context, arguments) (any, error) { return result, nil }, Early: true}
}

// Companion answers at once a call that ethers makes beside each send. If one of those fails, it reports that the send has.
// The block's number is old at a node that is not current, which is harmless there: ethers only begins a search from it.
func (s *Service) Companion(method string) (result any, is bool) {
	switch method {
	case "eth_chainId":
		return hexutil.Uint64(chain.EthereumID(s.Network.ID)), true
	case "eth_blockNumber":
		return hexutil.Uint64(s.Replica.Tips().Locked.Seq), true
	}
	return nil, false
}

func (s *Service) keccak(_ context.Context, args arguments) (any, error) {
	var data hexutil.Bytes
	err := args.into(1, &data)
	return crypto.Keccak256Hash(data), err
}

func (s *Service) chainID(context.Context, arguments) (any, error) {
	return hexutil.Uint64(chain.EthereumID(s.Network.ID)), nil
}

func (s *Service) netVersion(context.Context, arguments) (any, error) {
	return strconv.FormatUint(chain.EthereumID(s.Network.ID), 10), nil
}

func (s *Service) peerCount(context.Context, arguments) (any, error) {
	return hexutil.Uint64(s.Replica.Network().Members()), nil
}

func (s *Service) syncing(context.Context, arguments) (any, error) {
	if s.current() {
		return false, nil
	}
	// How far the chain has got is just what a stale node does not know.
	locked := hexutil.Uint64(s.Replica.Tips().Locked.Seq)
	return map[string]hexutil.Uint64{"startingBlock": locked, "currentBlock": locked, "highestBlock": locked + 1}, nil
}
