package cli

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"time"

	"kestrel/api"
	"kestrel/client"
	"kestrel/internal/dial"
	"kestrel/internal/retry"
	"kestrel/internal/wait"
)

// largestRefusal is many times the largest error of an index.
const largestRefusal = 64 << 10

// handshakePatience leaves a question time to try the next address of an index whose first is frozen.
const handshakePatience = 5 * time.Second

// A patientTransport repeats a request while an index, or a proxy before it, says to try later.
// Once its patience or the request's time would run out, it returns that answer.
type patientTransport struct{ *http.Transport }

func (t patientTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	ctx, giveUp := request.Context(), time.Now().Add(retry.ConnectPatience)
	if deadline, ok := ctx.Deadline(); ok && deadline.Before(giveUp) {
		giveUp = deadline
	}
	for refusals := 0; ; refusals++ {
		response, err := t.Transport.RoundTrip(request)
		if refusals == 0 && request.Method == http.MethodGet && (os.IsTimeout(err) || dial.HungUp(err)) && ctx.Err() == nil {
			continue // The index's name may have another address.
		} else if err != nil {
			return nil, err
		}
		refusal := retry.ProxyRefusal(response.StatusCode, retry.ParseAfter(response.Header.Get("Retry-After"), time.Now()), response.Status)
		// After any other status, a change may have been made although its answer was lost.
		harmless := request.Method == http.MethodGet || response.StatusCode == http.StatusTooManyRequests
		if refusal == nil || !harmless || saysBehind(response) {
			return response, nil
		}
		if pause := retry.RedialPause(refusal, refusals, rand.Float64()); pause >= time.Until(giveUp) || !wait.For(ctx, pause) {
			return response, nil
		}
		if request = request.Clone(ctx); request.GetBody != nil {
			if request.Body, err = request.GetBody(); err != nil {
				return nil, err
			}
		}
	}
}

// saysBehind reports whether a refusal is that of a stale index, which commands report with an exit code of its own.
// It moves the body into memory, which frees the connection.
func saysBehind(response *http.Response) bool {
	body, _ := io.ReadAll(io.LimitReader(response.Body, largestRefusal)) // If that breaks off, the status still speaks.
	_ = response.Body.Close()
	response.Body = io.NopCloser(bytes.NewReader(body))
	var failure api.IndexFailure
	return client.Decode(body, &failure) == nil && failure.Error != nil && failure.Error.Reason == api.IndexBehind
}
