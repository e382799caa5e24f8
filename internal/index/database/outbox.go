package database

import (
	"context"
	"crypto/sha256"
	"fmt"
	"strconv"
	"sync/atomic"

	"github.com/go-json-experiment/json"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/access"
)

// An outbox makes webhook messages within the Writer's transaction. A message is written as soon as its
// payment is, whatever the endpoint's level, and is only sent once the payment has reached that level.
type outbox struct {
	audience audience
	groups   *access.Groups
	// known is where the outbox tells NoticeEndpoints how many it has.
	known *atomic.Int64
	// owing says that some endpoint may have a backlog.
	owing     bool
	numbering *Numbering

	// made wait to be inserted.
	made     []newMessage
	notified map[string]uint64
}

type newMessage struct {
	topic
	row      []any
	withheld bool
}

var messageColumns = []string{"endpoint", "sequence", "id", "type", "seq", "time_ms", "payment", "body", "priority", "member"}

// refresh reads the endpoints, if they or their groups have changed.
// It looks at the groups' files after the payments have arrived, so it knows every member that was added before one of them was made.
func (o *outbox) refresh(ctx context.Context, tx transaction, version uint64, w *Writer) (changed bool, err error) {
	groups, edits := o.audience.db.edits.read(o.groups)
	if o.audience.isCurrent(version, groups) {
		return false, nil
	}
	o.audience, err = o.audience.next(ctx, tx, groups, edits, version, &w.progress, w.view(tx))
	if o.owing = true; err == nil {
		err = o.releaseWithheld(ctx, tx)
	}
	o.known.Store(int64(o.audience.endpoints))
	return true, err
}

// announce adds a message for each endpoint that a receipt concerns. count is the latest sequence number.
func (o *outbox) announce(about *entry, count *uint64) {
	if about.Outcome != chain.Paid || len(o.audience.of)+len(o.audience.former) == 0 {
		return
	}
	for account := range accountsOf(about.parties) {
		for _, e := range o.audience.at(account, about.Receipt) {
			o.tell(e, account, about.Receipt, about.trueRefund, count)
		}
	}
}

// tell adds the message about a paid payment, if there is one for an account, and the endpoint was there by then.
func (o *outbox) tell(e *Endpoint, account chain.Address, r *api.Receipt, isRefund bool, count *uint64) {
	kind, moved := webhookFor(account, r)
	if kind == "" || !e.Added.precedes(o.numbering, r) {
		return
	}
	payment := api.IndexedPayment{Receipt: *r, Level: e.Level, IsRefund: isRefund}
	if payment.Transfer = nil; r.IsHold() {
		payment.Hold = openHold(&r.Purchase)
	}
	spellOut(&payment)
	payment.NoteReceived(account)
	o.numbering.Localize(&payment)
	o.addFor(e, account, r.Seq, api.Webhook{Type: kind, Timestamp: r.Time.Time(), Payment: &payment}, priorityOf(moved), count)
}

// webhookFor returns the type of the message about a paid payment that an account gets, if any, and how much of its money moved.
// An account that is on both sides has received the payment, unless it ends with less.
// A hold costs its payer nothing, so its amount must not let it overtake the messages about sales.
func webhookFor(account chain.Address, r *api.Receipt) (kind string, moved chain.Amount) {
	var most party
	for _, p := range partiesOf(r) {
		if p.posted && p.account == account && (!most.posted || p.amount > most.amount) {
			most = p
		}
	}
	switch {
	case r.IsKeyChange(): // No stranger can cause one, and the owner may have only the delay in which to object.
		action, weight := r.KeyChange().Action, ^chain.Amount(0)
		if action == chain.StopAccount || action == chain.ResumeAccount { // A guardian could bury its recovery under these.
			weight /= 10
		}
		return api.KeyWebhooks[action], weight
	case r.IsHold():
		kind = api.WebhookHoldPlaced
	case r.IsRelease():
		kind = api.WebhookHoldReleased
	case r.Act != nil && r.Act.Kind() == "freeze":
		kind = api.WebhookFrozen
	case r.Act != nil && r.Act.Kind() == "unfreeze":
		kind = api.WebhookUnfrozen
	case !most.posted:
	case most.side == Payer:
		kind = api.WebhookSent
	case account != r.Payee:
		kind = api.WebhookPartReceived
	default:
		kind = api.WebhookReceived
	}
	return kind, most.amount
}

// addFor takes an endpoint as audience.at has returned it.
func (o *outbox) addFor(e *Endpoint, account chain.Address, seq uint64, message api.Webhook, priority int64, count *uint64) {
	o.add(e.recipient(account), seq, message, priority, count)
	o.made[len(o.made)-1].withheld = e.doubtful
}

func (o *outbox) add(to recipient, seq uint64, message api.Webhook, priority int64, count *uint64) {
	*count++
	message.Sequence, message.Account = *count, to.member
	id, payment := messageID(to.endpoint, &message), message.PaymentID()
	if message.Revocation != nil {
		message.Revocation.ID = id
	} else if message.Recheck != nil {
		message.Recheck.ID = sha256.Sum256([]byte(id))
	}
	body, _ := json.Marshal(&message) // It came from JSON, so it can be encoded.
	o.made = append(o.made, newMessage{topic: topic{to, message.Type, payment, message.Timestamp.UnixMilli()}, row: []any{
		to.endpoint, int64(*count), id, message.Type, int64(seq), message.Timestamp.UnixMilli(), payment[:], string(body), priority, to.memberColumn(),
	}})
	o.notified[to.endpoint] = max(o.notified[to.endpoint], seq)
}

// take returns the rows that wait to be inserted.
func (o *outbox) take() (messages, withheld [][]any) {
	for i := range o.made {
		if m := &o.made[i]; m.withheld {
			withheld = append(withheld, m.row)
		} else {
			messages = append(messages, m.row)
		}
	}
	o.made = nil
	return messages, withheld
}

// revocationPriority is above that of any amount.
const revocationPriority = 21

// priorityOf decides which of an endpoint's messages go first when it cannot keep up. A payment's priority is the number
// of digits in the account's part. So whoever wants to delay a sale's message must pay the shop over a tenth of its price for each
// message of their own, while sales of about one size keep their order. Revocations go before all that may contradict them.
func priorityOf(amount chain.Amount) int64 { return int64(len(strconv.FormatUint(uint64(amount), 10))) }

// messageID is the same if a database that was restored from a backup makes a locked or final payment's message again.
// A provisional payment can be announced, revoked and announced again, and each of those needs its own id.
// So does the expiry of a hold with other figures, after a successor has left out a capture.
func messageID(endpoint string, message *api.Webhook) string {
	name := fmt.Sprint(endpoint, " ", message.Type, " ", message.PaymentID())
	if message.Revocation != nil || message.Recheck != nil || message.Payment != nil && message.Payment.Level == chain.Provisional {
		name += fmt.Sprint(" ", message.Sequence)
	}
	if message.Type == api.WebhookHoldExpired && message.Payment.Hold.Captured != 0 {
		name += fmt.Sprint(" captured ", uint64(message.Payment.Hold.Captured))
	}
	if message.Account != (chain.Address{}) {
		name += fmt.Sprintf(" %x", message.Account[:])
	}
	sum := sha256.Sum256([]byte(name))
	return fmt.Sprintf("msg_%x", sum[:16])
}

// revoke deals with the messages about payments after a seq. Those that waited for a lock were never sent, and are
// deleted. Provisional ones may have been sent: each is cancelled, so that it is not sent again, and is followed by a revocation.
func (o *outbox) revoke(ctx context.Context, tx transaction, seq uint64, count *uint64) error {
	const affected = " WHERE seq > $1 AND type <> '" + api.WebhookRevoked + "' AND state <> 'cancelled'"
	err := execAll(ctx, tx, []any{"DELETE FROM withheld WHERE seq > $1", seq},
		[]any{"DELETE FROM messages" + affected + " AND endpoint NOT IN (SELECT id FROM endpoints WHERE level = 'provisional')", seq})
	if err != nil {
		return err
	}
	return o.takeBack(ctx, tx, seq, false, count, "UPDATE messages SET state = 'cancelled'"+affected+" RETURNING endpoint, member, payment, time_ms", seq)
}

// announceLost tells every endpoint that has had a message about one of an ancestor's lost payments.
func (o *outbox) announceLost(ctx context.Context, tx transaction, ended Ancestor, count *uint64) error {
	return o.takeBack(ctx, tx, ended.Seq, true, count,
		"SELECT DISTINCT endpoint, member, payment, lost.time_ms FROM lost JOIN messages m ON m.time_ms = lost.time_ms AND payment = lost.id WHERE chain_id = $1", ended.ChainID[:])
}

// takeBack adds a revocation for each recipient, payment and time that a statement returns.
func (o *outbox) takeBack(ctx context.Context, tx transaction, seq uint64, lost bool, count *uint64, statement string, arg any) error {
	type row struct {
		recipient
		payment chain.ID
		time    api.Timestamp
	}
	rows, err := collect(ctx, tx, func(r *row) []any {
		return []any{&r.endpoint, bytesInto(r.member[:]), bytesInto(r.payment[:]), &r.time}
	}, statement, arg)
	for _, r := range rows {
		o.addRevocation(r.recipient, seq, &api.Revocation{PaymentID: r.payment, Lost: lost}, r.time, count)
	}
	return err
}

func (o *outbox) addRevocation(to recipient, seq uint64, revocation *api.Revocation, paid api.Timestamp, count *uint64) {
	o.add(to, seq, api.Webhook{Type: api.WebhookRevoked, Timestamp: paid.Time(), Revocation: revocation}, revocationPriority, count)
}
