package cli

import (
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"

	"kestrel/client"
	"kestrel/internal/access"
	"kestrel/internal/node/rpc"
)

// nodeAccessFlags say who may use a node, and what each may read.
type nodeAccessFlags struct {
	// Access keeps strangers out, and accounts private. It is off because only the operator can make the tokens.
	// Set it on every node that others can reach: journal/keeping-strangers-out.md.
	Access string `placeholder:"FILE" help:"Serve only the holders of the tokens that this file lists; see 'kestrel token new'. It is read again when it changes."`
	// OpenTo lets shoppers pay without a token. It is off because anyone can then use up the chain's capacity.
	// Set it to payers on nodes that serve the public: journal/privacy.md.
	OpenTo []string `enum:"payers,clients,followers,everyone" placeholder:"WHOM" help:"With --access, also let in those without a token: payers, who can read only their own payments and accounts; clients, who can read everything; or followers. Without --access, only everyone: it lets the node show all accounts beyond the loopback."`
	Groups string   `placeholder:"DIR" help:"The groups that tokens can be limited to: NAME.csv lists a group's accounts in its column 'address'. It is read again when it changes."`
	// StateProofs lets an account's owner verify its balance. It is off because each proof shows other balances.
	// Set it where callers trust each other more than the node: journal/privacy.md.
	StateProofs bool `help:"Prove balances and records also to those who may read only some accounts. Each proof shows up to 15 others."`
	nameFlags
}

// nameFlags say which logins are meant for a node or an index.
type nameFlags struct {
	PublicURL []string `name:"public-url" placeholder:"URL" help:"All URLs by which clients reach this server. It refuses a login for any other (default: its own address and its certificate's names, with the port of --listen)."`
}

func (f *nameFlags) names(secured *tlsFlags) (names access.Names, _ error) {
	for _, url := range f.PublicURL {
		host := client.LoginHost(url)
		if host == "" {
			return names, fmt.Errorf("--public-url: %q is not a URL such as https://r0.example.com", url)
		}
		names.Hosts = append(names.Hosts, host)
	}
	names.Certificate = secured.leaf
	return names, nil
}

func (f *nodeFlags) access(files *reloadedFiles) (a rpc.Access, err error) {
	opens := func(to string) bool { return slices.Contains(f.OpenTo, to) }
	a = rpc.Access{OpenToPayers: opens("payers"), OpenToClients: opens("clients"), OpenToFollowers: opens("followers"), StateProofs: f.StateProofs}
	if err := checkOpenness(f.Listen, f.Access, f.OpenTo); err != nil {
		return a, err
	}
	switch { // In each case the operator expects somebody to be kept out.
	case f.Access == "" && f.Groups != "":
		return a, errors.New("--groups needs --access")
	case f.Access == "":
		return a, nil
	case a.OpenToPayers && a.OpenToClients:
		return a, errors.New("--open-to takes payers or clients, but not both: clients can read every account")
	case a.OpenToPayers && a.OpenToFollowers && len(f.RelayTo) == 0:
		return a, errors.New("--open-to payers,followers needs --relay-to: a follower can read every account")
	}
	if a.Names, err = f.names(&f.tlsFlags); err != nil {
		return a, err
	}
	a.List, a.Groups, err = openAccess(f.Access, f.Groups, files)
	return a, err
}

// openAccess returns nil for what has no path.
func openAccess(file, folder string, files *reloadedFiles) (*access.List, *access.Groups, error) {
	groups, err := access.OpenGroups(folder)
	if err := files.opened(named("--groups", err), groups.Refused); err != nil || file == "" {
		return nil, groups, err
	}
	list, err := access.Open(file, groups)
	return list, groups, files.opened(named("--access", err), list.Refused)
}

// named says which setting an error is about, if there is one.
func named(setting string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s: %w", setting, err)
}

// indexLoginFlags say whether an index lets in those without a token.
type indexLoginFlags struct {
	// OpenTo lets wallets read their own history. It is off because an index limits no rates.
	// Set it behind a proxy that does: journal/privacy.md.
	OpenTo []string `enum:"payers,everyone" placeholder:"WHOM" help:"With --access, payers: also let anybody look up a payment by its id or its request, and an account's keys read that account. Without it, everyone: show all accounts beyond the loopback."`
	nameFlags
}

// logins returns nil for an index that takes none.
func (c *indexCommand) logins() (*access.Names, error) {
	if err := checkOpenness(c.Listen, c.Access, c.OpenTo); err != nil || !slices.Contains(c.OpenTo, "payers") {
		return nil, err
	}
	names, err := c.names(&c.tlsFlags)
	return &names, err
}

// checkOpenness lets a server show every account to other hosts only if its settings say so.
func checkOpenness(listen, accessFile string, openTo []string) error {
	everyone := slices.Contains(openTo, "everyone")
	switch {
	case everyone && (accessFile != "" || len(openTo) > 1):
		return errors.New("--open-to everyone keeps nobody out, so it goes with neither --access nor another value")
	case everyone || accessFile != "":
		return nil
	case len(openTo) > 0:
		return errors.New("--open-to needs --access")
	}
	if onLoopback(listen) {
		return checkAddresses("--listen", listen)
	}
	return fmt.Errorf("--listen %s would show every account to other hosts: set --access, or else --open-to everyone", listen)
}

// onLoopback reports whether no other host can reach an address. A malformed one reaches nobody.
func onLoopback(address string) bool {
	host, _, err := net.SplitHostPort(address)
	return err != nil || strings.EqualFold(host, "localhost") || net.ParseIP(host).IsLoopback()
}
