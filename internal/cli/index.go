package cli

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"log/slog"
	"net/netip"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/index"
	"kestrel/internal/index/database"
	"kestrel/internal/index/webhook"
	"kestrel/internal/version"
	"kestrel/web"
)

type indexCommand struct {
	Config   configFile `placeholder:"FILE" help:"Read settings from this TOML file."`
	Database string     `default:"kestrel-index.db" placeholder:"FILE|URL" help:"An SQLite file, a postgres:// URL, or PostgreSQL's settings such as 'host=db dbname=kestrel' (default: ${default})."`
	Listen   string     `default:"127.0.0.1:7600" placeholder:"HOST:PORT" help:"Where to serve the API and the explorer (default: ${default})."`
	Archive  []string   `placeholder:"URL" help:"Nodes that keep the whole chain, for the history that the read nodes lack."`
	// SkipPast makes a new index ready at once. It is off because the index then cannot answer for earlier payments.
	// Set it if your accounts have none, or no node has kept them: journal/off-by-default.md.
	SkipPast bool `help:"Start a new database at the present, and not at the genesis."`
	// Accounts and Share make the database smaller and its writes fewer. They are off because the index then cannot answer for other accounts.
	// Set one for a single firm's shops, or where one database cannot keep up: journal/index-exactly-once.md.
	Accounts []chain.Address `xor:"scope" placeholder:"ADDRESS" help:"Hold only these accounts' payments (default: all)."`
	Share    *share          `xor:"scope" placeholder:"I/N" help:"Hold only share I of N of all accounts, counted from 0."`
	// Spread evens out the shares. It is off because no one index can then answer for such an account.
	// Name any account that most payments pay: journal/index-of-a-slice.md.
	Spread []chain.Address `placeholder:"ADDRESS" help:"With --share: divide these accounts' payments among all shares, as for a fee account. Give every share the same list."`
	// KeepMonths bounds the database. It is off because it deletes history that shops may have to keep.
	// Set it once old statements are stored elsewhere: journal/index-intake.md.
	KeepMonths uint16 `placeholder:"N" help:"Keep only the payments of this month and the N before it (default: all)."`
	clientFlags
	tlsFlags
	indexLoginFlags

	TokenFile string `default:"kestrel-index.token" placeholder:"FILE" help:"The operator's token, which may read every account and manage every webhook. It is made if it is missing (default: ${default})."`
	// Access keeps shops from reading each other's payments. It is off because only the operator can make the tokens.
	// Set it on every index that others can reach: journal/shops-at-one-index.md.
	Access string `placeholder:"FILE" help:"Serve only the operator and the holders of the tokens that this file lists, each for its own accounts; see 'kestrel token new'. It is read again when it changes."`
	Groups string `placeholder:"DIR" help:"A folder in which NAME.csv lists the members of the group NAME, in its column address. It is read again when it changes."`
	// WebhooksAllow lets webhooks reach your own servers. It is off because whoever adds an endpoint could then call any host there.
	// Set it to just the networks of those servers: journal/off-by-default.md.
	WebhooksAllow []netip.Prefix `placeholder:"CIDR" help:"Private networks that webhooks may be sent to (default: none)."`
	// WebhooksProxy lets webhooks leave a closed network. It is off because a proxy resolves names again, past the check for private addresses.
	// Set it only to a proxy that makes that check itself: journal/ordinary-set-ups.md.
	WebhooksProxy   string          `placeholder:"URL" help:"Send webhooks through this proxy, which must itself refuse private addresses."`
	WebhooksBackoff []time.Duration `placeholder:"PAUSE" help:"The pauses between attempts to deliver a webhook (default: twelve, from 1s to 24h)."`
	WebhooksKeep    time.Duration   `default:"720h" help:"How long webhooks can be replayed; 0 keeps them all."`

	LogFormat string     `default:"text" enum:"text,json" help:"text or json."`
	LogLevel  slog.Level `default:"info" help:"debug, info, warn or error."`
}

func (*indexCommand) Help() string { return settingsHelp }

func (c *indexCommand) Run(ctx context.Context) error {
	nodes := client.Config{URLs: slices.Concat(c.Node, c.Archive), ParentURLs: c.ParentNode, ChainID: c.ChainID, Waivers: c.Waivers}
	if err := nodes.CheckURLs(); err != nil {
		return wrongSettings(err)
	}
	scope := api.IndexScope{Accounts: c.Accounts, Share: (*api.Share)(c.Share), Spread: c.Spread}
	trust, err := c.trust()
	if err != nil {
		return wrongSettings(err)
	}
	nodes.TLS = trust
	token, err := followToken(ctx, c.TokenFile)
	if err != nil {
		return wrongSettings(fmt.Errorf("--token-file: %w", err))
	}
	guard, err := c.guard()
	if err != nil {
		return wrongSettings(err)
	}
	logins, err := c.logins()
	if err != nil {
		return wrongSettings(err)
	}
	log, queue := openLog(os.Stderr, c.LogFormat, c.LogLevel)
	defer queue.Flush()
	files := &reloadedFiles{log: log}
	if nodes.GetToken, err = c.renewableToken(files); err != nil {
		return err
	}
	holders, groups, err := openAccess(c.Access, c.Groups, files)
	if err != nil {
		return wrongSettings(err)
	}
	secure, metrics, err := c.serving(ctx, files)
	if err != nil {
		return err
	}
	listener, err := listenOn(c.Listen)
	if err != nil {
		return err
	}
	scheme := map[bool]string{false: "http://", true: "https://"}[c.secure()]
	log.Info("serving", "url", scheme+listener.Addr().String(), "build", version.Current().String(), "queries_need_a_token", holders != nil)
	err = index.Run(ctx, index.Config{
		Nodes:    nodes,
		Database: database.Config{Source: c.Database},
		Scope:    scope, SkipPast: c.SkipPast, KeepMonths: int(c.KeepMonths),
		ConflictFile: c.conflictFile(), Listener: secure(listener), Collectors: append(metrics, queue.Collector(), files.collector()), Token: token, Access: holders, Groups: groups, Logins: logins, Explorer: web.Explorer, Log: log,
		Guard: guard, Backoff: c.WebhooksBackoff, KeepMessages: c.WebhooksKeep,
	})
	if _, ok := errors.AsType[index.SettingsError](err); ok {
		return wrongSettings(err)
	}
	if errors.Is(err, database.ErrIncompatible) {
		return exitError{err, exitSettings}
	}
	return err
}

func (c *indexCommand) guard() (guard webhook.Guard, err error) {
	if guard.Allowed = c.WebhooksAllow; c.WebhooksProxy == "" {
		return guard, nil
	}
	guard.Proxy, err = url.Parse(c.WebhooksProxy)
	if err != nil || guard.Proxy.Host == "" || !slices.Contains([]string{"http", "https", "socks5"}, guard.Proxy.Scheme) {
		return guard, errors.New("--webhooks-proxy must be a URL such as http://proxy:3128") // The parser's error would quote a password.
	}
	return guard, nil
}

// conflictFile is beside the token's, which several indexes may share. A mounted secret's
// folder is read-only, so the next choice is SQLite's folder, or else the working one.
func (c *indexCommand) conflictFile() string {
	located := database.Locate(c.Database)
	usual := fmt.Sprintf("%s.conflict-%08x", c.TokenFile, crc32.ChecksumIEEE([]byte(located)))
	choices := []string{usual, filepath.Base(usual)}
	if filepath.IsAbs(located) {
		choices[1] = filepath.Join(filepath.Dir(located), choices[1])
	}
	exists := func(path string) bool { _, err := os.Stat(path); return err == nil }
	writable := func(path string) bool { return checkWritable(filepath.Dir(path)) == nil }
	for _, suits := range []func(string) bool{exists, writable} {
		if i := slices.IndexFunc(choices, suits); i >= 0 {
			return choices[i]
		}
	}
	return usual
}

// A share is written I/N.
type share api.Share

func (s *share) UnmarshalText(text []byte) error {
	if _, err := fmt.Sscanf(string(text)+"\n", "%d/%d\n", &s.Index, &s.Of); err != nil {
		return fmt.Errorf("%q is not a share such as 0/4", text)
	}
	return nil
}
