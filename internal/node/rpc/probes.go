package rpc

import (
	"fmt"
	"net/http"
	"time"
)

// hungAfter is how long one step of the main loop may take. It leaves room for loading a snapshot, which a restart would only begin again.
const hungAfter = time.Minute

// serveLiveness fails only for what a restart may cure, and so never for a halt of the chain.
func (s *server) serveLiveness(w http.ResponseWriter, _ *http.Request) {
	if s.Step != nil && s.Step() >= hungAfter {
		http.Error(w, "its main loop has been stuck for over a minute", http.StatusServiceUnavailable)
		return
	}
	_, _ = fmt.Fprintln(w, "alive")
}

func (s *server) serveReadiness(w http.ResponseWriter, _ *http.Request) {
	switch health := s.Node.Health(); {
	case health.Fork != 0:
		http.Error(w, health.Reason, http.StatusServiceUnavailable)
	case !health.CaughtUp:
		http.Error(w, "catching up: "+health.Reason, http.StatusServiceUnavailable)
	case health.Stale:
		http.Error(w, "stale: "+health.Reason, http.StatusServiceUnavailable)
	case s.hub.Stalled():
		http.Error(w, "its subscriptions stand still", http.StatusServiceUnavailable)
	default:
		_, _ = fmt.Fprintln(w, "ready")
	}
}
