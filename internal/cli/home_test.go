package cli

import (
	"testing"

	"kestrel/chain"
	"kestrel/internal/state/keyfile"
)

func TestAShopJoinsAndLeavesAHome(t *testing.T) {
	inLatestProtocol(t, func(t *testing.T, w *wallet) {
		succeed(t, keyfile.Save(w.key+".shop", w.AccountKeys[1]))
		keeper, other := w.Address(0).String(), chain.Address{9}.String()
		w.expect("home join --key KEY.shop "+keeper, exitDeclined, "^$")
		w.expect("home show SHOP", 0, "has no home")
		w.expect("home admit --key KEY SHOP "+other, 0, "(?s)admission of "+w.Address(1).String()+".*admission of "+other)
		w.expect("home join --key KEY.shop --json "+keeper, 0, `"set_home"`)
		w.expect("home show --json SHOP", 0, `(?i)"home": *"`+keeper)
		w.expect("home leave --key KEY.shop", 0, "leaving its home")
		w.expect("home show SHOP", 0, "has no home")
		w.expect("home join --key KEY.shop "+keeper, exitDeclined, "^$")
		w.expect("home admit --key KEY SHOP", 0, "")
		w.expect("home join --key KEY.shop "+keeper, 0, "joining the home of "+keeper)
		w.expect("home remove --key KEY SHOP", 0, "removal of")
		w.expect("home show SHOP", 0, "has no home")
	})
}
