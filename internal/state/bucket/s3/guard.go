package s3

import (
	"bytes"
	"encoding/xml"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
)

// A guard refuses the pages with status 200 that a proxy gives in a store's place.
// The library would take any XML for an empty listing or a region, and any bytes for a part of an object.
type guard struct{ http.RoundTripper }

func (g guard) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := g.RoundTripper.RoundTrip(request)
	if err == nil && request.Method == http.MethodGet && response.StatusCode == http.StatusOK && !answers(response, request) {
		_ = response.Body.Close() // It was only read.
		return nil, fmt.Errorf("the answer has status %d, but is not what was asked for", response.StatusCode)
	}
	return response, err
}

func answers(response *http.Response, request *http.Request) bool {
	switch query, part := request.URL.Query(), request.Header.Get("Range"); {
	case query.Has("list-type"):
		return rootOf(response) == "ListBucketResult"
	case query.Has("location"): // Stores differ in what they call that element.
		return !slices.Contains([]string{"", "html", "error"}, strings.ToLower(rootOf(response)))
	default: // Any part but the whole has status 206.
		return part == "" || part == fmt.Sprintf("bytes=0-%d", response.ContentLength-1)
	}
}

// rootOf returns the name of a body's first element, or "", and leaves the body to be read again.
func rootOf(response *http.Response) string {
	const longestProlog = 16 << 10
	var read bytes.Buffer
	decoder := xml.NewDecoder(io.TeeReader(io.LimitReader(response.Body, longestProlog), &read))
	response.Body = struct {
		io.Reader
		io.Closer
	}{io.MultiReader(&read, response.Body), response.Body}
	for {
		token, err := decoder.Token()
		if start, ok := token.(xml.StartElement); ok || err != nil {
			return start.Name.Local
		}
	}
}
