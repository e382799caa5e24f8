package rpc

import (
	"net/http"
	"strings"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/node/slicefeed"
	"kestrel/internal/state/slicing"
)

// serveSlices feeds a sliced node or a hub. Its connection counts against the same limits as a client's.
func (s *server) serveSlices(w http.ResponseWriter, r *http.Request) {
	connection, as := callerOf(r), s.guard.viewerOf(r)
	if connection.refusal != nil {
		s.serveRefusal(w, r, connection.refusal)
		return
	} else if !strings.EqualFold(r.Header.Get("Upgrade"), "websocket") {
		s.guarded(http.HandlerFunc(s.serveHint), false)(w, r)
		return
	}
	from := s.authenticate(w, r, s.Access.OpenToFollowers)
	if from == nil {
		return
	}
	defer from.finish()
	connection.adopted.Store(true)
	defer connection.adopted.Store(false)
	as.seesAll = as.seesAll || s.Access.OpenToFollowers
	if s.Slices.Serve(w, r, slicefeed.Share{Backlogs: &from.backlogs, History: from.source.feedHistory}, as.mayFollow) {
		s.connections.leave(connection)
	}
}

// mayFollow lets a limited token follow the homes of the keepers that it covers. Their members have agreed to that by joining.
func (v *viewer) mayFollow(set slicing.Set) *api.Error {
	for i := 0; i < len(set) && !v.seesAll; i++ {
		if !set[i].IsHome() {
			return v.forbid("a slice by address needs a token that is not limited to accounts")
		} else if v.holder == nil || !v.holder.Covers(chain.Address(set[i])) {
			return v.forbid("the home %v is private: show a token for its keeper's account", set[i])
		}
	}
	return nil
}
