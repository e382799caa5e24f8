package cli

import (
	"os"
	"testing"

	"kestrel/chain"
	"kestrel/internal/access"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/lab/rpctest"
	"kestrel/internal/node/rpc"
	"kestrel/internal/state/keyfile"
	"kestrel/internal/state/replica"
)

func TestCommandsReadPrivateAccountsWithTheKeysThatTheyAreGiven(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		w := walletOf(t, rpctest.StartIn(chain.LatestProtocol, memnet.New(), 0, rpc.Limits{}))
		noTokens, _ := access.Open(os.DevNull, nil)
		w.Access = rpc.Access{List: noTokens, OpenToPayers: true}
		w.Serve(w.NewNode(replica.Options{}), rpc.Limits{})
		w.Run()
		if err := keyfile.Save(w.key+".till", w.AccountKeys[2]); err != nil {
			t.Fatal(err)
		}
		w.expect("key authorize KEY.till --key KEY --may refund --limit 1", 0, `Done.*may do everything`)
		for _, read := range []string{"balance", "key list", "frozen"} {
			w.expect(read+" ME", exitFailure, `^$`)
			w.expect(read+" SHOP --read-key KEY", exitFailure, `^$`)
			w.expect(read+" KEY", 0, `.`)
			w.expect(read+" ME --read-key KEY.till", 0, `.`)
		}
		w.expect("key revoke KEY.till --key KEY", 0, `Done`)
		w.expect("balance ME --read-key KEY.till", exitFailure, `^$`)
		w.expect("key authorize SHOP --key KEY.till --from ME --may refund --limit 1", exitDenied, `^$`)

		code := w.newRequest("--open --reusable") // Its fence is private too.
		w.expectAt(code, "pay --key KEY --amount 101 --purchase KEY.first", exitDeclined, "")
		w.expectAt(code, "pay --key KEY --amount 1 --purchase KEY.second", 0, "final")
	})
}

func TestSettingsThatWouldUndoPrivacyAreRefused(t *testing.T) {
	for _, others := range []string{"clients", "followers"} {
		flags := nodeFlags{nodeAccessFlags: nodeAccessFlags{Access: os.DevNull, OpenTo: []string{"payers", others}}}
		if _, err := flags.access(settingUp()); err == nil {
			t.Errorf("a node is open to payers and to all %s", others)
		}
	}
}
