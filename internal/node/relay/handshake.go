package relay

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/coder/websocket"

	"kestrel/chain"
	"kestrel/internal/redact"
	"kestrel/internal/transport"
	"kestrel/internal/transport/link"
	"kestrel/internal/transport/socket"
)

// Path is where a node's API port serves its Server.
const Path = "/relay"

const (
	// protocol changes whenever nodes of two builds could misread each other.
	protocol = "kestrel.relay.7"

	headerChain     = "Kestrel-Chain"
	headerAdvertise = "Kestrel-Advertise"
	headerReferral  = "Kestrel-Referral"
	headerEmulated  = "Kestrel-Emulated"
	// headerEpoch is the latest that the follower knows of, so that it is sent only the proofs that it lacks.
	headerEpoch = "Kestrel-Epoch"
	// headerProtocol is the latest version of the chain's protocol that its sender implements. Both ends send it.
	headerProtocol = "Kestrel-Protocol"
	// A follower gives each link a random name, by which its subflows can join it.
	headerLink = "Kestrel-Link"
	headerJoin = "Kestrel-Join"
	// headerSide asks for no link, but for the side of a fork that has halted the node.
	headerSide = "Kestrel-Side"

	// dialRoundTrips counts those of TCP and the upgrade.
	dialRoundTrips = 2
	silence        = 3 * time.Second
	// subflowSilence outlasts several losses of the same packet, since one stuck subflow does no harm.
	subflowSilence = 30 * time.Second
	// maxDownward holds the largest partial block.
	maxDownward = chain.MaxPartialBytes
	// maxBatch is the most that one message of proofs may have. Followers that run 0.3.0 take no more.
	maxBatch = 16 << 20
	// maxUpward holds the evidence of a fork among the most validators, with over a hundred headers.
	maxUpward = 64 << 10
)

var (
	serverLimits   = link.Limits{Message: maxUpward, Queue: maxDownward + maxBatch, Silence: silence}
	followerLimits = link.Limits{Message: maxDownward, Queue: 4 << 20, Silence: silence}
	// A subflow carries pieces of messages down, and only acknowledgements up. The largest message makes at least nine pieces.
	serverSubflowLimits   = link.Limits{Message: 16, Queue: maxDownward / 4, Silence: subflowSilence}
	followerSubflowLimits = link.Limits{Message: maxDownward / 8, Queue: 1 << 20, Silence: subflowSilence}
)

// CheckURL reports whether a URL can name a node: a scheme and a host, and
// nothing that would let gossip aim our requests at other services' paths.
func CheckURL(address string) error {
	parsed, err := url.Parse(address)
	if err == nil && parsed.User != nil {
		return fmt.Errorf("the URL of %s must not hold a token: give that in a file, with --node-token", redact.URL(address))
	}
	if err != nil || len(address) > maxURL || !redact.Usable(address) || address != parsed.Scheme+"://"+parsed.Host ||
		parsed.Scheme != "http" && parsed.Scheme != "https" {
		return fmt.Errorf("a node's URL must be http://HOST:PORT or https://HOST:PORT, not %q", redact.URL(address))
	}
	return nil
}

// A dialler opens links to other nodes' Servers.
type dialler struct {
	chain       chain.Hash
	advertise   string
	net         transport.Net
	credentials socket.Credentials
	// seeds may be dialled wherever they are, and other addresses only inside trusted.
	seeds   []string
	trusted Networks
}

// named reports whether the operator has named an address that may be dialled: as a seed, or by giving the trusted networks.
// The default networks are everybody's, and a stranger behind a proxy seems to be inside them.
func (d *dialler) named(address string) bool {
	return len(d.trusted) > 0 || slices.Contains(d.seeds, address)
}

// client returns the only way to a neighbour. It adds the token, if the neighbour may see it.
func (d *dialler) client(address string) *http.Client {
	dial := d.net.Dialer(d.trusted.checkDial)
	if slices.Contains(d.seeds, address) {
		dial = d.net.Dialer(nil)
	}
	var way http.RoundTripper = &http.Transport{
		DialContext: dial, TLSClientConfig: d.credentials.TLS, DisableKeepAlives: true, DisableCompression: true, MaxResponseHeaderBytes: 16 << 10,
	}
	if d.named(address) {
		way = authorizing{way, d.credentials}
	}
	return &http.Client{Transport: way, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
}

// get makes a request that opens no link.
func (d *dialler) get(ctx context.Context, address string, header http.Header) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, address+Path, nil)
	if err != nil {
		return nil, err
	}
	request.Header = header
	return d.client(address).Do(request)
}

// authorizing adds a token to each request.
type authorizing struct {
	next        http.RoundTripper
	credentials socket.Credentials
}

func (a authorizing) RoundTrip(request *http.Request) (*http.Response, error) {
	request = request.Clone(request.Context())
	a.credentials.Authorize(request.Header)
	return a.next.RoundTrip(request)
}

// A mismatch is a refusal that no retry will cure, which the operator should hear of.
type mismatch struct{ error }

// A dialledLink has the headers with which the other node accepted it.
type dialledLink struct {
	*link.Link
	header http.Header
}

// dial returns a link, or else whom a node without room referred us to.
func (d *dialler) dial(ctx context.Context, address, name string, known chain.Epoch) (*dialledLink, referrals, error) {
	return d.connect(ctx, address, http.Header{headerAdvertise: {d.advertise}, headerLink: {name}, headerEpoch: {fmt.Sprint(known)}}, followerLimits)
}

// join returns a subflow of the named link.
func (d *dialler) join(ctx context.Context, address, name string) (*link.Link, error) {
	subflow, _, err := d.connect(ctx, address, http.Header{headerJoin: {name}}, followerSubflowLimits)
	if err != nil {
		return nil, err
	}
	return subflow.Link, nil
}

func (d *dialler) connect(ctx context.Context, address string, header http.Header, limits link.Limits) (*dialledLink, referrals, error) {
	header.Set(headerChain, d.chain.String())
	header.Set(headerEmulated, d.net.Name())
	header.Set(headerProtocol, fmt.Sprint(chain.LatestProtocol))
	//nolint:bodyclose // The library closes it.
	socket, response, err := websocket.Dial(ctx, address+Path, &websocket.DialOptions{
		HTTPClient: d.client(address), HTTPHeader: header, Subprotocols: []string{protocol},
	})
	if _, untrusted := errors.AsType[*tls.CertificateVerificationError](err); untrusted || errors.Is(err, http.ErrSchemeMismatch) || errors.Is(err, errUntrusted) {
		return nil, nil, mismatch{err}
	} else if response == nil {
		return nil, nil, err
	}
	remote := response.Header.Get(headerEmulated)
	delayed := d.net.Handshake(ctx, remote, dialRoundTrips)
	switch {
	case err == nil:
	case delayed != nil:
		return nil, nil, delayed
	case response.StatusCode == http.StatusGone:
		return nil, nil, d.fetchSuccessor(ctx, address, header)
	case response.StatusCode == http.StatusServiceUnavailable:
		urls := slices.DeleteFunc(response.Header.Values(headerReferral), func(url string) bool { return CheckURL(url) != nil })
		return nil, urls[:min(len(urls), maxReferrals)], refusal(response)
	case response.StatusCode == http.StatusUnauthorized && d.credentials.Token != nil && !d.named(address):
		return nil, nil, mismatch{errUnnamed}
	default:
		return nil, nil, mismatch{refusal(response)}
	}
	if delayed != nil {
		_ = socket.CloseNow()
		return nil, nil, delayed
	}
	opened, err := open(socket, d.net, remote, limits)
	return &dialledLink{opened, response.Header}, nil, err
}

func refusal(response *http.Response) error {
	text, _ := io.ReadAll(io.LimitReader(response.Body, 200)) // only for the log
	return fmt.Errorf("%s: %q", response.Status, strings.TrimSpace(string(text)))
}

// checkRequest says why the dialling node could never follow this one.
func checkRequest(request *http.Request, chainID chain.Hash) error {
	if request.Header.Get("Sec-WebSocket-Protocol") != protocol {
		return fmt.Errorf("this node speaks %s over WebSocket", protocol)
	}
	if request.Header.Get(headerChain) != chainID.String() {
		return fmt.Errorf("this node is on chain %s", chainID)
	}
	return nil
}

// accept upgrades a request. If it fails, it has answered the request.
func accept(w http.ResponseWriter, request *http.Request, network transport.Net, limits link.Limits) (*link.Link, error) {
	socket, err := websocket.Accept(w, request, &websocket.AcceptOptions{Subprotocols: []string{protocol}})
	if err != nil {
		return nil, err
	}
	return open(socket, network, request.Header.Get(headerEmulated), limits)
}

// open uses a WebSocket as a plain stream, so that one write can carry several messages.
func open(socket *websocket.Conn, network transport.Net, remote string, limits link.Limits) (*link.Link, error) {
	stream, err := network.Wrap(abrupt{websocket.NetConn(context.Background(), socket, websocket.MessageBinary), socket}, remote)
	if err != nil {
		_ = socket.CloseNow()
		return nil, err
	}
	return link.New(stream, limits), nil
}

// abrupt closes without WebSocket's farewell, which would block on a dead link.
type abrupt struct {
	net.Conn
	socket *websocket.Conn
}

func (a abrupt) Close() error { return a.socket.CloseNow() }
