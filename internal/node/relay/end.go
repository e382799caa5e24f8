package relay

import (
	"errors"
	"net/http"
	"strconv"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/state/replica"
)

// An endTeller passes the chain's end on to one neighbour, and later its successor. One goroutine at a time uses it.
type endTeller struct {
	// understood says that the neighbour knows the message.
	understood bool
	told       *replica.End
}

// newEndTeller takes the headers with which the neighbour opened or accepted the link.
func newEndTeller(theirs http.Header) endTeller {
	version, _ := strconv.ParseUint(theirs.Get(headerProtocol), 10, 32) // The previous release sends none.
	return endTeller{understood: chain.Protocol(version).Rules().OneHistory}
}

// news returns nil unless there is a message that the neighbour has not had.
func (t *endTeller) news(r *replica.Reader) []byte {
	end := r.Ending().End()
	if !t.understood || end == nil || end == t.told {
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
func takeEnd(r *replica.Reader, notice *api.EndParams) error {
	err := r.Ending().Take(*notice)
	if errors.Is(err, chain.ErrUnauthorized) || errors.Is(err, replica.ErrSecondSuccessor) {
		return nil
	}
	return err
}
