package client

import (
	"encoding/json"
	"errors"
	"slices"

	"kestrel/api"
	"kestrel/chain"
)

// A tapState is where a till stands with one purchase. testdata/taps.txt has the transitions, which the tills of all libraries share.
type tapState uint8

const (
	// tapGone is not in the store.
	tapGone tapState = iota
	// tapSending has a card's tap to send.
	tapSending
	// tapShown has a receipt that the shop may have seen, and that is not final.
	tapShown
	// tapRefused has no card left, and only waits for a proof.
	tapRefused
	// tapDeclined is settled, and saved only so that the next tap is another attempt.
	tapDeclined
)

// A tapRecord is what a till saves of one purchase. The cards of one account can all sign the same.
type tapRecord struct {
	// taps has the latest first. Only a last one that is left can be Denied or Declined.
	taps  []CardTap
	shown *Receipt
}

func (r tapRecord) state() tapState {
	switch {
	case len(r.taps) == 0:
		return tapGone
	case r.taps[0].Declined:
		return tapDeclined
	case r.shown != nil:
		return tapShown
	case r.taps[0].Denied:
		return tapRefused
	}
	return tapSending
}

// tapExtras are the members that a till adds to the saved form of the latest tap.
type tapExtras struct {
	Earlier []CardTap     `json:"earlier,omitempty"`
	Shown   *savedReceipt `json:"shown,omitempty"`
}

type savedReceipt struct {
	Receipt api.Receipt         `json:"receipt"`
	Proof   *chain.ReceiptProof `json:"proof"`
	Locked  bool                `json:"locked,omitempty"`
}

func (r tapRecord) encode() ([]byte, error) {
	latest, err := r.taps[0].saved()
	if err != nil {
		return nil, err
	}
	extras := tapExtras{Earlier: r.taps[1:]}
	if r.shown != nil {
		extras.Shown = &savedReceipt{r.shown.Receipt, r.shown.Proof, r.shown.Level >= chain.Locked}
	}
	return json.Marshal(struct {
		savedTap
		tapExtras
	}{latest, extras})
}

func decodeTapRecord(id chain.ID, text []byte) (tapRecord, error) {
	if len(text) == 0 {
		return tapRecord{}, errors.New("the saved tap cannot be read")
	}
	var latest CardTap
	var extras tapExtras
	if err := errors.Join(json.Unmarshal(text, &latest), json.Unmarshal(text, &extras)); err != nil {
		return tapRecord{}, err
	}
	r := tapRecord{taps: append([]CardTap{latest}, extras.Earlier...)}
	if extras.Shown != nil {
		r.shown = &Receipt{Receipt: extras.Shown.Receipt, Level: chain.Provisional, Proof: extras.Shown.Proof}
		if extras.Shown.Locked {
			r.shown.Level = chain.Locked
		}
	}
	if slices.ContainsFunc(r.taps, func(tap CardTap) bool { return tap.Purchase.ID() != id }) {
		return tapRecord{}, ErrAltered
	}
	return r, nil
}

// partialBlockOf returns zero for a receipt without a header.
func partialBlockOf(r *Receipt) chain.Hash {
	if r.Proof == nil || len(r.Proof.Headers) == 0 {
		return chain.Hash{}
	}
	return r.Proof.Headers[0].Hash
}

// A tapDoubt is why a till cannot tell a tap's fate. The shop hears of each once, until there is other news.
type tapDoubt uint8

const (
	noDoubt tapDoubt = iota
	nodesCannotSay
	chainHasEnded
)

// A tapMachine decides what a till saves and reports of one purchase. It asks no node, and is not safe for concurrent use.
//
// What a restart must know is saved before the shop hears of it, and what a restart may forget only afterwards.
type tapMachine struct {
	tapRecord
	id    chain.ID
	store TapStore
	// level is that of the receipt which the shop has last heard of, since the till was opened.
	level chain.Level
	doubt tapDoubt
	// retapped says that a card has signed since the latest event was made.
	retapped bool
}

func (m *tapMachine) save(r tapRecord) error {
	text, err := r.encode()
	if err == nil {
		err = m.store.Save(m.id, text)
	}
	if err == nil {
		m.tapRecord = r
	}
	return err
}

// add makes a tap the one to send. Those of other cards stay, in case it is refused.
func (m *tapMachine) add(tap CardTap) error {
	others := slices.DeleteFunc(slices.Clone(m.taps), func(old CardTap) bool { return old.Denied || old.Declined || old.Card == tap.Card })
	if err := m.save(tapRecord{append([]CardTap{tap}, others...), m.shown}); err != nil {
		return err
	}
	m.doubt, m.retapped = noDoubt, true
	return nil
}

// tapNews is a step or an error from the nodes, which were last sent a tap.
type tapNews struct {
	sent CardTap
	step Progress
	err  error
}

// hear returns the next event that the news calls for, if any. Call told once the shop has had it.
// If it is a revocation that the news only implies, again is true, and the news must then be heard once more.
func (m *tapMachine) hear(news tapNews) (event *TapEvent, again bool) {
	m.retapped = false
	if m.isRevokedBy(news) {
		return &TapEvent{Tap: m.taps[0], Progress: Progress{Revoked: m.shown}}, news.step.Revoked == nil
	}
	settles, tell := news.step.Level >= chain.Final || neverExecutes(news.err), false
	switch {
	case settles:
		tell = true
	case refusesTap(news.err):
		tell = m.shown == nil && m.giveUp(news.sent)
	case news.err != nil:
		tell = m.noteDoubt(news.err)
	case news.step.Revoked == nil:
		tell = m.show(news.step.Receipt)
	}
	if !tell {
		return nil, false
	}
	return &TapEvent{Tap: m.taps[0], Progress: news.step, Err: news.err, Settled: settles}, false
}

// isRevokedBy takes a node's word against a provisional receipt, unless that is another one: the node may be on a dead branch.
func (m *tapMachine) isRevokedBy(news tapNews) bool {
	switch {
	case m.shown == nil:
		return false
	case news.step.Revoked != nil:
		return m.shown.Level < chain.Locked && partialBlockOf(news.step.Revoked) == partialBlockOf(m.shown)
	case news.err != nil:
		return neverExecutes(news.err) || m.shown.Level < chain.Locked && refusesTap(news.err)
	}
	return news.step.Level >= chain.Locked && partialBlockOf(&news.step.Receipt) != partialBlockOf(m.shown)
}

// show reports whether a receipt that is not final is news. If the store fails, the shop waits for the final one.
func (m *tapMachine) show(receipt Receipt) bool {
	if m.shown != nil && (partialBlockOf(&receipt) != partialBlockOf(m.shown) || receipt.Level < m.shown.Level || receipt.Level <= m.level && m.doubt == noDoubt) {
		return false
	}
	if (m.shown == nil || receipt.Level > m.shown.Level) && m.save(tapRecord{m.taps, &receipt}) != nil {
		return false
	}
	m.shown, m.level, m.doubt = &receipt, receipt.Level, noDoubt
	return true
}

// giveUp reports whether no tap is left. A shop that hears so takes another payment, so no restart may send this one.
func (m *tapMachine) giveUp(refused CardTap) bool {
	left := slices.DeleteFunc(slices.Clone(m.taps), func(tap CardTap) bool { return tap.signature == refused.signature })
	if len(left) > 0 {
		_ = m.save(tapRecord{taps: left})
		m.taps = left // If the store has failed, a restart only tries it once more.
		return false
	}
	refused.Denied = true
	return m.save(tapRecord{taps: []CardTap{refused}}) == nil
}

func (m *tapMachine) noteDoubt(err error) (isNews bool) {
	doubt := nodesCannotSay
	if errors.Is(err, ErrEnded) {
		doubt = chainHasEnded
	}
	isNews, m.doubt = doubt > m.doubt, max(doubt, m.doubt)
	return isNews
}

// told notes that the shop has had an event. If the store fails, that comes again after a restart.
func (m *tapMachine) told(event *TapEvent) {
	decline, declined := errors.AsType[*DeclinedError](event.Err)
	switch {
	case event.Revoked != nil:
		m.shown, m.level, m.doubt = nil, 0, noDoubt
		_ = m.save(m.tapRecord)
	case !event.Settled, m.retapped: // The later tap gets a last event of its own.
	case declined && isWorthAnotherTry(&decline.Receipt):
		m.tapRecord = tapRecord{taps: []CardTap{m.taps[0]}}
		m.taps[0].Declined = true
		_ = m.save(m.tapRecord)
	default:
		m.tapRecord = tapRecord{}
		_ = m.store.Delete(m.id)
	}
}

// errTapRefused is for another reason than the card's authority, such as the stamp.
var errTapRefused = errors.New("the nodes refuse the tap")

func refusesTap(err error) bool { return isDenied(err) || errors.Is(err, errTapRefused) }
