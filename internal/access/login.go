package access

import (
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"strconv"
	"time"

	"kestrel/chain"
)

// Names are those by which clients reach a node or an index. A login is good only under one of them, so no other
// server that has been shown it can use it here. A request's Host header would not do, since that server would choose it.
type Names struct {
	// Hosts are as client.LoginHost spells them. If there are any, no other name counts.
	Hosts []string
	// Certificate, if set, returns the one in use, or nil. Its names count beside the address that a connection came to, with that one's port.
	Certificate func() *x509.Certificate
}

// LocalAddress returns the address that a request came to.
func LocalAddress(r *http.Request) net.Addr {
	local, _ := r.Context().Value(http.LocalAddrContextKey).(net.Addr)
	return local
}

func (n Names) has(host string, local net.Addr) bool {
	if len(n.Hosts) > 0 || local == nil {
		return slices.Contains(n.Hosts, host)
	}
	name, port, _ := net.SplitHostPort(host)
	own, err := netip.ParseAddrPort(local.String())
	if err != nil || port != strconv.Itoa(int(own.Port())) {
		return false
	}
	return name == own.Addr().Unmap().String() || name == "localhost" && own.Addr().IsLoopback() || n.certifies(name)
}

func (n Names) certifies(name string) bool {
	if n.Certificate == nil {
		return false
	}
	leaf := n.Certificate()
	return leaf != nil && leaf.VerifyHostname(name) == nil
}

// ErrLoginExpired is cured by a new login.
var ErrLoginExpired = errors.New("the login has expired")

// CheckLogin returns a login that is signed, is for this server and has not expired. Whether its key may read the account is for [chain.CheckReader].
func (n Names) CheckLogin(text string, local net.Addr, now time.Time) (*chain.Login, error) {
	login, err := chain.ParseLogin(text)
	switch {
	case err != nil:
		return nil, fmt.Errorf("the login is %w", err)
	case !n.has(login.Host, local):
		return nil, fmt.Errorf("the login is for %.80q, which this server does not know as its own name: its operator can set public-url", login.Host)
	case !now.Before(login.Payment.Expiry.Time()):
		return nil, ErrLoginExpired
	case !login.Payment.Verify():
		return nil, errors.New("the login's key did not sign it")
	}
	return &login, nil
}
