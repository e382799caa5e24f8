package chain

import "fmt"

// A Table is a family of records with one meaning. Its number is part of the protocol.
type Table uint8

// A TableInfo is a table's row in tables.
type TableInfo struct {
	Name string
	// ByAccount says that each key begins with the address of the account that its record is about.
	ByAccount bool
	// Expire, if not nil, is called once for each record with an owner that has outlived its deadline, just after the
	// ledger has removed it. It cannot call [Ledger.Post], and all else that it does takes effect.
	Expire func(Ledger, Record)
}

var tables = [256]TableInfo{
	FreezesTable:  {Name: "freezes", ByAccount: true},
	StandingTable: {Name: "standing", ByAccount: true},
	HoldsTable:    {Name: "hold", Expire: expireHold},
	KeyringsTable: {Name: "keyrings", ByAccount: true},
	KeysTable:     {Name: "keys", ByAccount: true},
	OriginsTable:  {Name: "origins", ByAccount: true},

	HaltsTable:      {Name: "halts"},
	RequestTable:    {Name: "request"},
	CancelsTable:    {Name: "cancelled_request"},
	FencesTable:     {Name: "fence"},
	CodeFencesTable: {Name: "code_fence", ByAccount: true},
	PayoutTable:     {Name: "payout", ByAccount: true},
	PayoutRowTable:  {Name: "payout_row"},

	RefundBooksTable: {Name: "refund_books", ByAccount: true},
	RefundRootsTable: {Name: "refund_roots", ByAccount: true},

	HomesTable:      {Name: "home", ByAccount: true},
	AdmissionsTable: {Name: "admission", ByAccount: true},
}

// RegisterTable adds a table, so that a test can try one that the protocol lacks. Call it only from an init function.
func RegisterTable(t Table, info TableInfo) {
	if tables[t].Name != "" {
		panic(fmt.Sprintf("chain: the table %d is taken", t))
	}
	tables[t] = info
}

// Info returns the table's row, which is zero if there is no such table.
func (t Table) Info() TableInfo { return tables[t] }

// The bounds on a record, in bytes.
const (
	MaxRecordKey   = 62
	MaxRecordValue = 2048
	// RecordOverhead is what a record takes beside its key and its value.
	RecordOverhead = 4 + 1 + 1 + len(Address{}) + 2
)

// A RecordKey names a record among those of all tables. It can be compared with ==.
// Its text form is 0x and the hexadecimal digits of the table's number and the key's bytes.
type RecordKey struct {
	// encoded holds the number of the key's bytes, the table, and those bytes.
	encoded [2 + MaxRecordKey]byte
}

// Key returns the key that consists of the parts, which have at most MaxRecordKey bytes in all.
func (t Table) Key(parts ...[]byte) (key RecordKey) {
	size := 0
	for _, part := range parts {
		size += copy(key.encoded[2+size:][:len(part)], part)
	}
	key.encoded[0], key.encoded[1] = byte(size), byte(t)
	return key
}

// Table returns the table that the key belongs to.
func (k RecordKey) Table() Table { return Table(k.encoded[1]) }

// Bytes returns the parts that the key was made from.
func (k RecordKey) Bytes() []byte { return k.encoded[2:][:k.encoded[0]] }

// Account returns the account that the key's record is about, if the key shows that.
func (k RecordKey) Account() (_ Address, named bool) {
	if !k.Table().Info().ByAccount || len(k.Bytes()) < len(Address{}) {
		return Address{}, false
	}
	return Address(k.Bytes()), true
}

// Encoded returns the key as a record's encoding has it, without a copy.
func (k *RecordKey) Encoded() []byte { return k.encoded[:2+k.encoded[0]] }

// Append appends what Encoded returns.
func (k RecordKey) Append(b []byte) []byte { return append(b, k.Encoded()...) }

func (k RecordKey) String() string { return string(appendHex(nil, k.encoded[1:2+k.encoded[0]])) }

// MarshalText implements encoding.TextMarshaler.
func (k RecordKey) MarshalText() ([]byte, error) { return []byte(k.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *RecordKey) UnmarshalText(text []byte) error {
	var b Bytes
	if err := b.UnmarshalText(text); err != nil {
		return err
	}
	if len(b) == 0 || len(b) > 1+MaxRecordKey {
		return fmt.Errorf("%w: a record's key is the byte of its table, and then at most %d more", ErrMalformed, MaxRecordKey)
	}
	*k = Table(b[0]).Key(b[1:])
	return nil
}

// A Record is a small piece of state that outlasts the payment which wrote it, such as a hold or an account's key.
type Record struct {
	Key RecordKey `json:"key"`
	// Owner is the account that answers for the record's size: see [ReservesFor].
	// It is zero, and the record is free, only if the ledger itself or an act wrote it, or if it expires as soon as a purchase does.
	Owner Address `json:"owner"`
	// Deadline, unless it is zero, is the second from which the record reads as absent.
	Deadline Expiry `json:"deadline,omitzero"`
	Value    Bytes  `json:"value"`
}

// Expired reports whether the record's deadline has passed in a slot.
func (r *Record) Expired(slot Slot) bool { return r.Deadline != 0 && r.Deadline <= slot.Second() }

// Size returns the length of the record's encoding.
func (r *Record) Size() int { return RecordOverhead + int(r.Key.encoded[0]) + len(r.Value) }

// Append appends the record's encoding.
func (r *Record) Append(b []byte) []byte {
	b = append(append(be.AppendUint32(b, uint32(r.Deadline)), r.Key.Encoded()...), r.Owner[:]...)
	return append(be.AppendUint16(b, uint16(len(r.Value))), r.Value...)
}

// Read reads what Append wrote. It does not copy the value.
func (r *Record) Read(d *Decoder) {
	r.Deadline = Expiry(d.Uint32())
	size, table := int(d.Uint8()), Table(d.Uint8())
	d.Require(size <= MaxRecordKey, "a record's key is too long")
	r.Key = table.Key(d.Take(size))
	d.Fill(r.Owner[:])
	size = int(d.Uint8())<<8 | int(d.Uint8())
	d.Require(size <= MaxRecordValue, "a record's value is too long")
	r.Value = d.Take(size)
}

// SweptAfter returns how many expired records with an owner a partial block removes after so many payments, beside one for each that those created.
// A sweep holds a partial block up about as long as two payments do, so a quiet chain has time for more.
func SweptAfter(payments int) int { return max(6144-payments/2, 2048) }

// Records is the part of a [Ledger] that holds records.
type Records interface {
	// Record returns a record, unless there is none or it has expired. Its value must be neither changed nor kept.
	Record(RecordKey) (Record, bool)
	// Put creates or replaces a record, and copies its value. A deadline that has passed counts as the next second.
	Put(Record)
	// Delete removes a record that has not expired, if there is one. It does not call [TableInfo.Expire].
	Delete(RecordKey)
	// Buffer returns an empty slice with room for a value, to append to and pass to the next Put.
	Buffer() []byte
}
