package chain_test

import (
	"bytes"
	"math/big"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rlp"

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
	return types.MustSignNewTx(transferKey, signerOf(transferChain), terms)
}

func plainTransfer() *types.Transaction { return signTransfer(func(*types.DynamicFeeTx) {}) }

func signLegacy(signer types.Signer) *types.Transaction {
	return types.MustSignNewTx(transferKey, signer, &types.LegacyTx{Nonce: 3, To: &common.Address{9}, Value: chain.Unit.Wei(), Gas: 21_000})
}

func TestATransferIsAPayment(t *testing.T) {
	if id := chain.EthereumID(transferChain); id >= 4503599627370476 {
		t.Errorf("wallets refuse chain id %d", id)
	}
	for _, tx := range []*types.Transaction{plainTransfer(), signLegacy(signerOf(transferChain))} {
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
	twin, err := tx.WithSignature(signerOf(transferChain), signature)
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
		"invalid chain id":               signLegacy(signerOf(chain.Hash{1})),
		"invalid transaction v, r, s":    withHighS(plainTransfer()),
		"transaction type not supported": types.MustSignNewTx(transferKey, signerOf(transferChain), &types.AccessListTx{}),
	} {
		if _, err := chain.NewTransfer(transferChain, 0, encode(tx)); err == nil || !strings.Contains(err.Error(), words) {
			t.Errorf("got %v, want %q", err, words)
		}
	}
}

// A transfer has one encoding, so that nobody can give it a second hash.
func FuzzTransfer(f *testing.F) {
	f.Add(encode(plainTransfer()))
	f.Add(encode(signLegacy(signerOf(transferChain))))
	f.Fuzz(func(t *testing.T, raw []byte) {
		payment, err := chain.NewTransfer(transferChain, 0, raw)
		if err != nil {
			return
		}
		tx := new(types.Transaction)
		err = tx.UnmarshalBinary(payment.Transfer.Raw)
		if err != nil || !bytes.Equal(encode(tx), raw) || !payment.Verify() || len(payment.Append(nil)) > chain.MaxPaymentSize {
			t.Fatalf("%x became %+v, %v", raw, payment, err)
		}
	})
}

// signerOf is ethtx.Signer. These tests do not import that package, so they recover keys in pure Go, as a client does.
func signerOf(id chain.Hash) types.Signer {
	return types.NewLondonSigner(new(big.Int).SetUint64(chain.EthereumID(id)))
}

// byGoEthereum states the rules for a transfer with go-ethereum's decoder and signer.
func byGoEthereum(raw []byte) (purchase chain.Purchase, nonce uint64, ok bool) {
	tx := new(types.Transaction)
	if tx.UnmarshalBinary(raw) != nil || tx.Type() != types.LegacyTxType && tx.Type() != types.DynamicFeeTxType ||
		tx.To() == nil || len(tx.Data())+len(tx.AccessList()) > 0 || len(raw) > chain.MaxTransferSize || !tx.Protected() ||
		tx.Nonce() >= 1<<53-1 || tx.Gas() < chain.TransferGas || tx.GasFeeCapIntCmp(tx.GasTipCap()) < 0 {
		return purchase, 0, false
	}
	amount, imprecise := chain.AmountOfWei(tx.Value())
	payer, unsigned := signerOf(transferChain).Sender(tx)
	return chain.Purchase{Payer: chain.Address(payer), Payee: chain.Address(*tx.To()), Amount: amount, Expiry: chain.Never}, tx.Nonce(), imprecise == nil && unsigned == nil && chain.CheckPayee(chain.Address(*tx.To()), amount) == nil
}

func agreesWithGoEthereum(t *testing.T, raw []byte) {
	want, nonce, ok := byGoEthereum(raw)
	got, err := chain.NewTransfer(transferChain, 0, raw)
	if ok != (err == nil) || ok && (got.Purchase != want || got.Nonce != nonce || got.Transfer.Hash != chain.Hash(crypto.Keccak256Hash(raw))) {
		t.Fatalf("%x: go-ethereum reads %+v, %v, and we read %+v, %v", raw, want, ok, got, err)
	}
}

func sampleTransactions() [][]byte {
	fee := new(big.Int).Lsh(big.NewInt(1), 80)
	return [][]byte{
		encode(plainTransfer()), encode(withHighS(plainTransfer())), encode(signLegacy(signerOf(transferChain))), encode(signLegacy(types.HomesteadSigner{})),
		// The signed part of the first is a short list, and of the second a long one.
		encode(signTransfer(func(tx *types.DynamicFeeTx) { tx.Nonce, tx.Value, tx.GasFeeCap = 0, nil, nil })),
		encode(signTransfer(func(tx *types.DynamicFeeTx) { tx.Nonce, tx.GasTipCap, tx.GasFeeCap = 1<<52, fee, fee })),
	}
}

// Random bytes rarely keep the lengths right. So this also spells each field in every way that RLP forbids.
func TestTransfersAgreeWithGoEthereum(t *testing.T) {
	for _, raw := range sampleTransactions() {
		for i := range raw {
			agreesWithGoEthereum(t, raw[:i])
			for _, b := range []byte{0, 1, 0x80, 0x81, 0xb8, 0xbf, 0xc0, 0xff, raw[i] + 1} {
				agreesWithGoEthereum(t, slices.Concat(raw[:i], []byte{b}, raw[i+1:]))
			}
		}
		agreesWithGoEthereum(t, append(slices.Clone(raw), 0x80))

		kind := raw[:slices.IndexFunc(raw, func(b byte) bool { return b >= 0xc0 })]
		var fields []rlp.RawValue
		if err := rlp.DecodeBytes(raw[len(kind):], &fields); err != nil {
			t.Fatal(err)
		}
		for i, field := range fields {
			_, value, _, _ := rlp.Split(field)
			size := byte(len(value))
			for _, spelling := range [][]byte{
				field, nil, append(slices.Clone(field), 0x80),
				append([]byte{0x80 + size}, value...), append([]byte{0xc0 + size}, value...),
				append([]byte{0xb8, size}, value...), append([]byte{0xf8, size}, value...),
				append([]byte{0x81 + size, 0}, value...), append([]byte{0x88 + size, 1, 0, 0, 0, 0, 0, 0, 0}, value...),
			} {
				list, _ := rlp.EncodeToBytes(slices.Replace(slices.Clone(fields), i, i+1, spelling))
				agreesWithGoEthereum(t, slices.Concat(kind, list))
			}
		}
		agreesWithGoEthereum(t, slices.Concat(kind, []byte{0xf9, 0}, raw[len(kind)+1:]))
	}
}

func FuzzTransferAgreesWithGoEthereum(f *testing.F) {
	for _, raw := range sampleTransactions() {
		f.Add(raw)
	}
	f.Fuzz(agreesWithGoEthereum)
}

func TestOnlyATransfersSignerGetsItsRefund(t *testing.T) {
	transfer, _ := chain.NewTransfer(transferChain, 0, encode(plainTransfer()))
	for _, payer := range []chain.Address{transfer.Payer, {7}} {
		evidence := &chain.RefundEvidence{Chain: transferChain, Original: transfer.Unexecuted()}
		evidence.Original.Payer = payer
		refund, err := evidence.Refund(chain.Purchase{Payer: transfer.Payee, Payee: payer, Amount: 1, Expiry: 1}, chain.FirstRefundBook)
		p := refund.Unsigned(transferChain, 0, 0)
		if p.Attach(evidence); err != nil || (p.CheckEvidence() == nil) != (payer == transfer.Payer) {
			t.Errorf("a refund to %v gives %v, and its check %v", payer, err, p.CheckEvidence())
		}
	}
}
