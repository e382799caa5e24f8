package chain_test

import (
	"bytes"
	"math/big"
	"reflect"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"kestrel/chain"
)

var (
	transferChain = chain.Hash{0xff, 0xff, 7}
	transferKey   = crypto.ToECDSAUnsafe(bytes.Repeat([]byte{1}, 32))
)

func encode(tx *types.Transaction) []byte {
	raw, err := tx.MarshalBinary()
	if err != nil {
		panic(err)
	}
	return raw
}

func signTransfer(change func(*types.DynamicFeeTx)) *types.Transaction {
	terms := &types.DynamicFeeTx{Nonce: 3, To: &common.Address{9}, Value: chain.Unit.Wei(), Gas: 21_000, GasFeeCap: big.NewInt(1e18)}
	change(terms)
	return types.MustSignNewTx(transferKey, chain.EthereumSigner(transferChain), terms)
}

func plainTransfer() *types.Transaction { return signTransfer(func(*types.DynamicFeeTx) {}) }

func signLegacy(signer types.Signer) *types.Transaction {
	return types.MustSignNewTx(transferKey, signer, &types.LegacyTx{Nonce: 3, To: &common.Address{9}, Value: chain.Unit.Wei(), Gas: 21_000})
}

func TestATransferIsAPayment(t *testing.T) {
	if id := chain.EthereumID(transferChain); id >= 4503599627370476 {
		t.Errorf("wallets refuse chain id %d", id)
	}
	for _, tx := range []*types.Transaction{plainTransfer(), signLegacy(chain.EthereumSigner(transferChain))} {
		payment, err := chain.NewTransfer(transferChain, 2, encode(tx))
		if err != nil {
			t.Fatal(err)
		}
		want := chain.Purchase{Payer: chain.Address(crypto.PubkeyToAddress(transferKey.PublicKey)), Payee: chain.Address{9}, Amount: chain.Unit, Expiry: chain.Never}
		if payment.Purchase != want || payment.Nonce != 3 || payment.Transfer.Hash != chain.Hash(tx.Hash()) || payment.ID.Expiry() != chain.Never {
			t.Errorf("got %+v", payment)
		}
		if read, err := chain.Decode[chain.Payment](payment.Append(nil)); !reflect.DeepEqual(read, payment) {
			t.Errorf("it came back as %+v, %v", read, err)
		}

		receipt := payment.Unexecuted()
		if !receipt.Consistent(transferChain) {
			t.Error("its own receipt is inconsistent")
		}
		if receipt.Amount++; receipt.Consistent(transferChain) {
			t.Error("a receipt for another amount is consistent")
		}

		var batch chain.Batch
		forged := *payment
		forged.Payer[0]++
		if forged.AddTo(&batch); batch.Verify() {
			t.Error("it verifies for another payer")
		}
		if payment.AddTo(&batch); !batch.Verify() {
			t.Error("it does not verify")
		}
	}
}

func withHighS(tx *types.Transaction) *types.Transaction {
	v, r, s := tx.RawSignatureValues()
	signature := make([]byte, 65)
	r.FillBytes(signature[:32])
	new(big.Int).Sub(crypto.S256().Params().N, s).FillBytes(signature[32:64])
	signature[64] = byte(v.Uint64() ^ 1)
	twin, err := tx.WithSignature(chain.EthereumSigner(transferChain), signature)
	if err != nil {
		panic(err)
	}
	return twin
}

func TestWhatIsNoTransferIsRefusedByName(t *testing.T) {
	huge := new(big.Int).Lsh(big.NewInt(1), 255)
	for words, tx := range map[string]*types.Transaction{
		"contract creation":              signTransfer(func(tx *types.DynamicFeeTx) { tx.To = nil }),
		"call data":                      signTransfer(func(tx *types.DynamicFeeTx) { tx.Data = []byte{1} }),
		"access lists":                   signTransfer(func(tx *types.DynamicFeeTx) { tx.AccessList = types.AccessList{{}} }),
		"value too precise":              signTransfer(func(tx *types.DynamicFeeTx) { tx.Value.Add(tx.Value, big.NewInt(1)) }),
		"insufficient funds":             signTransfer(func(tx *types.DynamicFeeTx) { tx.Value.Lsh(tx.Value, 64) }),
		"nonce has max value":            signTransfer(func(tx *types.DynamicFeeTx) { tx.Nonce = 1 << 53 }),
		"intrinsic gas too low":          signTransfer(func(tx *types.DynamicFeeTx) { tx.Gas-- }),
		"higher than max fee":            signTransfer(func(tx *types.DynamicFeeTx) { tx.GasTipCap = big.NewInt(2e18) }),
		"oversized data":                 signTransfer(func(tx *types.DynamicFeeTx) { tx.GasTipCap, tx.GasFeeCap = huge, huge }),
		"only replay-protected":          signLegacy(types.HomesteadSigner{}),
		"invalid chain id":               signLegacy(chain.EthereumSigner(chain.Hash{1})),
		"invalid transaction v, r, s":    withHighS(plainTransfer()),
		"transaction type not supported": types.MustSignNewTx(transferKey, chain.EthereumSigner(transferChain), &types.AccessListTx{}),
	} {
		if _, err := chain.NewTransfer(transferChain, 0, encode(tx)); err == nil || !strings.Contains(err.Error(), words) {
			t.Errorf("got %v, want %q", err, words)
		}
	}
}

// A transfer has one encoding, so that nobody can give it a second hash.
func FuzzTransfer(f *testing.F) {
	f.Add(encode(plainTransfer()))
	f.Add(encode(signLegacy(chain.EthereumSigner(transferChain))))
	f.Fuzz(func(t *testing.T, raw []byte) {
		payment, err := chain.NewTransfer(transferChain, 0, raw)
		if err != nil {
			return
		}
		tx, err := payment.Transfer.Transaction()
		if err != nil || !bytes.Equal(encode(tx), raw) || !payment.Verify() || len(payment.Append(nil)) > chain.MaxPaymentSize {
			t.Fatalf("%x became %+v, %v", raw, payment, err)
		}
	})
}
