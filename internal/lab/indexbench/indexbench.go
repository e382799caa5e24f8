// Package indexbench measures a running index through its HTTP API, while something else puts load on the chain.
// It measures how far the index is behind, how long queries take, and how soon webhooks arrive.
package indexbench

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math"
	"net/http"
	"slices"

	"github.com/go-json-experiment/json"
)

// An Index is the service under test.
type Index struct {
	URL string
	// Token is only needed for webhooks.
	Token string
}

var httpClient = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 64}}

// Call makes a request, with a body unless that is nil, and decodes the answer.
func (x Index) Call(ctx context.Context, method, path string, body, answer any) (err error) {
	var text []byte
	if body != nil {
		if text, err = json.Marshal(body); err != nil {
			return err
		}
	}
	request, err := http.NewRequestWithContext(ctx, method, x.URL+path, bytes.NewReader(text))
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+x.Token)
	request.Header.Set("Accept", "application/json")
	response, err := httpClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if text, err = io.ReadAll(response.Body); err != nil {
		return err
	}
	if response.StatusCode >= http.StatusBadRequest {
		return fmt.Errorf("%s %s: %s: %s", method, path, response.Status, text)
	}
	return json.Unmarshal(text, answer)
}

// Get is Call for a query.
func (x Index) Get(ctx context.Context, path string, answer any) error {
	return x.Call(ctx, http.MethodGet, path, nil, answer)
}

// A Spread summarises samples in milliseconds.
type Spread struct {
	Samples int     `json:"samples"`
	P50     float64 `json:"p50"`
	P99     float64 `json:"p99"`
	Max     float64 `json:"max"`
}

func spreadOf(samples []float64) Spread {
	if len(samples) == 0 {
		return Spread{}
	}
	slices.Sort(samples)
	at := func(share float64) float64 {
		return math.Round(samples[int(math.Ceil(share*float64(len(samples))))-1]*10) / 10
	}
	return Spread{len(samples), at(0.5), at(0.99), at(1)}
}
