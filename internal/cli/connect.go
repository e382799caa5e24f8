package cli

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"syscall"

	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/state/keyfile"
	"kestrel/internal/textfile"
)

// clientFlags say which nodes a client command talks to.
type clientFlags struct {
	Node       []string     `env:"KESTREL_NODE" default:"http://127.0.0.1:7400" placeholder:"URL" help:"Nodes to use, the nearest first (default: ${default})."`
	ParentNode []string     `env:"KESTREL_PARENT_NODE" placeholder:"URL" help:"In the successor of an ended chain: nodes of that chain, for its payments."`
	Waivers    []chain.Hash `env:"KESTREL_WAIVERS" placeholder:"DIGEST" help:"Take seals across these waivers of the operators, although they withstand only about a sixth of the validators."`
	chainFlags
	trustFlags
	// hasIndex says that the command asks an index about what the nodes have pruned.
	hasIndex bool
}

// chainFlags say which chain a command is about, and with which key it reads.
type chainFlags struct {
	ChainID chain.Hash  `name:"chain-id" env:"KESTREL_CHAIN_ID" placeholder:"ID" help:"Refuse a node or an index that serves any other chain. Naming the successor of an ended chain adopts it."`
	ReadKey readKeyFile `env:"KESTREL_READ_KEY" placeholder:"FILE" help:"Read private accounts with this key of theirs. An account that is named by its key file needs none."`
}

// caFlags say whose TLS certificates to accept.
type caFlags struct {
	CA string `name:"ca" env:"KESTREL_CA" placeholder:"FILE" help:"Trust these PEM certificates for https URLs, in place of the system's."`
}

// trustFlags say whose TLS certificates to accept, and what to show a node that keeps strangers out.
type trustFlags struct {
	caFlags
	NodeToken string `env:"KESTREL_NODE_TOKEN" placeholder:"FILE" help:"Show the token in this file to the nodes, for those that keep strangers out."`
}

func (f *trustFlags) token() (string, error) {
	if f.NodeToken == "" {
		return "", nil
	}
	return keyfile.LoadToken(f.NodeToken)
}

// trust returns nil for the system's settings.
func (f *caFlags) trust() (*tls.Config, error) {
	if f.CA == "" {
		return nil, nil
	}
	text, err := textfile.Read(f.CA)
	if err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(text) {
		return nil, fmt.Errorf("%s holds no PEM certificate", f.CA)
	}
	return &tls.Config{RootCAs: roots}, nil
}

func (f *clientFlags) dial(ctx context.Context, urls ...string) (*client.Client, error) {
	config, err := f.config(ctx, urls...)
	if err != nil {
		return nil, err
	}
	return client.Connect(ctx, config)
}

// A dialer in a command's context opens its connections to nodes, so that a test can run it on a network in memory.
type (
	dialer    = func(ctx context.Context, network, address string) (net.Conn, error)
	dialerKey struct{}
)

func (f *clientFlags) config(ctx context.Context, urls ...string) (client.Config, error) {
	trust, err := f.trust()
	if err != nil {
		return client.Config{}, err
	}
	token, err := f.token()
	dial, _ := ctx.Value(dialerKey{}).(dialer)
	return client.Config{URLs: urls, ParentURLs: f.ParentNode, ChainID: f.ChainID, Waivers: f.Waivers, TLS: trust, Token: token, DialContext: dial, HasIndex: f.hasIndex}, err
}

func (f *clientFlags) connect(ctx context.Context) (*client.Client, error) {
	c, err := f.dial(ctx, f.Node...)
	if errors.Is(err, syscall.ECONNREFUSED) {
		err = fmt.Errorf("%w\nStart a network with 'kestrel devnet', or name a node with --node", err)
	}
	return c, err
}

// connectFor is connect for a command that may have been given a request. That names a chain, but only the user can adopt a successor.
func (f *clientFlags) connectFor(ctx context.Context, request chain.Request) (*client.Client, error) {
	pinned := f.ChainID != chain.Hash{}
	f.ChainID = cmp.Or(f.ChainID, request.ChainID)
	c, err := f.connect(ctx)
	if err == nil && !pinned && len(c.Parents()) > 0 {
		c.Close()
		return nil, c.Parents()[0].End()
	}
	return c, err
}

// explainEnd adds to the news of a chain's end how to go on.
func explainEnd(err error) error {
	if !errors.Is(err, client.ErrEnded) {
		return err
	}
	return fmt.Errorf("%w\nOnce the operators have confirmed the successor's id, adopt it: run this again with that --chain-id and its --node, and with the old nodes as --parent-node", err)
}

// units is an amount as people write it, such as 1.50.
type units chain.Amount

func (u *units) UnmarshalText(text []byte) error {
	amount, err := chain.ParseAmount(string(text))
	*u = units(amount)
	return err
}

// An account is named by its address, or by its key file.
type account chain.Address

func (a *account) UnmarshalText(text []byte) error {
	if bytes.HasPrefix(text, []byte("0x")) {
		return (*chain.Address)(a).UnmarshalText(text)
	}
	key, _, err := loadPayerKey(string(text))
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%q is neither an address (0x and 40 hexadecimal digits) nor a key file", text)
	} else if err != nil {
		return err
	}
	*a = account(key.Account())
	return nil
}

// A level may also be called by the word that the commands print for it.
type level chain.Level

var levelWords = map[chain.Level]string{chain.Provisional: "paid", chain.Locked: "locked", chain.Final: "final", chain.Sealed: "sealed"}

func (l *level) UnmarshalText(text []byte) error {
	if string(text) == levelWords[chain.Provisional] {
		*l = level(chain.Provisional)
		return nil
	}
	return (*chain.Level)(l).UnmarshalText(text)
}

// show prints one result: as a line of JSON if so asked, and else as the text.
func show(out io.Writer, asJSON bool, value any, text string) error {
	if asJSON {
		return json.NewEncoder(out).Encode(value)
	}
	_, err := io.WriteString(out, text)
	return err
}
