package endtoend

import (
	"context"
	"crypto/ecdsa"
	"encoding/json"
	"errors"
	"math/big"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/ethclient"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// An ethereumNet is a devnet with go-ethereum's client at each node, the validators first.
type ethereumNet struct {
	*devnet
	t     *testing.T
	ctx   context.Context
	nodes []*ethclient.Client
	rich  *ecdsa.PrivateKey
}

func startEthereumNet(t *testing.T) *ethereumNet {
	takeTurn(t)
	n := &ethereumNet{devnet: startDevnet(t, "--validators", "3", "--readers", "2", "--accounts", "10"), t: t}
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	t.Cleanup(cancel)
	n.ctx, n.rich = ctx, must(crypto.HexToECDSA(n.EthKey[2:]))
	for _, url := range slices.Concat(n.Validators, n.Readers) {
		node := must(ethclient.DialContext(ctx, "ws"+strings.TrimPrefix(url, "http")))
		t.Cleanup(node.Close)
		n.nodes = append(n.nodes, node)
	}
	return n
}

func addressOf(key *ecdsa.PrivateKey) common.Address { return crypto.PubkeyToAddress(key.PublicKey) }

func (n *ethereumNet) sign(key *ecdsa.PrivateKey, nonce uint64, to common.Address, amount chain.Amount) *types.Transaction {
	signer := types.LatestSignerForChainID(new(big.Int).SetUint64(n.EthChainID))
	return types.MustSignNewTx(key, signer, &types.DynamicFeeTx{Nonce: nonce, To: &to, Value: amount.Wei(), Gas: 21_000, GasFeeCap: big.NewInt(1e9)})
}

func (n *ethereumNet) wait(node *ethclient.Client, tx *types.Transaction) *types.Receipt {
	for {
		receipt, err := node.TransactionReceipt(n.ctx, tx.Hash())
		if !errors.Is(err, ethereum.NotFound) {
			return must(receipt, err)
		}
		time.Sleep(chain.PartialInterval)
	}
}

// fund returns the key of a new account.
func (n *ethereumNet) fund(amount chain.Amount) *ecdsa.PrivateKey {
	key, node := must(crypto.GenerateKey()), n.nodes[3]
	tx := n.sign(n.rich, must(node.PendingNonceAt(n.ctx, addressOf(n.rich))), addressOf(key), amount)
	must(0, node.SendTransaction(n.ctx, tx))
	for _, node := range n.nodes {
		n.wait(node, tx)
	}
	return key
}

func (n *ethereumNet) expect(node *ethclient.Client, account common.Address, balance chain.Amount, nonce uint64) {
	n.t.Helper()
	has, next := must(node.BalanceAt(n.ctx, account, nil)), must(node.NonceAt(n.ctx, account, nil))
	if has.Cmp(balance.Wei()) != 0 || next != nonce {
		n.t.Errorf("%v has %v wei and nonce %d, not %v and %d", account, has, next, balance.Wei(), nonce)
	}
}

func (n *ethereumNet) refused(node *ethclient.Client, tx *types.Transaction, words string) {
	n.t.Helper()
	if err := node.SendTransaction(n.ctx, tx); err == nil || !strings.Contains(err.Error(), words) {
		n.t.Errorf("got %v, want %q", err, words)
	}
}

func TestGoEthereumsClientPays(t *testing.T) {
	n := startEthereumNet(t)
	ctx, here, there, payee := n.ctx, n.nodes[3], n.nodes[1], common.Address{1}
	heads := make(chan *types.Header, 4096)
	defer must(there.SubscribeNewHead(ctx, heads)).Unsubscribe()

	key := n.fund(10 * chain.Unit)
	tx := n.sign(key, 0, payee, 3*chain.Unit)
	must(0, here.SendTransaction(ctx, tx))
	if nonce := must(here.PendingNonceAt(ctx, addressOf(key))); nonce != 1 {
		t.Errorf("the pending nonce is %d", nonce)
	}
	receipt := n.wait(there, tx)
	block := must(there.BlockByHash(ctx, receipt.BlockHash))
	if receipt.Status != 1 || block.Transactions()[receipt.TransactionIndex].Hash() != tx.Hash() {
		t.Errorf("got receipt %+v in block %+v", receipt, block)
	}
	if again := must(there.BlockByHash(ctx, block.Hash())); again.Number().Cmp(receipt.BlockNumber) != 0 {
		t.Errorf("the hash that the client computes for block %v leads to %v", receipt.BlockNumber, again.Number())
	}
	for head := <-heads; head.Number.Cmp(receipt.BlockNumber) != 0; head = <-heads {
		if head.Number.Cmp(receipt.BlockNumber) > 0 {
			t.Fatalf("the new heads skipped block %v", receipt.BlockNumber)
		}
	}

	must(0, there.SendTransaction(ctx, tx))
	n.refused(there, n.sign(key, 0, payee, 1), "nonce too low")
	n.refused(here, n.sign(key, 2, payee, 1), "nonce too high")
	n.refused(there, n.sign(key, 1, payee, 8*chain.Unit), "insufficient funds for gas * price + value")
	n.refused(here, n.sign(must(crypto.GenerateKey()), 0, payee, 0), "insufficient funds")
	n.expect(there, addressOf(key), 7*chain.Unit, 1)
	n.expect(there, payee, 3*chain.Unit, 0)
}

func TestOneNonceExecutesOnceThroughEveryNode(t *testing.T) {
	n := startEthereumNet(t)
	key, payee := n.fund(10), common.Address{1}
	for nonce := range uint64(4) {
		var all sync.WaitGroup
		for i, node := range n.nodes {
			// Even rounds send one transaction everywhere, and odd ones rivals for one nonce.
			to := common.Address{1, byte(nonce % 2 * uint64(i))}
			all.Go(func() { _ = node.SendTransaction(n.ctx, n.sign(key, nonce, to, 1)) })
		}
		all.Wait()
	}
	last := n.sign(key, 4, payee, 1)
	must(0, n.nodes[0].SendTransaction(n.ctx, last))
	n.wait(n.nodes[4], last)
	n.expect(n.nodes[4], addressOf(key), 5, 5)
}

func TestTheTwoKindsOfAccountPayEachOther(t *testing.T) {
	n := startEthereumNet(t)
	key, payee := must(crypto.GenerateKey()), common.Address{1}
	run(t, "pay", "--node", n.Validators[0], "--key", filepath.Join(n.Dir, "keys", "account-0.key"), "--to", addressOf(key).Hex(), "--amount", "2")
	tx := n.sign(key, 0, payee, chain.Unit)
	must(0, n.nodes[0].SendTransaction(n.ctx, tx))

	shop := must(client.Connect(n.ctx, client.Config{URLs: n.Readers}))
	defer shop.Close()
	receipt := must(shop.Await(n.ctx, chain.TransferID(chain.Hash(tx.Hash())), chain.Final))
	if receipt.Payer != chain.Address(addressOf(key)) || receipt.Amount != chain.Unit || receipt.Transfer.Hash != chain.Hash(tx.Hash()) {
		t.Errorf("the shop was shown %+v", receipt)
	}
	conn := must(client.Dial(n.ctx, n.Validators[1]))
	defer conn.Close()
	var answer api.Payment
	must(0, conn.Call(n.ctx, api.MethodPayment, api.PaymentParams{Transaction: chain.Hash(tx.Hash()), Wait: chain.Locked}, &answer))
	if answer.ID != receipt.ID || answer.Receipt == nil {
		t.Errorf("asked by its hash, the transfer is %+v", answer)
	}
	err := conn.Call(n.ctx, api.MethodPayment, api.PaymentParams{ID: chain.ID(tx.Hash())}, nil)
	if refusal, ok := errors.AsType[*api.Error](err); !ok || refusal.Code != api.CodeInvalidParams {
		t.Errorf("given its hash as an id, the node answered with the error %v", err)
	}
}

func TestStockClientsFromNpm(t *testing.T) {
	if os.Getenv("KESTREL_TEST_NPM") == "" {
		t.Skip("scripts/test ethereum installs the clients and runs this")
	}
	n := startEthereumNet(t)
	for _, name := range []string{"viem", "ethers", "cast"} {
		network := must(json.Marshal(map[string]any{
			"validators": n.Validators, "readers": n.Readers, "chainId": n.EthChainID,
			"key": hexutil.Encode(crypto.FromECDSA(n.fund(100 * chain.Unit))),
		}))
		t.Run(name, func(t *testing.T) {
			node := exec.CommandContext(n.ctx, "node", name+".test.js")
			node.Dir, node.Env = "ethereum", append(os.Environ(), "KESTREL_NETWORK="+string(network))
			if output, err := node.CombinedOutput(); err != nil {
				t.Errorf("%v\n%s", err, output)
			}
		})
	}
}
