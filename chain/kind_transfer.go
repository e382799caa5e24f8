package chain

import (
	"errors"
	"fmt"
	"math"
	"math/big"
	"slices"
	"strconv"
)

const (
	// Never is the expiry of every transfer. No purchase can execute with it.
	Never Expiry = math.MaxUint32
	// TransferGas is the gas of a value transfer. It costs nothing.
	TransferGas = 21_000
	// MaxTransferSize is the most bytes that a transaction can have. It leaves room for any fee below 2^88.
	MaxTransferSize = 156

	// transferPrefixSize counts a body's kind, payer and length.
	transferPrefixSize = 1 + 20 + 1
	// maxNonce is the largest whole number that JavaScript's clients can count to.
	maxNonce = 1<<53 - 1
)

// weiPerAmount turns Ethereum's 18 decimals into the ledger's 6.
var weiPerAmount = big.NewInt(1e12)

// ErrTooMuch is the error about a value beyond 64 bits of millionths.
var ErrTooMuch = errors.New("insufficient funds for gas * price + value: the value is more than all the money there is")

// A Transfer is an Ethereum transaction that moves value and does nothing else.
// It is not bound to a lane and never expires: its payer's nonce lets it execute at most once.
type Transfer struct {
	// Hash and Nonce are derived from Raw, the signed transaction.
	Hash  Hash   `json:"hash"`
	Nonce uint64 `json:"nonce"`
	Raw   Bytes  `json:"raw"`
}

// A transfer may be of nothing: wallets send one to use up a nonce. That opens no account.
var transferKind = Kind{
	Name: "transfer", Guard: ByNonce,
	Check: func(p *Purchase) error { return CheckPayee(p.Payee, p.Amount) },
	Execute: func(l Ledger, r *Receipt) (Outcome, Reason) {
		if !l.UseNonce(r.Transfer.Nonce) {
			return Void, 0
		}
		return l.Post()
	},
}

var transferScheme = Scheme{
	code: 2, maxSize: MaxPaymentSize, AnyLane: true, Slow: true,
	appendBody: func(b []byte, p Payment) []byte { return p.Transfer.Append(append(b, p.Payer[:]...)) },
	readBody:   readTransferBody,
	verify: func(p Payment) bool {
		signer, err := p.Transfer.signer(p.Chain)
		return err == nil && signer == p.Payer
	},
}

var transferEnclosure = Enclosure{
	NeedsPayer: true,
	Append:     func(b []byte, r *Receipt) []byte { return r.Transfer.Append(b) },
	Read: func(d *Decoder, chain Hash, r *Receipt) {
		r.Transfer, r.Purchase, r.ID = ReadTransfer(d, chain, r.Payer)
	},
	describes: func(chain Hash, r Receipt) bool { return r.Transfer.describes(chain, &r) },
}

func readTransferBody(d *Decoder, p *Payment) {
	d.Fill(p.Payer[:])
	if p.Transfer, p.Purchase, p.ID = ReadTransfer(d, p.Chain, p.Payer); p.Transfer != nil {
		p.Nonce = p.Transfer.Nonce
	}
}

// EthereumID returns the number by which transactions name the chain (EIP-155).
// It lies above the ids that people pick, and below the 2^52 that wallets accept.
func EthereumID(chain Hash) uint64 { return 1<<50 | be.Uint64(chain[:])>>14 }

// TransferID returns the id of the transfer with this transaction hash.
// Like every id it starts with its expiry, so no node can take it for a purchase that has expired.
func TransferID(transaction Hash) ID {
	be.PutUint32(transaction[:], uint32(Never))
	return ID(transaction)
}

// Is reports whether the transfer, which may be nil, has this hash. An id leaves out four bytes
// of the hash, so whatever is looked up by the [TransferID] of a stranger's hash must then be asked this.
func (t *Transfer) Is(transaction Hash) bool { return t != nil && t.Hash == transaction }

// Wei returns the amount with Ethereum's 18 decimals.
func (a Amount) Wei() *big.Int {
	wei := new(big.Int).SetUint64(uint64(a))
	return wei.Mul(wei, weiPerAmount)
}

// AmountOfWei is the inverse of Amount.Wei. It never rounds.
func AmountOfWei(wei *big.Int) (Amount, error) {
	amount, rest := new(big.Int).QuoRem(wei, weiPerAmount, new(big.Int))
	switch {
	case rest.Sign() != 0:
		return 0, errors.New("value too precise: this chain counts millionths, so a value is a multiple of 10^12 wei")
	case !amount.IsUint64():
		return 0, ErrTooMuch
	}
	return Amount(amount.Uint64()), nil
}

// NewTransfer makes a payment for a lane out of a signed transaction, whose signer becomes the payer.
// Its errors use go-ethereum's words where there are any, because clients match on them.
func NewTransfer(chain Hash, lane Validator, raw []byte) (*Payment, error) {
	transfer, purchase, err := parseTransfer(chain, raw)
	if err != nil {
		return nil, err
	}
	if purchase.Payer, err = transfer.signer(chain); err != nil {
		return nil, fmt.Errorf("invalid sender: %w", err)
	}
	return &Payment{Chain: chain, Lane: lane, Nonce: transfer.Nonce, Purchase: purchase, Transfer: transfer, ID: TransferID(transfer.Hash)}, nil
}

// parseTransfer checks all but the signature, and leaves the payer unset. It does not keep raw.
func parseTransfer(chain Hash, raw []byte) (*Transfer, Purchase, error) {
	tx, err := checkedTransaction(chain, raw)
	if err != nil {
		return nil, Purchase{}, err
	}
	amount, err := AmountOfWei(tx.value)
	if err != nil {
		return nil, Purchase{}, err
	}
	if err := CheckPayee(Address(tx.to), amount); err != nil {
		return nil, Purchase{}, err
	}
	transfer := &Transfer{Hash: keccak(raw), Nonce: tx.nonce, Raw: slices.Clone(raw)}
	return transfer, Purchase{Payee: Address(tx.to), Amount: amount, Expiry: Never}, nil
}

func checkedTransaction(chain Hash, raw []byte) (transaction, error) {
	tx, err := decodeTransaction(raw)
	if err != nil {
		return tx, err
	}
	return tx, checkTransaction(chain, &tx, len(raw))
}

// CheckCall refuses what only an EVM could do.
func CheckCall(hasPayee bool, data []byte) error {
	switch {
	case !hasPayee:
		return errors.New("contract creation is not supported: this chain has no EVM")
	case len(data) > 0:
		return errors.New("call data is not supported: this chain has no EVM")
	}
	return nil
}

func checkTransaction(chain Hash, tx *transaction, size int) error {
	if err := CheckCall(len(tx.to) > 0, tx.data); err != nil {
		return err
	}
	switch id := tx.chainID; {
	case len(tx.accessList) > 0:
		return errors.New("access lists are not supported: this chain has no EVM")
	case size > MaxTransferSize:
		return fmt.Errorf("oversized data: transaction size %d, limit %d", size, MaxTransferSize)
	case id == nil:
		return errors.New("only replay-protected (EIP-155) transactions allowed over RPC")
	case !id.IsUint64() || id.Uint64() != EthereumID(chain):
		return fmt.Errorf("invalid sender: invalid chain id for signer: have %d want %d", id, EthereumID(chain))
	case tx.nonce >= maxNonce:
		return errors.New("nonce has max value")
	case tx.gas < TransferGas:
		return fmt.Errorf("intrinsic gas too low: gas %d, minimum needed %d", tx.gas, TransferGas)
	case tx.feeCap.Cmp(tx.tipCap) < 0:
		return errors.New("max priority fee per gas higher than max fee per gas")
	}
	return nil
}

// maxFeeBits is the widest fee per gas that all of Ethereum's libraries can hold.
const maxFeeBits = 128

// CheckFee refuses a fee that stock clients could not decode, which would keep them from reading the whole block.
// It is for lanes. A block that holds such a transfer is valid all the same, since no fee is ever charged.
func (t *Transfer) CheckFee() error {
	tx, err := decodeTransaction(t.Raw)
	if err == nil && tx.feeCap.BitLen() > maxFeeBits { // The tip is no higher.
		return fmt.Errorf("max fee per gas higher than 2^%d-1", maxFeeBits)
	}
	return err
}

func (t *Transfer) signer(chain Hash) (Address, error) {
	tx, err := checkedTransaction(chain, t.Raw)
	if err != nil {
		return Address{}, err
	}
	return tx.signer()
}

// Append appends the transaction after its length.
func (t *Transfer) Append(b []byte) []byte { return append(append(b, byte(len(t.Raw))), t.Raw...) }

// ReadTransfer reads what Transfer.Append wrote. It takes the payer on trust, so that
// only those who must check the signature pay for recovering a key.
func ReadTransfer(d *Decoder, chain Hash, payer Address) (*Transfer, Purchase, ID) {
	transfer, purchase, err := parseTransfer(chain, d.Take(int(d.Uint8())))
	if err != nil {
		d.Require(false, "a bad transaction: "+err.Error())
		return nil, Purchase{}, ID{}
	}
	purchase.Payer = payer
	return transfer, purchase, TransferID(transfer.Hash)
}

// describes reports whether a receipt's fields are those of its transaction.
func (t *Transfer) describes(chain Hash, r *Receipt) bool {
	parsed, purchase, err := parseTransfer(chain, t.Raw)
	purchase.Payer = r.Payer
	return err == nil && parsed.Hash == t.Hash && parsed.Nonce == t.Nonce && purchase == r.Purchase && r.ID == TransferID(t.Hash)
}

func (t *Transfer) appendMember(b []byte) []byte {
	if t == nil {
		return b
	}
	b = appendHex(append(b, `,"transfer":{"hash":"`...), t.Hash[:])
	b = strconv.AppendUint(append(b, `","nonce":`...), t.Nonce, 10)
	return append(appendHex(append(b, `,"raw":"`...), t.Raw), `"}`...)
}
