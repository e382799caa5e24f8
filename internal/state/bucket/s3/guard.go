package s3

import (
	"bytes"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
)

// A guard refuses the pages with a status of success that a proxy gives in a store's place.
// The library would take any XML for an empty listing or a region, and any bytes for a part of an object. After a 202 it returns neither a body nor an error.
type guard struct{ http.RoundTripper }

func (g guard) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := g.RoundTripper.RoundTrip(request)
	if err == nil && request.Method == http.MethodGet && response.StatusCode < http.StatusMultipleChoices && !answers(response, request) {
		_ = response.Body.Close() // It was only read.
		return nil, fmt.Errorf("the answer has status %d, but is not what was asked for", response.StatusCode)
	}
	return response, err
}

func answers(response *http.Response, request *http.Request) bool {
	switch query, part := request.URL.Query(), request.Header.Get("Range"); {
	case response.StatusCode != http.StatusOK:
		return response.StatusCode == http.StatusPartialContent && holdToRange(response, part)
	case query.Has("list-type"):
		return rootOf(response) == "ListBucketResult"
	case query.Has("location"): // Stores differ in what they call that element.
		return !slices.Contains([]string{"", "html", "error"}, strings.ToLower(rootOf(response)))
	default: // Any part but the whole has status 206.
		return part == "" || part == fmt.Sprintf("bytes=0-%d", response.ContentLength-1)
	}
}

// holdToRange reports whether a response announces the part that was asked for, as far as the object goes. If its body ends before that, reading it fails.
func holdToRange(response *http.Response, part string) bool {
	var wantFirst, wantLast, first, last int64
	var size string
	_, unasked := fmt.Sscanf(part, "bytes=%d-%d", &wantFirst, &wantLast)
	_, malformed := fmt.Sscanf(response.Header.Get("Content-Range"), "bytes %d-%d/%s", &first, &last, &size)
	response.Body = &wholeBody{response.Body, last + 1 - first}
	return unasked == nil && malformed == nil && first == wantFirst && (last == wantLast || size == strconv.FormatInt(last+1, 10))
}

// A wholeBody tells a transfer that broke off from an object that is short.
type wholeBody struct {
	io.ReadCloser
	left int64
}

func (b *wholeBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if b.left -= int64(n); errors.Is(err, io.EOF) && b.left > 0 {
		err = io.ErrUnexpectedEOF
	}
	return n, err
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
