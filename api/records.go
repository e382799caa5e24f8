package api

import (
	"slices"

	"kestrel/chain"
)

// MaxRecordKeys is the most keys that one call may ask for.
const MaxRecordKeys = 256

// RecordsParams asks for some records. The level is final unless given. Only a single final record has a proof.
type RecordsParams struct {
	Keys      []chain.RecordKey `json:"keys"`
	Level     chain.Level       `json:"level,omitzero"`
	Proof     bool              `json:"proof,omitzero"`
	NotBefore uint64            `json:"not_before,omitzero"`
	// Owner, unless it is zero, leaves out the payouts' rows of all other accounts. A node whose status is Limited needs it for rows.
	Owner chain.Address `json:"owner,omitzero"`
	// Logins are those of keys of the accounts concerned, for a node whose status is Limited.
	Logins []string `json:"logins,omitempty"`
}

// Records lists those of the records that exist and have not expired, in the order of
// their keys. AsOf is the node's latest partial block at that level.
type Records struct {
	Records []chain.Record     `json:"records"`
	Level   chain.Level        `json:"level"`
	Proof   *chain.RecordProof `json:"proof,omitempty"`
	AsOf    AsOf               `json:"as_of"`
}

// Find returns the record with a key, if it is among them.
func (r Records) Find(key chain.RecordKey) (chain.Record, bool) {
	if i := slices.IndexFunc(r.Records, func(record chain.Record) bool { return record.Key == key }); i >= 0 {
		return r.Records[i], true
	}
	return chain.Record{}, false
}
