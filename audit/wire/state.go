package wire

import (
	"encoding/binary"
	"errors"
	"maps"
	"slices"
)

// Replay is the replay memory of docs/protocol.md: for each expiry, the entries of its settled purchases.
type Replay map[uint64][]byte

const entrySize = 28 + 8 + 2 + 1

// Add remembers a receipt that settled its purchase.
func (m Replay) Add(r Receipt) {
	m[r.Expiry] = append(m[r.Expiry], r.ID[4:]+u64(r.Seq)+u64(uint64(r.Index))[6:]+u8(r.outcome())...)
}

// StateRoot is the root after a closing header, of accounts in the order of their opening. None has a nonce.
func StateRoot(closing Header, accounts []Bytes, balance func(Bytes) uint64, hasStanding func(Bytes) bool, replay Bytes, g Governance) Bytes {
	var leaves []Bytes
	for page := range slices.Chunk(accounts, 16) {
		var rows []byte
		for _, account := range page {
			rows = append(rows, account+u64(balance(account))+markedNonce(0, hasStanding(account))...)
		}
		leaves = append(leaves, hash(tagPage, Bytes(rows)))
	}
	return hash(tagState, closing.Hash+u64(uint64(len(accounts)))+root(leaves)+replay+g.Hash()+u8(1))
}

func markedNonce(nonce uint64, hasStanding bool) Bytes {
	if hasStanding {
		nonce += 1 << 63
	}
	return u64(nonce)
}

// Digest is that of the memory after a block of this slot.
func (m Replay) Digest(slot uint64) Bytes {
	buckets := u8(1)
	for _, expiry := range slices.Sorted(maps.Keys(m)) {
		if 2*expiry-1 > slot {
			buckets += u32(expiry) + u32(uint64(len(m[expiry])/entrySize)) + hash(tagReplay, u8(0)+Bytes(m[expiry]))
		}
	}
	return hash(tagReplay, buckets)
}

// Accounts decodes a genesis folder's accounts.bin.
func Accounts(file []byte) (map[Bytes]uint64, error) {
	const rowSize = 28
	if len(file)%rowSize != 0 {
		return nil, errors.New("the accounts are not whole rows")
	}
	balances := make(map[Bytes]uint64, len(file)/rowSize)
	for row := range slices.Chunk(file, rowSize) {
		balances[Bytes(row[:20])] = binary.BigEndian.Uint64(row[20:])
	}
	return balances, nil
}
