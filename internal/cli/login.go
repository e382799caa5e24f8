package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"reflect"
	"strings"
	"time"

	"github.com/alecthomas/kong"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
)

// A readKeyFile is the value of --read-key.
type readKeyFile string

// readKeys gathers the keys with which a command may read private accounts: the key
// files that name accounts on its command line, and --read-key for every account that is named.
type readKeys struct {
	own      []client.Signer
	given    client.Signer
	accounts []chain.Address
}

func (r *readKeys) mappers() []kong.Option {
	return []kong.Option{
		textMapper(r.readAccount),
		textMapper(func(text string, optional **account) error {
			*optional = new(account)
			return r.readAccount(text, *optional)
		}),
		textMapper(func(path string, file *readKeyFile) (err error) {
			if *file = readKeyFile(path); path != "" {
				r.given, _, err = loadPayerKey(path)
			}
			return err
		}),
	}
}

func (r *readKeys) readAccount(text string, a *account) error {
	if err := a.UnmarshalText([]byte(text)); err != nil {
		return err
	}
	if r.accounts = append(r.accounts, chain.Address(*a)); strings.HasPrefix(text, "0x") {
		return nil
	}
	key, _, err := loadPayerKey(text)
	r.own = append(r.own, key)
	return err
}

func textMapper[T any](read func(string, *T) error) kong.Option {
	return kong.TypeMapper(reflect.TypeFor[T](), kong.MapperFunc(func(ctx *kong.DecodeContext, target reflect.Value) error {
		var text string
		if err := ctx.Scan.PopValueInto("value", &text); err != nil {
			return err
		}
		return read(text, target.Addr().Interface().(*T))
	}))
}

// addTo returns a context that reads with the keys. A request among the arguments names its payee.
func (r *readKeys) addTo(ctx context.Context, args []string) context.Context {
	if r.given == nil {
		return client.ReadAs(ctx, r.own...)
	}
	keys := []client.Signer{r.given}
	for _, arg := range args {
		if request, err := chain.ParseRequest(arg); err == nil {
			r.accounts = append(r.accounts, request.Payee)
		}
	}
	for _, account := range r.accounts {
		keys = append(keys, client.OnBehalfOf(account, r.given))
	}
	return client.ReadAs(ctx, append(keys, r.own...)...)
}

// isKeyRefused reports whether a command that signs got no further than its first read, as with a revoked key.
func isKeyRefused(err error) bool {
	ofNode, byNode := errors.AsType[*api.Error](err)
	ofIndex, byIndex := errors.AsType[*api.IndexError](err)
	_, undecided := errors.AsType[*client.UndecidedError](err)
	return !undecided && !errors.Is(err, client.ErrPayoutIncomplete) && (byNode && ofNode.Code == api.CodeForbidden || byIndex && ofIndex.Reason == api.IndexForbidden)
}

// explainForbidden adds to a refusal how to be let in.
func explainForbidden(err error) error {
	if !client.IsForbidden(err) || errors.Is(err, client.ErrUnreachable) {
		return err
	}
	return fmt.Errorf("%w\nAn account can be read with one of its keys, as --read-key, or with a token for it. A key that has a list of payees cannot read. All else needs a token without limits", err)
}

type tokenLoginCommand struct {
	Key      string        `arg:"" help:"The file of one of the account's keys."`
	URL      string        `arg:"" help:"The one node or index at which the login works."`
	Lifetime time.Duration `default:"24h" help:"How long it works. Only revoking the key ends it sooner (default: ${default})."`
	fromFlag
}

const longestLogin = 366 * 24 * time.Hour

func (c *tokenLoginCommand) Validate() error {
	if c.Lifetime <= 0 || c.Lifetime > longestLogin {
		return errors.New("--lifetime must be above zero, and at most a year")
	}
	return nil
}

func (c *tokenLoginCommand) Run(ctx context.Context, out io.Writer) error {
	key, _, err := loadPayerKey(c.Key)
	if err != nil {
		return err
	}
	if c.From != nil {
		key = client.OnBehalfOf(chain.Address(*c.From), key)
	}
	login, err := client.NewLogin(ctx, key, c.URL, time.Now().Add(c.Lifetime))
	if err == nil {
		_, err = fmt.Fprintln(out, login)
	}
	return err
}
