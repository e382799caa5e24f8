package chain

import (
	"errors"
	"math/big"

	"github.com/decred/dcrd/dcrec/secp256k1/v4"
	"github.com/decred/dcrd/dcrec/secp256k1/v4/ecdsa"
	"golang.org/x/crypto/sha3"
)

// This package is part of every shop's program, so it reads transactions itself, without go-ethereum,
// which is large and under the LGPL. FuzzTransferAgreesWithGoEthereum holds the two together.

// dynamicFeeType is the first byte of a transaction of EIP-1559.
const dynamicFeeType = 2

var errSignatureValues = errors.New("invalid transaction v, r, s values")

// A transaction is a signed Ethereum transaction: a legacy one, or one of EIP-1559.
type transaction struct {
	legacy bool
	// chainID is nil if a legacy transaction names no chain.
	chainID, tipCap, feeCap, value *big.Int
	nonce, gas                     uint64
	to, data, accessList           []byte
	// unsigned is the encoding of the fields before the signature.
	unsigned []byte
	parity   *big.Int
	r, s     []byte
}

// decodeTransaction returns slices of raw.
func decodeTransaction(raw []byte) (tx transaction, err error) {
	switch {
	case len(raw) == 0:
		return tx, errors.New("typed transaction too short")
	case raw[0] == dynamicFeeType:
		raw = raw[1:]
	case raw[0] < rlpString:
		return tx, errors.New("transaction type not supported")
	default:
		tx.legacy = true
	}
	outer := rlpReader{rest: raw}
	contents := outer.item(rlpList)
	fields := rlpReader{rest: contents}
	if tx.legacy {
		tx.nonce, tx.feeCap = fields.uint64(), fields.big()
		tx.tipCap = tx.feeCap
	} else {
		tx.chainID, tx.nonce, tx.tipCap, tx.feeCap = fields.big(), fields.uint64(), fields.big(), fields.big()
	}
	tx.gas, tx.to, tx.value, tx.data = fields.uint64(), fields.item(rlpString), fields.big(), fields.item(rlpString)
	if !tx.legacy {
		tx.accessList = fields.item(rlpList)
	}
	tx.unsigned = contents[:len(contents)-len(fields.rest)]
	tx.parity, tx.r, tx.s = fields.big(), fields.digits(), fields.digits()
	if fields.failed || len(fields.rest)+len(outer.rest) > 0 || len(tx.to) != 0 && len(tx.to) != len(Address{}) {
		return tx, errRLP
	}
	// By EIP-155, a legacy transaction's v is 35 + 2 × the chain's id + the parity.
	if offset := big.NewInt(35); tx.legacy && tx.parity.Cmp(offset) >= 0 {
		tx.chainID, tx.parity = new(big.Int).QuoRem(tx.parity.Sub(tx.parity, offset), big.NewInt(2), new(big.Int))
	}
	return tx, nil
}

// digest returns what the payer signed. The transaction has passed checkTransaction, so it is short, and its chain's id has seven bytes.
func (tx *transaction) digest() Hash {
	if !tx.legacy {
		return keccak(appendRLPList([]byte{dynamicFeeType}, tx.unsigned))
	}
	id := tx.chainID.Bytes()
	contents := append(make([]byte, 0, MaxTransferSize), tx.unsigned...)
	contents = append(append(contents, rlpString+byte(len(id))), id...)
	return keccak(appendRLPList(nil, append(contents, rlpString, rlpString)))
}

// signer rejects a high S, so nobody but the payer can give a transfer a second hash.
func (tx *transaction) signer() (Address, error) {
	if tx.parity.BitLen() > 1 {
		return Address{}, errSignatureValues
	}
	return recoverAddress(tx.digest(), tx.r, tx.s, byte(tx.parity.Bit(0)))
}

// recoverAddress returns the address of the Ethereum key that signed a digest. It refuses a high S.
func recoverAddress(digest Hash, rBytes, sBytes []byte, parity byte) (Address, error) {
	var r, s secp256k1.ModNScalar
	if parity > 1 || max(len(rBytes), len(sBytes)) > 32 || r.SetByteSlice(rBytes) || s.SetByteSlice(sBytes) || r.IsZero() || s.IsZero() || s.IsOverHalfOrder() {
		return Address{}, errSignatureValues
	}
	signature := make([]byte, 65)
	r.PutBytesUnchecked(signature)
	s.PutBytesUnchecked(signature[32:])
	signature[64] = parity
	key, err := recoverKey(digest[:], signature)
	if err != nil {
		return Address{}, err
	}
	hash := keccak(key[1:])
	return Address(hash[12:]), nil
}

func keccak(data []byte) (hash Hash) {
	state := sha3.NewLegacyKeccak256()
	state.Write(data)
	state.Sum(hash[:0])
	return hash
}

var recoverKey = recoverKeyInGo

func recoverKeyInGo(digest, signature []byte) ([]byte, error) {
	// This library takes Bitcoin's form, which starts with 27 + the parity.
	key, _, err := ecdsa.RecoverCompact(append([]byte{27 + signature[64]}, signature[:64]...), digest)
	if err != nil {
		return nil, err
	}
	return key.SerializeUncompressed(), nil
}

// RegisterKeyRecovery replaces this package's recovery of secp256k1 keys, which is in pure Go, with a faster one.
// The function gets a digest and the 65 bytes of r, s and the parity, and returns the uncompressed public key.
// Nodes register libsecp256k1, and a client has no need to. Call it only from an init function.
func RegisterKeyRecovery(recovery func(digest, signature []byte) ([]byte, error)) {
	recoverKey = recovery
}
