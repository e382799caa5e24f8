package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"kestrel/api"
	"kestrel/client"
	"kestrel/internal/wait"
)

type governanceCommand struct {
	JSON bool `help:"Print JSON, with amounts in millionths."`
	clientFlags
}

func (g *governanceCommand) Run(ctx context.Context, out io.Writer) error {
	c, err := g.connect(ctx)
	if err != nil {
		return err
	}
	defer c.Close()
	answer, err := whenCurrent(ctx, func() (api.Governance, error) { return c.Governance(ctx) })
	if err != nil {
		return err
	}
	state, network, text := answer.Governance, c.Network(), new(strings.Builder)
	fmt.Fprintf(text, "as of final block %d\nsupply     %v %s, of which %v from the genesis\nreserve    %v, beyond %d new accounts a day, which is %d so far\n",
		answer.AsOf.Block, state.Supply, network.Currency, network.Supply, state.Reserve, state.FreeAccountsPerDay, state.FreeAccounts(network.Age()+answer.AsOf.Seq))
	if state.RecordLimit != 0 {
		fmt.Fprintf(text, "records    at most %v\n", state.RecordLimit)
	}
	if state.Unit != 0 {
		fmt.Fprintf(text, "unit       %v\n", state.Unit)
	}
	fmt.Fprintf(text, "operators  %d, and an act needs %d\n", len(state.Operators), state.Threshold())
	for _, key := range state.Operators {
		fmt.Fprintf(text, "  %#x\n", key[:])
	}
	for _, key := range state.Compliance {
		fmt.Fprintf(text, "compliance %#x\n", key[:])
	}
	for _, issuer := range state.Issuers {
		fmt.Fprintf(text, "issuer     %v has %v outstanding, under a cap of %v\n", issuer.Address, issuer.Outstanding, issuer.Cap)
	}
	for _, v := range state.Versions {
		fmt.Fprintf(text, "version    %d of %q\n", v.Version, v.Subject)
	}
	return show(out, g.JSON, answer, text.String())
}

// haltPatience is how long a command that only reads waits for a current node.
const haltPatience = 30 * time.Second

// whenCurrent asks until a node is current, so that a failover does not break a procedure.
func whenCurrent[T any](ctx context.Context, ask func() (T, error)) (T, error) {
	for deadline := time.Now().Add(haltPatience); ; {
		answer, err := ask()
		refusal, refused := errors.AsType[*api.Error](err)
		if !errors.Is(err, client.ErrStale) && (!refused || refusal.Code != api.CodeBehind) {
			return answer, err
		}
		if time.Now().After(deadline) || !wait.For(ctx, time.Second/4) {
			return answer, exitError{err, exitStale}
		}
	}
}
