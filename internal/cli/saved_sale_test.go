package cli

import "testing"

func TestASavedHoldOrSplitDoesNotPassForAPlainPayment(t *testing.T) {
	s := newShop(t)
	for file, terms := range map[string]string{"hold": " --hold 1h", "split": " --split " + s.Address(2).String() + "=1"} {
		pay, order := "pay --key KEY --purchase KEY."+file, " --to SHOP --amount 5"
		for _, flags := range []string{order + terms, order + terms, ""} {
			s.wallet.expect(pay+flags, 0, "")
		}
		s.wallet.expect(pay+order, exitUsage, `^$`)
	}
	s.wallet.expect("pay --key KEY --purchase KEY.hold --to SHOP --amount 5 --hold 7d", exitUsage, `^$`)
}
