package chain

// StandingTable has a record for each account whose [Standing] is not zero. Its key is the address. Only the ledger writes it.
const StandingTable Table = 0

// Flags say that an account's payments need more than its balance. A payment between accounts without any looks up no record.
type Flags uint8

// KeepsReserves is set while [Standing.Reserves] is above zero. The other flags belong to the kinds that set them.
const KeepsReserves Flags = 1 << 7

// A Standing is what the ledger knows of an account beyond its row.
type Standing struct {
	// Held is the money that the account owns beside its balance, and cannot spend.
	Held Amount `json:"held"`
	// Stored is the size of the records that it owns.
	Stored uint64 `json:"stored"`
	// Reserves is how many times [Governance.Reserve] it must keep in its balance for those.
	Reserves uint32 `json:"reserves"`
	Flags    Flags  `json:"flags"`
}

// Append appends the value of the standing's record.
func (s *Standing) Append(b []byte) []byte {
	b = be.AppendUint64(be.AppendUint64(b, uint64(s.Held)), s.Stored)
	return append(be.AppendUint32(b, s.Reserves), byte(s.Flags))
}

// Read reads what Append wrote.
func (s *Standing) Read(d *Decoder) {
	s.Held, s.Stored, s.Reserves, s.Flags = Amount(d.Uint64()), d.Uint64(), d.Uint32(), Flags(d.Uint8())
}

// The terms of [ReservesFor], in bytes.
const (
	mostFreeBytes   = 16 << 20
	halvings        = 64
	bytesPerReserve = 2 << 10
)

// ReservesFor returns how many times [Governance.Reserve] an account must keep in order to own records
// of this size, when those of all accounts have the total size. The money is never taken from it.
//
// Each account has 16 MiB for free, and that halves with each 64th of the limit. So in ordinary times nobody meets
// the rule. By default, filling the 2 GiB that can be had for free takes half a million accounts, and then costs others one reserve for each 2 KiB.
func ReservesFor(owned, total uint64, limit RecordLimit) uint32 {
	return uint32((owned - min(owned, FreeBytes(total, limit)) + bytesPerReserve - 1) / bytesPerReserve)
}

// FreeBytes returns the size of the records that an account can own without a reserve: see [ReservesFor].
func FreeBytes(total uint64, limit RecordLimit) uint64 {
	return mostFreeBytes >> (total / (limit.Bytes() / halvings))
}

// Accounts is the part of a [Ledger] that holds the accounts' standings.
type Accounts interface {
	// Available returns an account's balance, and whether the account exists.
	Available(Address) (Amount, bool)
	// CheckPayees returns why paying these parts, in order, would be declined for the sake of a payee, or zero.
	CheckPayees([]Part) Reason
	// Release moves held money back to its account's balance.
	Release(Address, Amount)
	Flags(Address) Flags
	// SetFlags sets all flags but KeepsReserves. If the account does not exist, the payment is declined.
	SetFlags(Address, Flags)
	// Open opens an account, unless it exists. It asks for no reserve, so only acts may use it.
	Open(Address)
}
