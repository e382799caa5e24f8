package chain

import (
	"bytes"
	"crypto/sha256"
	"fmt"
)

// listsBytes is how much of Header.Contents stands for the lists in every version. With [Rules.AccountKeys] the rest stands for the signers.
// They are not in the receipts' leaves, so a till that knows nothing of added keys can still verify what one pays.
const listsBytes = 16

// Commit sets the fields whose meaning depends on the version of the header's epoch, given [Partial.ListsHash] and the receipts.
// It leaves the extension alone. That depends on the state, so whoever has executed the receipts sets and checks it.
func (h *Header) Commit(lists Hash, receipts []Receipt, version Protocol) {
	rules := version.Rules()
	h.Version, h.Contents = 0, lists
	if rules.AccountKeys {
		signers := signersHash(receipts)
		copy(h.Contents[listsBytes:], signers[:])
	}
	if rules.VersionedHeaders {
		h.Version = uint8(version)
	}
}

// CheckCommitments fails unless the header is what Commit gives for these receipts, whatever its lists, and the version allows so many.
func (h *Header) CheckCommitments(receipts []Receipt, version Protocol) error {
	want, rules := Header{}, version.Rules()
	want.Commit(h.Contents, receipts, version)
	switch {
	case h.Version != want.Version || !rules.Slices && h.Extension != want.Extension || len(receipts) > rules.PartialPayments:
		return fmt.Errorf("%w: partial block %d is not one of version %d", ErrMalformed, h.Seq, version)
	case h.Contents != want.Contents || !rules.AccountKeys && signersHash(receipts) != (Hash{}):
		return fmt.Errorf("%w: the signers in partial block %d differ from its header", ErrMalformed, h.Seq)
	}
	return nil
}

// signersHash is zero if only first keys have signed.
func signersHash(receipts []Receipt) (sum Hash) {
	var rows []byte
	for i := range receipts {
		if r := &receipts[i]; r.HasSigner() {
			if rows == nil {
				rows = []byte{byte(TagSigners)}
			}
			rows = append(be.AppendUint32(rows, uint32(i)), r.Signer[:]...)
		}
	}
	if rows != nil {
		sum = sha256.Sum256(rows)
	}
	return sum
}

// HasLists reports whether the header commits to the refs and marks of a partial block.
func (h *Header) HasLists(p *Partial) bool {
	lists := p.ListsHash()
	return bytes.Equal(h.Contents[:listsBytes], lists[:listsBytes])
}
