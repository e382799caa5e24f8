package history

import (
	"time"

	"kestrel/api"
	"kestrel/chain"
)

// A Record is a pointer to one of the types that a Kind names.
type Record interface{ Kind() Kind }

// A Kind names a type of record. The values are part of the file format.
type Kind uint8

// The kinds. kindEnd closes a file, and is never shown to callers.
const (
	kindEnd Kind = iota
	KindRun
	KindSend
	KindSubscribed
	KindEvent
	KindAnswer
	KindBalance
	KindTip
	KindFault
	KindOpening
	KindPartial
	KindEpochs
	KindLater
	KindUnsubscribed
	KindProven
	KindGovernance
	KindEvidence
	KindAbsence
)

var kinds = []struct {
	name  string
	blank func() Record
}{
	KindRun:        {"run", func() Record { return new(Run) }},
	KindSend:       {"send", func() Record { return new(Send) }},
	KindSubscribed: {"subscribed", func() Record { return new(Subscribed) }},
	KindEvent:      {"event", func() Record { return new(Event) }},
	KindAnswer:     {"answer", func() Record { return new(Answer) }},
	KindBalance:    {"balance", func() Record { return new(Balance) }},
	KindTip:        {"tip", func() Record { return new(Tip) }},
	KindFault:      {"fault", func() Record { return new(Fault) }},
	KindOpening:    {"opening", func() Record { return new(Opening) }},
	KindPartial:    {"partial", func() Record { return new(Partial) }},
	KindEpochs:     {"epochs", func() Record { return new(Epochs) }},
	KindLater:      {"later", func() Record { return new(Later) }},

	KindUnsubscribed: {"unsubscribed", func() Record { return new(Unsubscribed) }},
	KindProven:       {"proven", func() Record { return new(Proven) }},
	KindGovernance:   {"governance", func() Record { return new(Governance) }},
	KindEvidence:     {"evidence", func() Record { return new(Evidence) }},
	KindAbsence:      {"absence", func() Record { return new(Absence) }},
}

// A Run describes the network, and the host whose clock gave the history's times.
type Run struct {
	Host    string        `json:"host"`
	Genesis chain.Genesis `json:"genesis"`
	Start   time.Time     `json:"start"`
	// ChainAhead is how far chain time was ahead of the host's clock at the start. It is never
	// measured again, so it cannot excuse a chain whose time departs from elapsed time later.
	ChainAhead Offset `json:"chain_ahead,omitzero"`
}

// An Exchange is one request and its reply.
type Exchange struct {
	Node string `json:"node"`
	// Far says that the client was at another site than the node, so its traffic shared any squeezed link between them.
	Far bool `json:"far,omitzero"`
	// ClientSite goes with Far.
	ClientSite uint32 `json:"client_site,omitzero"`
	// Asked is no later than the request left, and Answered no earlier than the reply came.
	Asked    time.Time `json:"asked"`
	Answered time.Time `json:"answered"`
}

// A Send is one kestrel_send. With neither Reply nor Error, its reply was lost.
type Send struct {
	Exchange
	ID    chain.ID        `json:"id"`
	Lane  chain.Validator `json:"lane"`
	Nonce uint64          `json:"nonce"`
	// Invalid says that the payment was made bad on purpose, so a refusal is right.
	// A payment that merely overdraws, repeats another or has expired is not invalid.
	Invalid bool       `json:"invalid,omitzero"`
	Reply   *Reply     `json:"reply,omitempty"`
	Error   *api.Error `json:"error,omitempty"`
	// Grant is the purchase that adds the key which signed, if the send was denied. Another host may have sent that one.
	Grant *chain.ID `json:"grant,omitempty"`
}

// An Answer is one kestrel_payment.
type Answer struct {
	Exchange
	// LastSlot is the question's, or zero.
	LastSlot chain.Slot `json:"last_slot,omitzero"`
	Reply    *Reply     `json:"reply"`
}

// A Balance is one kestrel_balance.
type Balance struct {
	Exchange
	// NotBefore is the question's.
	NotBefore uint64      `json:"not_before,omitzero"`
	Result    api.Balance `json:"result"`
}

// A Proven is one kestrel_payment that asked for a proof, with its whole result.
type Proven struct {
	Exchange
	Result api.Payment `json:"result"`
}

// An Absence is one kestrel_absence about a purchase, that gave a proof.
type Absence struct {
	Exchange
	ID     chain.ID    `json:"id"`
	Result api.Absence `json:"result"`
}

// A Governance is one kestrel_governance.
type Governance struct {
	Exchange
	Result api.Governance `json:"result"`
}

// An Evidence is one kestrel_evidence.
type Evidence struct {
	Exchange
	Result api.EvidenceList `json:"result"`
}

// A Tip is one kestrel_status.
type Tip struct {
	Exchange
	Result api.Status `json:"result"`
}

// Subscribed is one kestrel_subscribe that succeeded. A subscriber keeps its
// number and its filter as it moves between nodes with its cursor; without a
// cursor it starts afresh. Events of its old subscription are not recorded after this.
type Subscribed struct {
	Exchange
	Subscriber uint32              `json:"subscriber"`
	Params     api.SubscribeParams `json:"params"`
	Result     api.Subscription    `json:"result"`
}

// Unsubscribed is the end of a subscriber's latest subscription, whichever side ended it.
type Unsubscribed struct {
	Subscriber uint32    `json:"subscriber"`
	At         time.Time `json:"at"`
}

// A Fault is something that was done to nodes on purpose.
type Fault struct {
	// Do is as in a scenario: kill, reboot, wipe, rewind, pause, stall, isolate, mute, vanish, delay, throttle, squeeze, slow, loss, clock, rekey or replace.
	Do string `json:"do"`
	// Nodes are the targets, with "proposer" and the like resolved.
	Nodes []string `json:"nodes"`
	// From is no later than it began. Until is when it was undone, or zero if it never was.
	From  time.Time `json:"from"`
	Until time.Time `json:"until,omitzero"`
	// RecoversWithin, if stated, is how long after Until its nodes may need, in place of the usual time.
	RecoversWithin Offset `json:"recovers_within,omitzero"`
	// Offset goes with DoClock, and with nothing else.
	Offset Offset `json:"offset,omitzero"`
	// By is what a delay or a slow node adds, and Mbit what a throttle or a squeeze leaves. They may be unknown.
	By   Offset  `json:"by,omitzero"`
	Mbit float64 `json:"mbit,omitzero"`
	// Site is that of a squeeze.
	Site uint32 `json:"site,omitzero"`
}

// The faults that the checker tells apart from the rest.
const (
	DoKill     = "kill"
	DoReboot   = "reboot"
	DoWipe     = "wipe"
	DoRewind   = "rewind"
	DoIsolate  = "isolate"
	DoClock    = "clock"
	DoDelay    = "delay"
	DoThrottle = "throttle"
	DoSqueeze  = "squeeze"
	DoSlow     = "slow"
	DoLoss     = "loss"
	DoRekey    = "rekey"
	DoReplace  = "replace"
	DoVanish   = "vanish"
	DoOmit     = "omit"
	DoStall    = "stall"
)

// StartsProcesses reports whether the fault ends with its nodes' being started.
func (f *Fault) StartsProcesses() bool {
	return f.Do == DoKill || f.Do == DoReboot || f.Do == DoWipe || f.Do == DoRewind || f.Do == DoReplace
}

// An Offset is how far a clock is ahead. As text it is "4s" or "-1h".
type Offset time.Duration

// MarshalText implements encoding.TextMarshaler.
func (o Offset) MarshalText() ([]byte, error) { return []byte(time.Duration(o).String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (o *Offset) UnmarshalText(text []byte) error {
	parsed, err := time.ParseDuration(string(text))
	*o = Offset(parsed)
	return err
}

// An Opening is a piece of the genesis's accounts file.
type Opening struct {
	Rows chain.Bytes `json:"rows"`
}

// A Later record lists some of the accounts that a devnet opened before its first block, in order.
// The treasury paid each its balance. It comes before the partial blocks.
type Later struct {
	Treasury  chain.Address `json:"treasury"`
	Balance   chain.Amount  `json:"balance"`
	Addresses chain.Bytes   `json:"addresses"`
}

// Epochs holds the encoded chain.EpochProofs of every epoch after the first. It comes before the partial blocks.
type Epochs struct {
	Proofs chain.Bytes `json:"proofs"`
}

// A Partial is one partial block of the final chain, as a node served it.
type Partial struct {
	Header      chain.Header       `json:"header"`
	Certificate *chain.Certificate `json:"certificate,omitempty"`
	Marks       []chain.Mark       `json:"marks"`
	SubBlocks   []chain.Bytes      `json:"sub_blocks,omitempty"`
	// Outcomes is empty if the block was fetched without receipts.
	Outcomes []chain.Outcome `json:"outcomes,omitempty"`
	// Reasons has one entry for each of the Outcomes that is a decline.
	Reasons []chain.Reason `json:"reasons,omitempty"`
	// Anchor is set in the partial block that closes a block.
	Anchor *chain.Anchor `json:"anchor,omitempty"`
}

// AddReceipt notes the next receipt's outcome, and its reason if it has one.
func (p *Partial) AddReceipt(r *chain.Receipt) {
	if p.Outcomes = append(p.Outcomes, r.Outcome); r.Reason != 0 {
		p.Reasons = append(p.Reasons, r.Reason)
	}
}

// Kind implements Record.
func (*Run) Kind() Kind { return KindRun }

// Kind implements Record.
func (*Send) Kind() Kind { return KindSend }

// Kind implements Record.
func (*Subscribed) Kind() Kind { return KindSubscribed }

// Kind implements Record.
func (*Event) Kind() Kind { return KindEvent }

// Kind implements Record.
func (*Answer) Kind() Kind { return KindAnswer }

// Kind implements Record.
func (*Balance) Kind() Kind { return KindBalance }

// Kind implements Record.
func (*Tip) Kind() Kind { return KindTip }

// Kind implements Record.
func (*Fault) Kind() Kind { return KindFault }

// Kind implements Record.
func (*Opening) Kind() Kind { return KindOpening }

// Kind implements Record.
func (*Partial) Kind() Kind { return KindPartial }

// Kind implements Record.
func (*Epochs) Kind() Kind { return KindEpochs }

// Kind implements Record.
func (*Later) Kind() Kind { return KindLater }

// Kind implements Record.
func (*Unsubscribed) Kind() Kind { return KindUnsubscribed }

// Kind implements Record.
func (*Proven) Kind() Kind { return KindProven }

// Kind implements Record.
func (*Absence) Kind() Kind { return KindAbsence }

// Kind implements Record.
func (*Governance) Kind() Kind { return KindGovernance }

// Kind implements Record.
func (*Evidence) Kind() Kind { return KindEvidence }
