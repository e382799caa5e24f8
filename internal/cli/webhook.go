package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
)

type webhookCommand struct {
	Add      webhookAddCommand      `cmd:"" help:"Have an index tell a URL of an account's payments, or a group's."`
	List     webhookListCommand     `cmd:"" help:"List an index's endpoints."`
	Remove   webhookRemoveCommand   `cmd:"" help:"Remove an endpoint."`
	Messages webhookMessagesCommand `cmd:"" help:"Show what became of an endpoint's messages."`
	Replay   webhookReplayCommand   `cmd:"" help:"Send some of an endpoint's messages again."`
	Verify   webhookVerifyCommand   `cmd:"" help:"Check the signature of a webhook that arrived in the last five minutes."`
}

// webhookFlags say at which index to manage webhooks.
type webhookFlags struct {
	JSON bool `help:"Print JSON."`
	indexFlags
	chainFlags
	caFlags
}

// manage runs one request, and prints its result as JSON or as the text that it returns.
func (f *webhookFlags) manage(out io.Writer, request func(*client.Index) (result any, text string, err error)) error {
	index, err := f.openIndex(f.ChainID, &f.caFlags)
	if err != nil {
		return err
	}
	result, text, err := request(index)
	if err != nil {
		return explainIndex(err)
	}
	return show(out, f.JSON, result, text)
}

type webhookAddCommand struct {
	URL     string  `arg:"" help:"Where to send the webhooks."`
	Account account `xor:"whose" required:"" placeholder:"ADDRESS" help:"Whose payments: an address, or a key file."`
	Group   string  `xor:"whose" required:"" placeholder:"NAME" help:"Or those of all the members of one of the index's groups."`
	Level   level   `default:"final" placeholder:"LEVEL" help:"Announce payments once they are paid (provisional), locked, final or sealed (default: ${default})."`
	webhookFlags
}

func (w *webhookAddCommand) Run(ctx context.Context, out io.Writer) error {
	return w.manage(out, func(index *client.Index) (any, string, error) {
		endpoint, err := index.CreateWebhook(ctx, api.WebhookEndpoint{URL: w.URL, Account: chain.Address(w.Account), Group: w.Group, Level: chain.Level(w.Level)})
		return endpoint, fmt.Sprintf("Endpoint %s\nSecret   %s\nSave the secret: it is not shown again.\n", endpoint.ID, endpoint.Secret), err
	})
}

type webhookListCommand struct{ webhookFlags }

func (w *webhookListCommand) Run(ctx context.Context, out io.Writer) error {
	return w.manage(out, func(index *client.Index) (any, string, error) {
		endpoints, err := index.Webhooks(ctx)
		rows := [][]any{{"ENDPOINT", "STATE", "ACCOUNT OR GROUP", "LEVEL", "URL"}}
		for _, endpoint := range endpoints {
			state := map[bool]string{false: "active", true: "paused: token withdrawn, group missing, or it answered 410"}[endpoint.Paused]
			rows = append(rows, []any{endpoint.ID, state, printable(cmp.Or(endpoint.Group, endpoint.Account.String())), endpoint.Level, printable(endpoint.URL)})
		}
		return api.WebhookEndpoints{Endpoints: endpoints}, tabulate(rows), err
	})
}

type webhookRemoveCommand struct {
	Endpoint string `arg:"" help:"The endpoint's id."`
	webhookFlags
}

func (w *webhookRemoveCommand) Run(ctx context.Context, out io.Writer) error {
	return w.manage(out, func(index *client.Index) (any, string, error) {
		return struct{}{}, "Removed " + w.Endpoint + "\n", index.DeleteWebhook(ctx, w.Endpoint)
	})
}

type webhookMessagesCommand struct {
	Endpoint string `arg:"" help:"The endpoint's id."`
	Page     string `placeholder:"TOKEN" help:"Carry on where an earlier page ended."`
	webhookFlags
}

func (w *webhookMessagesCommand) Run(ctx context.Context, out io.Writer) error {
	return w.manage(out, func(index *client.Index) (any, string, error) {
		page, err := index.WebhookMessages(ctx, w.Endpoint, w.Page)
		rows := [][]any{{"MESSAGE", "TYPE", "STATE", "ATTEMPTS", "PAYMENT", "PROBLEM"}}
		for _, m := range page.Messages {
			rows = append(rows, []any{m.ID, m.Type, m.State, m.Attempts, m.Payment, fmt.Sprintf("%q", m.Problem)})
		}
		text := tabulate(rows)
		if page.Next != "" {
			text += fmt.Sprintf("There are more: add --page %s\n", page.Next)
		}
		return page, text, err
	})
}

type webhookReplayCommand struct {
	Endpoint   string `arg:"" help:"The endpoint's id."`
	Message    string `xor:"which" required:"" placeholder:"ID" help:"Send this one message again."`
	From       string `xor:"which" required:"" placeholder:"DATE" help:"Or all those about payments from this day on, in UTC."`
	OnlyFailed bool   `help:"Leave out the messages that were delivered."`
	webhookFlags
}

func (w *webhookReplayCommand) Run(ctx context.Context, out io.Writer) error {
	which := api.WebhookReplay{Message: w.Message, OnlyFailed: w.OnlyFailed}
	if from, err := dayAfter(w.From, 0, time.UTC); err != nil {
		return exitError{fmt.Errorf("--from: %w", err), exitUsage}
	} else if !from.IsZero() {
		which.From = new(api.Timestamp(from.UnixMilli()))
	}
	return w.manage(out, func(index *client.Index) (any, string, error) {
		count, err := index.ReplayWebhooks(ctx, w.Endpoint, which)
		return api.WebhookReplayed{Messages: count}, fmt.Sprintf("Messages to be sent again: %d\n", count), err
	})
}

type webhookVerifyCommand struct {
	Body      []byte `arg:"" type:"filecontent" help:"A file with the request's body, exactly as it arrived, or - for standard input."`
	Secret    string `required:"" env:"KESTREL_WEBHOOK_SECRET" placeholder:"SECRET" help:"The endpoint's secret."`
	ID        string `required:"" help:"The header webhook-id."`
	Timestamp string `required:"" help:"The header webhook-timestamp."`
	Signature string `required:"" help:"The header webhook-signature."`
}

func (w *webhookVerifyCommand) Run(out io.Writer) error {
	header := http.Header{"Webhook-Id": {w.ID}, "Webhook-Timestamp": {w.Timestamp}, "Webhook-Signature": {w.Signature}}
	webhook, err := client.VerifyWebhook(w.Secret, header, w.Body)
	if errors.Is(err, client.ErrWebhook) {
		return err
	} else if err != nil {
		return exitError{err, exitUsage}
	}
	about := webhook.PaymentID().String()
	if p := webhook.Payment; p != nil {
		about = fmt.Sprintf("%v for %q", p.Amount, p.Reference)
	}
	_, err = fmt.Fprintf(out, "Authentic: %s of %s\n", webhook.Type, about)
	return err
}

// printable escapes whatever a terminal would act on.
func printable(text string) string {
	quoted := strconv.Quote(text)
	return quoted[1 : len(quoted)-1]
}
