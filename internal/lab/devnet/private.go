package devnet

import (
	"errors"
	"os"
	"slices"

	"kestrel/internal/access"
)

// operatorRate is more calls a second than a load makes of one read node.
const operatorRate = 500_000

// openToEveryone is for the nodes that other hosts reach.
const openToEveryone = "--open-to=everyone"

// makePrivate gives the read nodes the access and the limits of deploy/reader.toml. They and their operator share one token.
func (n *Network) makePrivate(readers []*Node) error {
	token, hash := access.NewToken()
	list, err := access.Entry{Name: "operator", Hash: hash, Follower: true, Rate: operatorRate}.Text()
	if err != nil {
		return err
	}
	listFile, tokenFile := n.Path("keys/access.toml"), n.Path("keys/node.token")
	for _, node := range readers {
		node.Token = token
		node.arguments = slices.DeleteFunc(node.arguments, func(argument string) bool { return argument == openToEveryone })
		node.arguments = append(node.arguments, "--access", listFile, "--open-to", "payers", "--node-token", tokenFile,
			"--trusted-networks", "127.0.0.1/32", "--limit-source-connections", "200", "--limit-source-rate", "5000")
	}
	return errors.Join(os.WriteFile(listFile, list, 0o600), os.WriteFile(tokenFile, []byte(token), 0o600))
}
