package cli

import (
	"io"

	"kestrel/chain"
	"kestrel/internal/access"
	"kestrel/internal/state/keyfile"
)

type tokenCommand struct {
	New   tokenNewCommand   `cmd:"" help:"Make a token in a new private file, and print its entry for the access file of a node or an index."`
	Login tokenLoginCommand `cmd:"" help:"Print a login, which serves as a token to read one account: for the explorer, curl or an Ethereum wallet."`
}

type tokenNewCommand struct {
	File        string    `arg:"" help:"The token's file, which goes to its holder."`
	Name        string    `required:"" help:"Whose token it is."`
	Follower    bool      `help:"Let the holder follow a node as a read node, as well as call it."`
	Rate        int       `help:"Its calls a second at each node (default: as for one address)."`
	Connections int       `help:"Its connections to each node (default: as for one address)."`
	Accounts    []account `xor:"accounts" placeholder:"ADDRESS" help:"Let it read only these accounts, and at an index manage their webhooks."`
	Groups      []string  `xor:"groups" placeholder:"NAME" help:"Likewise for the members of these groups, which the setting groups of a node or an index defines."`
	AllAccounts bool      `xor:"accounts,groups" help:"At an index, let it read and manage everything."`
}

func (c *tokenNewCommand) Run(out io.Writer) error {
	token, hash := access.NewToken()
	holder := access.Entry{Name: c.Name, Hash: hash, Follower: c.Follower, Rate: c.Rate, Connections: c.Connections, Groups: c.Groups, AllAccounts: c.AllAccounts}
	for _, account := range c.Accounts {
		holder.Accounts = append(holder.Accounts, chain.Address(account))
	}
	entry, err := holder.Text()
	if err != nil {
		return err
	}
	if err := keyfile.SaveToken(c.File, token); err != nil {
		return err
	}
	_, err = out.Write(append(entry, '\n'))
	return err
}
