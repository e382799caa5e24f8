package eth

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"kestrel/chain"
)

// A tag names a block: by its level, or else by its hash, or else by its number.
type tag struct {
	level  chain.Level
	hash   *common.Hash
	number uint64
}

// Stock clients take the latest block for settled, so it is the latest that cannot be revoked.
var latest = tag{level: chain.Locked}

var tags = map[string]tag{
	"pending": {level: chain.Provisional}, "latest": latest, "safe": latest, "finalized": {level: chain.Final}, "earliest": {},
}

// UnmarshalJSON also reads the objects of EIP-1898.
func (t *tag) UnmarshalJSON(data []byte) (err error) {
	var text string
	if json.Unmarshal(data, &text) != nil {
		var object struct{ BlockHash, BlockNumber string }
		if err := json.Unmarshal(data, &object); err != nil {
			return errors.New("a block is named by a tag, a hexadecimal number or a hash")
		}
		text = object.BlockHash + object.BlockNumber
	}
	var named bool
	if *t, named = tags[text]; named {
		return nil
	}
	if len(text) == 2+2*common.HashLength {
		t.hash = new(common.Hash)
		return t.hash.UnmarshalText([]byte(text))
	}
	t.number, err = hexutil.DecodeUint64(text)
	return err
}

// blockHash ends with the block's number, so that finding a block by its hash needs no index.
func blockHash(seq uint64, hash chain.Hash) common.Hash {
	binary.BigEndian.PutUint64(hash[24:], seq)
	return common.Hash(hash)
}

// resolve returns the header that a tag names, or nil if there is none yet.
// A number or a hash names only a locked block, so what it names never changes.
func (s *Service) resolve(ctx context.Context, t tag) (*chain.Header, error) {
	if t.level != 0 {
		err := s.fresh(ctx)
		tips := s.Replica.Tips()
		return tips.At(t.level), err
	}
	if t.hash != nil {
		if known, ok := s.aliases.Get(*t.hash); ok {
			t.hash = new(blockHash(known.Seq, known.Hash))
		}
		t.number = binary.BigEndian.Uint64(t.hash[24:])
	}
	var locked bool
	isLocked := func() bool { return t.number <= s.Replica.Tips().Locked.Seq }
	err := s.search(ctx, func() bool {
		// The client may have the number from a node that is a moment ahead of this one.
		locked = t.number <= s.Replica.Tips().Shown.Seq+1 && s.await(ctx, briefWait, isLocked)
		return locked
	})
	if !locked {
		return nil, err
	}
	header, err := s.Replica.Header(t.number)
	if err != nil || t.hash != nil && *t.hash != blockHash(header.Seq, header.Hash) {
		return nil, err
	}
	return header, nil
}
