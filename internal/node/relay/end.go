package relay

import (
	"context"
	"errors"
	"io"
	"net/http"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/state/replica"
)

// maxNotice holds the genesis of a tenth successor, each signed by the most operators.
const maxNotice = 1 << 20

// An endTeller passes the chain's end on to one neighbour, and later its successor. One goroutine at a time uses it.
type endTeller struct{ told *replica.End }

// news returns nil unless there is a message that the neighbour has not had.
func (t *endTeller) news(r *replica.Chain) []byte {
	end := r.Ending().End()
	if end == nil || end == t.told {
		return nil
	}
	t.told = end
	return end.Notice.Append([]byte{kindEnd})
}

func readEnd(d *chain.Decoder) *api.EndParams {
	notice := new(api.EndParams)
	notice.Read(d)
	return notice
}

// takeEnd fails only if the neighbour has lied. An honest one may know of other operators, or have been shown another successor first.
func takeEnd(r *replica.Chain, notice *api.EndParams) error {
	err := r.Ending().Take(*notice)
	if errors.Is(err, chain.ErrUnauthorized) || errors.Is(err, replica.ErrSecondSuccessor) {
		return nil
	}
	return err
}

// tellOfSuccessor answers a node that has missed the end of one of this chain's ancestors, and reports whether it was such a one.
func tellOfSuccessor(w http.ResponseWriter, request *http.Request, r *replica.Chain) bool {
	var theirs chain.Hash
	if theirs.UnmarshalText([]byte(request.Header.Get(headerChain))) != nil {
		return false
	}
	notice := r.Ending().NoticeFor(theirs)
	if notice != nil {
		w.WriteHeader(http.StatusGone)
		_, _ = w.Write(notice)
	}
	return notice != nil
}

// A successorError is that answer, which has yet to be verified.
type successorError struct{ notice []byte }

func (successorError) Error() string { return "it says that it serves a successor of this chain" }

// fetchSuccessor repeats a refused request, since the WebSocket's library keeps only the start of the answer.
func (d *dialler) fetchSuccessor(ctx context.Context, address string, header http.Header) error {
	response, err := d.get(ctx, address, header)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	notice, err := io.ReadAll(io.LimitReader(response.Body, maxNotice))
	if err != nil {
		return err
	}
	return successorError{notice}
}
