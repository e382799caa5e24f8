package slicefeed

import (
	"context"
	"net/http"
	"net/url"
	"strconv"

	"kestrel/api"
)

// Hubs may name each other as parents, and pass up what they cannot answer. So a connection to a hub says in its URL
// through how many sliced nodes its calls have come. A caller that states a false number only has its own calls refused.

// MostHops is through how many sliced nodes a call may go on its way to a full one.
const MostHops = 4

const hopsParameter = "hops"

type hopsKey struct{}

// HopsOf returns the number that a request states, or zero.
func HopsOf(r *http.Request) int {
	hops, _ := strconv.ParseUint(r.URL.Query().Get(hopsParameter), 10, 8) // It gives zero or the largest for a bad one.
	return int(hops)
}

// WithHops returns the context of a call that has come through so many sliced nodes.
func WithHops(ctx context.Context, hops int) context.Context {
	return context.WithValue(ctx, hopsKey{}, hops)
}

// NextHop returns the number to state when a call is passed up. It refuses one that has come too far.
func NextHop(ctx context.Context) (int, *api.Error) {
	hops, _ := ctx.Value(hopsKey{}).(int)
	if hops >= MostHops {
		return 0, api.Refusef(api.CodeCutOff, "the call has gone through %d sliced nodes without reaching a full one", hops)
	}
	return hops + 1, nil
}

// StatingHops returns a node's URL with that number in it, unless it is zero.
func StatingHops(node string, hops int) string {
	parsed, err := url.Parse(node)
	if err != nil || hops == 0 {
		return node
	}
	query := parsed.Query()
	query.Set(hopsParameter, strconv.Itoa(hops))
	parsed.RawQuery = query.Encode()
	return parsed.String()
}
