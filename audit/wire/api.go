package wire

// Network is the answer to kestrel_network.
type Network struct {
	ChainID Bytes `json:"chain_id,omitzero"`
	Genesis struct {
		Validators   []Bytes `json:"validators"`
		Supply       uint64  `json:"supply,string"`
		Reserve      uint64  `json:"reserve,string"`
		FreePerDay   uint64  `json:"free_accounts_per_day"`
		Operators    []Bytes `json:"operators,omitzero"`
		AccountsHash Bytes   `json:"accounts_hash"`
		FileHash     Bytes   `json:"file_hash"`
	} `json:"genesis,omitzero"`
	Later [][]Bytes `json:"-"` // the committees from epoch 1 on, as the checker derives them from the acts
}

// Params has the parameters of every method.
type Params struct {
	Payment   Bytes   `json:"payment,omitzero"`
	ID        Bytes   `json:"id,omitzero"`
	LastSlot  uint64  `json:"last_slot,omitzero"`
	Wait      string  `json:"wait,omitzero"`
	TimeoutMS int64   `json:"timeout_ms,omitzero"`
	Proof     bool    `json:"proof,omitzero"`
	NotBefore uint64  `json:"not_before,omitzero"`
	Account   Bytes   `json:"account,omitzero"`
	Level     string  `json:"level,omitzero"`
	Number    uint64  `json:"number,omitzero"`
	SubBlocks bool    `json:"sub_blocks,omitzero"`
	Cursor    string  `json:"cursor,omitzero"`
	Accounts  []Bytes `json:"accounts,omitzero"`
	Share     *Share  `json:"share,omitzero"`
	Signed    bool    `json:"signed,omitzero"`
	Quiet     bool    `json:"quiet,omitzero"`
}

// Share selects receipts by payee.
type Share struct {
	Index int `json:"index"`
	Of    int `json:"of"`
}

// Result has the members of every method's answer that the audit reads.
type Result struct {
	Network
	AsOf       Position    `json:"as_of"`
	ID         Bytes       `json:"id,omitzero"`
	State      string      `json:"state,omitzero"`
	Acceptance *Acceptance `json:"acceptance,omitzero"`
	Receipt    *Receipt    `json:"receipt,omitzero"`
	Proof      *Proof      `json:"proof,omitzero"`
	Balance    uint64      `json:"balance,string,omitzero"`
	Held       uint64      `json:"held,string,omitzero"`
	Locked     Position    `json:"locked,omitzero"`
	Final      Position    `json:"final,omitzero"`
	Proposer   int         `json:"proposer,omitzero"`
	Level      string      `json:"level,omitzero"`
	Partials   []Partial   `json:"partials,omitzero"`
	Anchor     *Anchor     `json:"anchor,omitzero"`
	Evidence   []any       `json:"evidence,omitzero"`
	Cursor     string      `json:"cursor,omitzero"`
	Epoch      uint64      `json:"epoch,omitzero"`
	Governance *Governance `json:"governance,omitzero"`
}

// Error is a node's error.
type Error struct {
	Message string `json:"message"`
	Data    struct {
		Reason  string   `json:"reason"`
		Scope   string   `json:"scope,omitzero"`
		Refused bool     `json:"refused,omitzero"`
		AsOf    Position `json:"as_of,omitzero"`
	} `json:"data"`
}

// Position names a partial block. Only an as_of has Stale.
type Position struct {
	Seq   uint64 `json:"seq"`
	Block uint64 `json:"block,omitzero"`
	Hash  Bytes  `json:"hash,omitzero"`
	Stale bool   `json:"stale,omitzero"`
}

// Mark orders a lane's sub-blocks.
type Mark struct {
	Epoch  uint64 `json:"epoch"`
	Number uint64 `json:"number"`
}

// Above says whether m comes after other.
func (m Mark) Above(other Mark) bool {
	return m.Epoch > other.Epoch || m.Epoch == other.Epoch && m.Number > other.Number
}

// Acceptance names the sub-block that took a send.
type Acceptance struct {
	Lane     int    `json:"lane"`
	Mark     Mark   `json:"mark"`
	LastSlot uint64 `json:"last_slot"`
}

// Receipt is one execution of a payment, and its place.
type Receipt struct {
	Purchase
	Signer  Bytes  `json:"signer,omitzero"`
	ID      Bytes  `json:"id"`
	Lane    int    `json:"lane"`
	Outcome string `json:"outcome"`
	Reason  string `json:"reason,omitzero"`
	Seq     uint64 `json:"seq"`
	Index   int    `json:"index"`
	Time    uint64 `json:"time"`
}

// Header is a partial block's signed header.
type Header struct {
	Seq        uint64 `json:"seq"`
	Block      uint64 `json:"block"`
	Part       int    `json:"part"`
	Closes     bool   `json:"closes"`
	Slot       uint64 `json:"slot"`
	Term       uint64 `json:"term"`
	Index      uint64 `json:"index"`
	Next       int    `json:"next"`
	Parent     Bytes  `json:"parent"`
	Ancestors  Bytes  `json:"ancestors"`
	Contents   Bytes  `json:"contents"`
	Count      uint64 `json:"count"`
	Receipts   Bytes  `json:"receipts"`
	StateBlock uint64 `json:"state_block"`
	StateRoot  Bytes  `json:"state_root"`
	Signature  Bytes  `json:"signature"`
	Hash       Bytes  `json:"hash"`
}

// Certificate is a ballot with its votes.
type Certificate struct {
	Term  uint64 `json:"term"`
	Seq   uint64 `json:"seq"`
	Hash  Bytes  `json:"hash"`
	Votes []struct {
		Voter     int   `json:"voter"`
		Signature Bytes `json:"signature"`
	} `json:"votes"`
}

// Anchor proves a level for its first header.
type Anchor struct {
	Headers     []Header     `json:"headers"`
	Certificate *Certificate `json:"certificate,omitzero"`
}

// Proof proves a receipt, or a page of balances.
type Proof struct {
	Anchor
	Index uint64  `json:"index"`
	Path  []Bytes `json:"path"`

	Page []struct {
		Address     Bytes  `json:"address"`
		Balance     uint64 `json:"balance,string"`
		Nonce       uint64 `json:"nonce"`
		HasStanding bool   `json:"has_standing,omitzero"`
	} `json:"page,omitzero"`
	Standing  *RecordPath `json:"standing,omitzero"`
	PageIndex uint64      `json:"page_index,omitzero"`
	State     struct {
		Closing        Bytes  `json:"closing"`
		Accounts       uint64 `json:"accounts"`
		Replay         Bytes  `json:"replay"`
		Governance     Bytes  `json:"governance"`
		MarksStandings bool   `json:"marks_standings"`
	} `json:"state,omitzero"`
}

// Partial is one part of a block.
type Partial struct {
	Header    Header  `json:"header"`
	SubBlocks []Bytes `json:"sub_blocks,omitzero"`
}

// Event is what a subscription delivers.
type Event struct {
	Type       string    `json:"type"`
	Position   Position  `json:"position"`
	Cursor     string    `json:"cursor"`
	Stale      bool      `json:"stale,omitzero"`
	Incomplete bool      `json:"incomplete,omitzero"`
	Skipped    uint64    `json:"skipped,omitzero"`
	Receipts   []Receipt `json:"receipts,omitzero"`
	Header     *Header   `json:"header,omitzero"`
}
