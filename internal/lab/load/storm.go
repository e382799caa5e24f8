package load

import (
	"context"
	"sync"
	"time"

	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/wait"
)

// stormPatience is how long the tills of a storm keep trying.
const stormPatience = 30 * time.Second

// Storm starts so many tills at one instant, as the end of a power cut does. It returns
// how long each took to have a request to show. They stay connected until the context ends.
func Storm(ctx context.Context, config client.Config, count int, at time.Time) Percentiles {
	trying, cancel := context.WithDeadline(ctx, at.Add(stormPatience))
	defer cancel()
	taken := make([]Millis, count)
	var all sync.WaitGroup
	for number := range count {
		all.Go(func() {
			own := config
			own.DialContext, taken[number] = tillDialer(number), Forever
			for pause := time.Until(at); wait.For(trying, pause); pause = retryInterval {
				if till, err := client.Connect(trying, own); err == nil {
					context.AfterFunc(ctx, till.Close)
					if _, err := till.NewRequest(trying, client.Sale{Payee: chain.Address{1}, Amount: chain.Unit}); err == nil {
						taken[number] = InMillis(time.Since(at))
					}
					return
				}
			}
		})
	}
	all.Wait()
	var waits Waits
	for _, took := range taken {
		waits.Add(took)
	}
	return waits.Percentiles()
}
