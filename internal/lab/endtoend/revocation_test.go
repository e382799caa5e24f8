package endtoend

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"kestrel/chain"
	"kestrel/client"
	accounts "kestrel/internal/lab/devnet"
)

// Purchases flow through validator 0 while it is cut off together with the proposer. One wallet
// knows only that validator, and the other can move to the majority.
func TestTrackReportsARealRevocation(t *testing.T) {
	takeTurn(t)
	d := startDevnet(t, "--validators", "5", "--readers", "0", "--accounts", "10")
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	for _, urls := range [][]string{d.Validators[:1], d.Validators} {
		// A cut only revokes a purchase if one was in the minority's last partial blocks.
		for revocations := 0; revocations == 0 && !t.Failed(); {
			revocations = trackDuringACut(ctx, t, d, urls)
		}
	}
}

func trackDuringACut(ctx context.Context, t *testing.T, d *devnet, urls []string) (revocations int) {
	wallet := must(client.Connect(ctx, client.Config{URLs: urls}))
	defer wallet.Close()
	feeding, stopFeeding := context.WithCancel(ctx)
	var tracks sync.WaitGroup
	tracks.Go(func() {
		defer stopFeeding()
		if err := d.cutOff(ctx, "v0"); err != nil {
			t.Error(err)
		}
		time.Sleep(300 * time.Millisecond)
	})
	var mu sync.Mutex
	for ; feeding.Err() == nil; time.Sleep(25 * time.Millisecond) {
		tracks.Go(func() {
			count, err := trackOne(ctx, wallet)
			if err != nil {
				t.Error(err)
			}
			mu.Lock()
			defer mu.Unlock()
			revocations += count
		})
	}
	tracks.Wait()
	return revocations
}

// trackOne pays a purchase, and fails if its receipt ever moves without a revocation.
func trackOne(ctx context.Context, wallet *client.Client) (revocations int, err error) {
	key := accounts.AccountKey(0)
	if _, err := wallet.Time(ctx); err != nil {
		return 0, err
	}
	purchase, err := wallet.Prepare(client.Order{Payer: key.Public().Address(), Payee: chain.Address{1}, Amount: 1, Lifetime: 55 * time.Second})
	if err != nil {
		return 0, err
	}
	var shownIn chain.Hash
	for progress, err := range wallet.Track(ctx, key, purchase) {
		switch {
		case err != nil:
			return 0, err
		case progress.Revoked != nil && progress.Revoked.Proof.Headers[0].Hash != shownIn:
			return 0, fmt.Errorf("%v: a receipt was revoked that was not on show", purchase.ID())
		case progress.Revoked != nil:
			shownIn, revocations = chain.Hash{}, revocations+1
		case shownIn != chain.Hash{} && shownIn != progress.Proof.Headers[0].Hash:
			return 0, fmt.Errorf("%v moved to another partial block without a revocation", purchase.ID())
		default:
			shownIn = progress.Proof.Headers[0].Hash
		}
	}
	return revocations, nil
}

// cutOff isolates the proposer and the witness for three seconds. It returns once the cut is in force.
func (d *devnet) cutOff(ctx context.Context, witness string) error {
	for ; ; time.Sleep(100 * time.Millisecond) {
		body := strings.NewReader(fmt.Sprintf(`{"do": "cut-off", "witness": %q}`, witness))
		request := must(http.NewRequestWithContext(ctx, http.MethodPost, d.Dashboard+"/devnet/fault", body))
		request.Header.Set("Content-Type", "application/json")
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return err
		}
		response.Body.Close()
		switch response.StatusCode {
		case http.StatusOK:
			return nil
		case http.StatusConflict: // The last cut is not over yet.
		default:
			return fmt.Errorf("cutting off %s: %s", witness, response.Status)
		}
	}
}
