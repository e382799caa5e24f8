package webhook

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"
	"syscall"
	"time"
	"unicode"

	"kestrel/internal/dial"
)

// A Guard keeps webhooks away from private addresses. Otherwise whoever can name an
// endpoint could make the index send requests to services that only it can reach.
type Guard struct {
	// Allowed lists the networks that are fine although they are private.
	Allowed []netip.Prefix
	// Proxy, unless it is nil, carries every request. It resolves names itself, so it must refuse private addresses too.
	Proxy *url.URL
}

// reserved lists the networks that are not public although package netip calls them global.
// Several are IPv6 networks whose addresses stand for IPv4 ones, which may be private.
var reserved = func() (prefixes []netip.Prefix) {
	for _, text := range []string{
		"0.0.0.0/8", "100.64.0.0/10", "192.0.0.0/24", "192.0.2.0/24", "192.88.99.0/24", "198.18.0.0/15", "198.51.100.0/24", "203.0.113.0/24", "240.0.0.0/4",
		"::/96", "::ffff:0:0:0/96", "64:ff9b::/96", "64:ff9b:1::/48", "100::/64", "2001::/23", "2001:db8::/32", "2002::/16", "3fff::/20", "5f00::/16", "fec0::/10",
	} {
		prefixes = append(prefixes, netip.MustParsePrefix(text))
	}
	return prefixes
}()

// errPrivate does not name the address. Shops read it, and must not learn where the operator's own names lead.
var errPrivate = errors.New("the host has a private address, which the index's operator has not allowed with --webhooks-allow")

func (g Guard) check(address netip.Addr) error {
	address = address.Unmap().WithZone("")
	holds := func(p netip.Prefix) bool { return p.Contains(address) }
	public := address.IsGlobalUnicast() && !address.IsPrivate() && !slices.ContainsFunc(reserved, holds)
	if public || slices.ContainsFunc(g.Allowed, holds) {
		return nil
	}
	return errPrivate
}

// CheckURL tells whoever adds an endpoint at once if it cannot work. It is not the defence, since a name
// can resolve to another address later: the dialer checks every connection.
func (g Guard) CheckURL(ctx context.Context, text string) error {
	parsed, err := url.Parse(text)
	if err != nil || parsed.Scheme != "http" && parsed.Scheme != "https" || parsed.Hostname() == "" {
		return fmt.Errorf("%q is not an http or https URL", text)
	}
	// The operator reads the URLs in a terminal, to find those that a thief has added.
	if strings.ContainsFunc(text, func(r rune) bool { return !unicode.IsPrint(r) }) {
		return fmt.Errorf("%+q has a character that cannot be printed", text)
	}
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	addresses, _ := dial.Lookup(ctx, parsed.Hostname()) // The name may not exist yet.
	for _, address := range addresses {
		if err = g.allow(net.JoinHostPort(address, "0")); err == nil {
			return nil
		}
	}
	return err
}

// allow checks the very address that a Dialer is about to connect to.
func (g Guard) allow(address string) error {
	parsed, err := netip.ParseAddrPort(address)
	if err != nil {
		return err
	}
	return g.check(parsed.Addr())
}

// route returns how to connect for a request, and how to choose its proxy. The environment's
// proxy is not used: the operator has not said that it keeps requests from private addresses.
func (g Guard) route(dialer Dialer) (dialFunc, proxyFunc) {
	if g.Proxy == nil {
		return dialer(g.allow), nil
	}
	return dialer(func(string) error { return nil }), func(r *http.Request) (*url.URL, error) {
		return g.Proxy, g.CheckURL(r.Context(), r.URL.String())
	}
}

type proxyFunc = func(*http.Request) (*url.URL, error)

// A Dialer returns a way to open TCP connections, which first asks allow about the IP address and port that a name resolved to.
type Dialer func(allow func(address string) error) dialFunc

type dialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

func osDialer(allow func(address string) error) dialFunc {
	return dial.With(&net.Dialer{Control: func(_, address string, _ syscall.RawConn) error { return allow(address) }})
}
