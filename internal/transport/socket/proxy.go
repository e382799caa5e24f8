package socket

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/base64"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"

	"golang.org/x/net/http/httpproxy"

	"kestrel/internal/dial"
)

// mostProxyHeaderBytes bounds a proxy's answer to CONNECT.
const mostProxyHeaderBytes = 64 << 10

// EnvironmentDialer returns the way to a URL: direct, or through the proxy that HTTP_PROXY, HTTPS_PROXY and NO_PROXY choose.
// It always asks the proxy for a tunnel, as RFC 6455 says. Package http does so only for TLS, and most proxies drop a plain upgrade.
func EnvironmentDialer(target string) DialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		_, proxy, err := route(target)
		if err != nil {
			return nil, err
		} else if proxy == nil {
			return dial.Context(ctx, network, address)
		}
		conn, err := tunnel(ctx, proxy, address)
		if err != nil {
			return nil, &net.OpError{Op: "proxyconnect", Net: network, Err: err}
		}
		return conn, nil
	}
}

// Prepare waits for the look-up that an EnvironmentDialer will need, so that the dial's deadline need not cover it.
func Prepare(ctx context.Context, target string) {
	if parsed, proxy, err := route(target); err == nil {
		dial.Prepare(ctx, cmp.Or(proxy, parsed).Hostname())
	}
}

// route parses a URL, and returns its proxy too, if it has one.
func route(target string) (parsed, proxy *url.URL, err error) {
	if parsed, err = url.Parse(target); err != nil {
		return nil, nil, err
	}
	parsed.Scheme = strings.Replace(parsed.Scheme, "ws", "http", 1)
	proxy, err = httpproxy.FromEnvironment().ProxyFunc()(parsed)
	return parsed, proxy, err
}

func tunnel(ctx context.Context, proxy *url.URL, address string) (net.Conn, error) {
	port := "80"
	if proxy.Scheme == "https" {
		port = "443"
	} else if proxy.Scheme != "http" {
		return nil, fmt.Errorf("a %s proxy cannot be used: name an http or https one, or list the node in NO_PROXY", proxy.Scheme)
	}
	conn, err := dial.Context(ctx, "tcp", net.JoinHostPort(proxy.Hostname(), cmp.Or(proxy.Port(), port)))
	if err != nil {
		return nil, err
	}
	if proxy.Scheme == "https" {
		conn = tls.Client(conn, &tls.Config{ServerName: proxy.Hostname()}) // The first write makes the handshake.
	}
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	if err := askForTunnel(conn, proxy.User, address); err != nil {
		_ = conn.Close()
		return nil, cmp.Or(ctx.Err(), err)
	}
	return conn, nil
}

func askForTunnel(proxy net.Conn, user *url.Userinfo, address string) error {
	request := &http.Request{Method: http.MethodConnect, URL: &url.URL{Opaque: address}, Host: address, Header: http.Header{}}
	if password, _ := user.Password(); user != nil {
		request.Header.Set("Proxy-Authorization", "Basic "+base64.StdEncoding.EncodeToString([]byte(user.Username()+":"+password)))
	}
	if err := request.Write(proxy); err != nil {
		return err
	}
	// The buffer can take nothing of the server's, which waits for us to speak.
	response, err := http.ReadResponse(bufio.NewReader(io.LimitReader(proxy, mostProxyHeaderBytes)), request) //nolint:bodyclose // The body is the tunnel.
	if err == nil && response.StatusCode/100 != 2 {
		err = &RefusedError{Code: response.StatusCode, Status: "the proxy answers " + response.Status, RetryAfter: response.Header.Get("Retry-After")}
	}
	return err
}
