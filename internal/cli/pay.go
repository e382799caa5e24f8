package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/state/fsync"
	"kestrel/internal/textfile"
)

type payCommand struct {
	Request   requestArgument `arg:"" optional:"" help:"A shop's payment request: a URI that starts with kestrel:. Put it in quotes."`
	Key       string          `required:"" env:"KESTREL_KEY_FILE" placeholder:"FILE" help:"The payer's key file."`
	To        *account        `placeholder:"ADDRESS" help:"Whom to pay: an address, or a key file."`
	Amount    *units          `placeholder:"UNITS" help:"How much, such as 1.50. With an open request, all that you pay."`
	Tip       *units          `placeholder:"UNITS" help:"What to add to the amount of an open request."`
	Reference string          `placeholder:"TEXT" help:"The shop's name for the purchase, at most 64 bytes of UTF-8."`
	Wait      level           `default:"final" placeholder:"LEVEL" help:"Return once the payment is paid (provisional), locked, final or sealed (default: ${default})."`
	Purchase  string          `placeholder:"FILE" help:"Save the purchase here before sending it. If the file exists, pay that purchase instead of a new one; --to and --amount may then be left out."`
	Timeout   time.Duration   `default:"30s" help:"How long to keep trying."`
	JSON      bool            `help:"Print the outcome, with its proof, as JSON."`
	Cancel    bool            `help:"Pay nothing, and call off what an earlier run of this command left undecided."`
	fromFlag
	saleFlags
	clientFlags
	indexFlags
	payeeFlag
}

func (*payCommand) Help() string {
	return `Give a shop's request, or else --to and --amount. With a request, or with --purchase, the same command can be run again at any time and never pays twice. A request that was declined is tried again. Without either, or with a reusable code and no --purchase, each run is a new payment. If the nodes have pruned the purchase, an index is asked whether it was paid.

After an undecided run on a request, --cancel settles it without paying: it exits with 0 if that run has paid, and otherwise with 3 or 4.

Exit codes: 0 paid; 3 declined and 4 expired, after which it is safe to pay afresh; 5 undecided, after which it is not; 9 denied, because the nodes say that the key has no authority, which leaves the purchase undecided; 1 and 2, this run sent nothing.`
}

func (p *payCommand) Validate() error {
	switch {
	case p.Cancel && (!p.Request.given || p.Request.IsReusable() && p.Purchase == ""):
		return errors.New("--cancel needs the shop's request, and for a reusable code also the saved --purchase")
	case p.Cancel && p.Purchase == "":
		return nil
	case p.Request.given && (p.To != nil || p.Reference != "" || p.Purchase != "" && !p.Request.IsReusable() || p.saleFlags.given()):
		return errors.New("a request fixes the whole purchase, so it takes no --to, --reference, --split or --hold, and only a reusable code takes --purchase")
	case p.Request.given:
		_, err := p.extra()
		return err
	case p.Tip != nil:
		return errors.New("--tip needs a shop's request")
	case p.Purchase == "" && (p.To == nil || p.Amount == nil):
		return errors.New("give a payment request, both --to and --amount, or a saved --purchase")
	}
	return nil
}

// payReport is the output of --json.
type payReport struct {
	// ID is left out for a request that nobody is known to have paid.
	ID chain.ID `json:"id,omitzero"`
	// Outcome is paid, declined, expired, denied or undecided.
	Outcome string `json:"outcome"`
	// Lost says that it is expired because its chain has ended, and the successor has not kept it.
	Lost bool `json:"lost,omitzero"`
	// Reason says why it was declined.
	Reason chain.Reason `json:"reason,omitzero"`
	// Denial says why the key has no authority.
	Denial string `json:"denial,omitzero"`
	// Milliseconds says when each level was seen.
	Milliseconds map[chain.Level]int64 `json:"ms,omitempty"`
	// Revocations counts the times that 'paid' was taken back on the way.
	Revocations int             `json:"revocations,omitzero"`
	Receipt     *client.Receipt `json:"receipt,omitempty"`
	// FromIndex says that the nodes have pruned the purchase. The outcome is then an index's word, and has no proof.
	FromIndex bool `json:"from_index,omitzero"`
}

func (p *payCommand) Run(ctx context.Context, out io.Writer) error {
	outliveOutput()
	key, err := p.signer(p.Key)
	if err != nil {
		return err
	}
	if err := p.confirmPayees(ctx, &p.clientFlags, append(p.parts(), p.Request.Parts.List()...), append(p.To.addresses(), p.Request.Payee)...); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, p.Timeout)
	defer cancel()
	p.hasIndex = p.Index != ""
	c, err := p.connectFor(ctx, p.Request.Request)
	if err != nil {
		return err
	}
	defer c.Close()
	progress := out
	if p.JSON {
		progress = io.Discard
	}
	view := &payView{out: progress, currency: c.Network().Currency, began: time.Now(), report: payReport{Milliseconds: map[chain.Level]int64{}}}
	report, pay := &view.report, p.payOrder
	if p.Request.given && p.Purchase == "" {
		pay = p.payRequest
	}
	if p.Cancel {
		pay = p.cancel
	}
	receipt, err := pay(ctx, c, key, view)
	if _, undecided := errors.AsType[*client.UndecidedError](err); err == nil {
		report.ID, report.Receipt = receipt.ID, &receipt
		_, _ = io.WriteString(progress, describeWaivers(&receipt))
	} else if report.ID == (chain.ID{}) && !undecided && !client.SafeToPayAfresh(err) && explainDenial(err) == nil {
		return err
	}
	if undecided, ok := errors.AsType[*client.UndecidedError](err); ok {
		report.ID = undecided.ID // No attempt's id speaks for a request.
	}
	if p.mayKnow(err) {
		err = report.recall(err, &p.indexFlags, &p.caFlags, c.Network().ID, func(index *client.Index) (*api.IndexedPayment, error) {
			if p.Request.given && !p.Request.IsReusable() {
				return recallAttempts(ctx, index, p.Request.Request, key.Account(), chain.Level(p.Wait))
			}
			return recallOwn(ctx, index, view.purchase, chain.Level(p.Wait))
		})
		if err == nil {
			_, _ = fmt.Fprintf(progress, "  already paid, in block %d\n%s", report.Receipt.Block, indexWord)
		}
	}
	err = report.conclude(p.suggestFrom(err))
	_ = show(out, p.JSON, report, "")
	return err
}

// conclude notes how a purchase ended, and gives the error its exit code.
func (r *payReport) conclude(err error) error {
	if denial, denied := errors.AsType[chain.Denial](err); denied {
		r.Outcome, r.Denial = "denied", denial.Name()
		return explainDenial(err)
	}
	switch decline, declined := errors.AsType[*client.DeclinedError](err); {
	case err == nil:
		r.Outcome = "paid"
		return nil
	case declined && !client.SafeToPayAfresh(err):
		request, _, _ := decline.Receipt.Request()
		r.Outcome, r.Reason, r.Receipt = "undecided", decline.Receipt.Reason, &decline.Receipt
		return exitError{fmt.Errorf("this attempt was %w\nAnother may pay the request for %q: do not pay afresh until 'kestrel receipt' with its URI has said no", err, request.Reference), exitUndecided}
	case declined:
		r.Outcome, r.Reason, r.Receipt = "declined", decline.Receipt.Reason, &decline.Receipt
		return exitError{err, exitDeclined}
	case errors.Is(err, client.ErrDeclined): // Another account has paid the request.
		r.Outcome, r.Reason = "declined", chain.AlreadyPaid
		return exitError{err, exitDeclined}
	case errors.Is(err, client.ErrExpired), errors.Is(err, client.ErrRequestExpired):
		r.Outcome, r.Lost = "expired", errors.Is(err, client.ErrLost)
		return exitError{err, exitExpired}
	}
	r.Outcome = "undecided"
	advice := "do not pay afresh until 'kestrel receipt' with this id has said no"
	if r.ID == (chain.ID{}) {
		advice = "run this again, and do not pay afresh until it, or 'kestrel receipt' with the request's URI, has said no"
	}
	if errors.Is(err, client.ErrUnproven) {
		advice = "before you pay afresh, run this again with a second --node (or --parent-node, for an ended chain), or with an --index"
	} else if isPruned(err) {
		advice = "these nodes do not remember so far back. Before you pay afresh, run this again with an archive as --node (or as --parent-node, for an ended chain). An --index can only show that it was paid"
	}
	return exitError{fmt.Errorf("%w\nThe money may have moved: %s", err, advice), exitUndecided}
}

func (p *payCommand) payOrder(ctx context.Context, c *client.Client, key client.Signer, view *payView) (receipt client.Receipt, _ error) {
	purchase, err := p.prepare(client.ReadAs(ctx, key), c, key.Account()) // A printed code's fence is private.
	if err != nil {
		return receipt, err
	}
	view.attempt(purchase)
	for step, err := range c.TrackTo(ctx, key, purchase, chain.Level(p.Wait)) {
		if err != nil {
			if errors.Is(err, client.ErrDeclined) && purchase.Salt.MarksRequest() { // A library may have saved an attempt at a request.
				receipt, err = c.Pay(ctx, key, purchase, chain.Level(p.Wait))
			} else {
				receipt, err = c.ResolveAttempt(ctx, purchase, chain.Level(p.Wait), err)
			}
			if err == nil {
				view.paidEarlier(&receipt)
			}
			return receipt, err
		}
		view.step(step)
		receipt = step.Receipt
	}
	return receipt, nil
}

// A payView shows a payment's progress. The exit code speaks of the money, so a failure to print must not change it.
type payView struct {
	out      io.Writer
	currency string
	began    time.Time
	purchase client.Purchase
	shown    chain.Level
	report   payReport
}

func (v *payView) attempt(purchase client.Purchase) {
	about := describePurchase(&purchase.Purchase, v.currency)
	if v.report.ID != (chain.ID{}) {
		about = "  that attempt has failed, perhaps in an earlier run, so trying again\n"
	}
	v.purchase, v.report.ID, v.began = purchase, purchase.ID(), time.Now()
	_, _ = fmt.Fprintf(v.out, "%sPurchase %v\n", about, purchase.ID())
}

func (v *payView) step(step client.Progress) {
	ms := time.Since(v.began).Milliseconds()
	if step.Revoked != nil {
		v.report.Revocations, v.shown = v.report.Revocations+1, 0
		clear(v.report.Milliseconds)
		_, _ = fmt.Fprintf(v.out, "  revoked %4d ms   not paid after all; still trying\n", ms)
	}
	for v.shown < step.Level {
		v.shown++
		v.report.Milliseconds[v.shown] = ms
		_, _ = fmt.Fprintf(v.out, "  %-6s %5d ms   block %d, part %d\n", levelWord(v.shown, &step.Purchase), ms, step.Block, step.Part)
	}
}

func (p *payCommand) prepare(ctx context.Context, c *client.Client, payer chain.Address) (client.Purchase, error) {
	// A saved purchase has its expiry, so it can be paid before any node has told the time.
	if saved, err := p.loadPurchase(c, payer); !errors.Is(err, fs.ErrNotExist) {
		return saved, err
	}
	if !p.Request.given && (p.To == nil || p.Amount == nil) {
		return client.Purchase{}, exitError{fmt.Errorf("%s does not exist, and a new purchase needs both --to and --amount", p.Purchase), exitUsage}
	}
	if _, err := c.Time(ctx); err != nil {
		return client.Purchase{}, err
	}
	purchase, err := p.newPurchase(ctx, c, payer)
	if err != nil && ctx.Err() != nil {
		return purchase, err
	} else if err != nil {
		return purchase, exitError{err, exitUsage}
	}
	if p.Purchase == "" {
		return purchase, nil
	}
	if err := savePurchase(p.Purchase, purchase); !errors.Is(err, fs.ErrExist) {
		return purchase, err
	}
	return p.loadPurchase(c, payer) // Another run has just saved one.
}

func (p *payCommand) newPurchase(ctx context.Context, c *client.Client, payer chain.Address) (client.Purchase, error) {
	if !p.Request.given {
		return c.Prepare(client.Order{
			Payer: payer, Payee: chain.Address(*p.To), Amount: chain.Amount(*p.Amount), Reference: p.Reference, Parts: p.parts(), HoldFor: time.Duration(p.Hold),
		})
	}
	extra, _ := p.extra() // Validate has checked it.
	priced := p.Request.Request
	if priced.Amount += extra; priced.Amount < extra {
		return client.Purchase{}, errors.New("the amount is too large")
	}
	return c.PurchaseFor(ctx, priced, payer)
}

// asksForAnother reports whether the command line contradicts a saved purchase.
func (p *payCommand) asksForAnother(saved client.Purchase) bool {
	if p.Request.given {
		extra, _ := p.extra()
		use, err := p.Request.Attempt(chain.Attempt{Payer: saved.Payer, Extra: extra, Expiry: saved.Expiry, Salt: saved.Salt, Fence: saved.Fence()})
		return err != nil || use.ID(p.Request.ChainID) != saved.ID()
	}
	return p.To != nil && saved.Payee != chain.Address(*p.To) || p.Amount != nil && saved.Total() != chain.Amount(*p.Amount) ||
		p.Reference != "" && saved.Reference != p.Reference || p.contradict(&saved.Purchase, p.To != nil && p.Amount != nil)
}

// loadPurchase fails with fs.ErrNotExist if no purchase has been saved.
func (p *payCommand) loadPurchase(c *client.Client, payer chain.Address) (client.Purchase, error) {
	if p.Purchase == "" {
		return client.Purchase{}, fs.ErrNotExist
	}
	var saved client.Purchase
	text, err := textfile.Read(p.Purchase)
	if err == nil {
		err = json.Unmarshal(text, &saved)
	}
	if err != nil {
		return saved, fmt.Errorf("reading the purchase in %s: %w", p.Purchase, err)
	}
	if err := saved.CheckSaved(); err != nil {
		return saved, fmt.Errorf("%s: %w\nThe money may have moved: do not pay afresh until 'kestrel receipt' with this id has said no", p.Purchase, err)
	}
	ofParent := slices.ContainsFunc(c.Parents(), func(parent *client.Parent) bool { return parent.ChainID == saved.ChainID })
	if saved.ChainID != c.Network().ID && !ofParent || saved.Payer != payer || p.asksForAnother(saved) {
		return saved, exitError{fmt.Errorf("%s holds another purchase: %v to %v", p.Purchase, saved.Total(), saved.Payee), exitUsage}
	}
	return saved, nil
}

// savePurchase never replaces a file, and has the new one on disk before the money can move.
func savePurchase(path string, purchase client.Purchase) error {
	text, err := purchase.Save()
	if err != nil {
		return err
	}
	return fsync.Create(path, append(text, '\n'))
}
