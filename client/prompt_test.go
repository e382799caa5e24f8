package client_test

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"io"
	"testing"
	"time"

	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/node/rpc"
)

// A slowUser takes 13 seconds over each prompt.
type slowUser struct{ crypto.Signer }

func (u slowUser) Sign(random io.Reader, digest []byte, options crypto.SignerOpts) ([]byte, error) {
	time.Sleep(13 * time.Second)
	return u.Signer.Sign(random, digest, options)
}

func TestAUserHasTimeForEveryKindOfPrompt(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := startForgetful(t, 1000, rpc.Limits{})
		private, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
		must(t, err)
		device, err := client.NewSigner(slowUser{private})
		must(t, err)
		_, err = f.AuthorizeKey(f.ctx, f.AccountKeys[1], device.Account(), chain.Grant{Rights: chain.AllRights}, chain.Final)
		must(t, err)

		key := client.OnBehalfOf(f.Address(1), device)
		_, err = f.PayRequest(f.ctx, key, f.sell(client.Sale{Amount: 1, Lifetime: 7 * day}), client.PayOptions{})
		must(t, err)
		_, err = f.Capture(f.ctx, key, nil, client.Capture{Hold: f.placeHold(), All: true}, chain.Final)
		must(t, err)
		_, err = f.RevokeKey(f.ctx, key, device.Account(), chain.Final)
		must(t, err)
	})
}
