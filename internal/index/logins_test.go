package index_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/lab/exampletest"
)

func TestAKeyReadsItsOwnAccountUntilItIsRevoked(t *testing.T) {
	exampletest.Expect(t, func(ctx context.Context, kestrel *client.Client, index *client.Index, customer chain.PrivateKey, _ io.Writer) error {
		shop, tillKey, rival := chain.NewKey([32]byte{1, 1}), chain.NewKey([32]byte{1, 2}), chain.NewKey([32]byte{1, 3})
		till := client.OnBehalfOf(shop.Account(), tillKey)
		sale := must(kestrel.Pay(ctx, customer, must(kestrel.Prepare(client.Order{Payer: customer.Account(), Payee: shop.Account(), Amount: 9 * chain.Unit})), chain.Final))
		early := must(http.NewRequestWithContext(ctx, http.MethodGet, fmt.Sprintf("%s/v1/accounts/%v/payments?not_before=%d", index.URL, shop.Account(), sale.Seq+1000), nil))
		early.SetBasicAuth("x", must(client.NewLogin(ctx, till, index.URL, time.Now().Add(time.Hour))))
		response, err := index.HTTP.Do(early)
		if err != nil {
			return err
		}
		if response.Body.Close(); response.StatusCode != http.StatusServiceUnavailable {
			return fmt.Errorf("a key that may be added by not_before gets %s", response.Status)
		}
		must(kestrel.AuthorizeKey(ctx, shop, tillKey.Account(), chain.Grant{Rights: chain.MayRefund, Budget: chain.Unit}, chain.Final))
		must(kestrel.Refund(ctx, till, index, client.Refund{Payment: sale.ID, Amount: chain.Unit, Reference: "cold"}, chain.Final))
		history := func(keys ...client.Signer) error {
			_, err := index.History(client.ReadAs(ctx, keys...), shop.Account(), client.HistoryQuery{})
			return err
		}
		showing := func(url string) *client.Index {
			return &client.Index{URL: index.URL, HTTP: index.HTTP, Token: must(client.NewLogin(ctx, shop, url, time.Now().Add(time.Hour)))}
		}
		must(index.Payment(ctx, sale.ID, chain.Final))
		for _, asker := range []context.Context{ctx, client.ReadAs(ctx, rival), client.ReadAs(ctx, shop)} {
			if _, err := index.Refunds(asker, sale.ID, client.Query{}); err != nil {
				return fmt.Errorf("whoever has the id is refused its refunds: %w", err)
			}
		}
		if err := history(till); err != nil {
			return err
		}
		must(kestrel.RevokeKey(ctx, shop, tillKey.Account(), chain.Provisional))
		_, replayed := showing(kestrel.NodeNames()[0]).History(ctx, shop.Account(), client.HistoryQuery{})
		_, hooked := showing(index.URL).CreateWebhook(ctx, api.WebhookEndpoint{URL: "https://example.com", Account: shop.Account()})
		for who, err := range map[string]error{
			"a stranger": history(), "a rival": history(rival), "a false key": history(client.OnBehalfOf(shop.Account(), rival)), "a revoked key": history(till),
			"a login for a node": replayed, "a login that adds a webhook": hooked,
		} {
			if !client.IsForbidden(err) {
				return fmt.Errorf("%s is not refused: %w", who, err)
			}
		}
		return history(rival, shop)
	}, "")
}
