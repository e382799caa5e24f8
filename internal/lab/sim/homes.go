package sim

import "kestrel/chain"

// stormyHomes is a storm in which accounts keep changing homes, and a sliced node follows one of those. It runs only if asked for.
const stormyHomes Weather = "storm-homes"

// Crossing is the moment of that weather.
const Crossing Moment = "move shown at a sliced node"

func (p plan) withHomes(dice) plan {
	p.hasHomes = true
	return p
}

// changeHome admits, joins, leaves or removes. The first two accounts keep the homes.
func (w *world) changeHome() {
	if w.now >= w.healAt {
		return
	}
	change, kind := w.wallets.newPurchase(), chain.Purchase.SettingHome
	change.Payee, change.Amount, change.Reference = w.addresses[pick(w.dice, 0, 0, 1)], 0, ""
	switch draw := w.IntN(10); {
	case draw < 4:
		change.Payer, change.Payee, kind = change.Payee, change.Payer, chain.Purchase.AdmittingToHome
	case draw == 4:
		change.Payer, change.Payee, kind = change.Payee, change.Payer, chain.Purchase.RemovingFromHome
	case draw == 5:
		change.Payee = chain.Address{}
	}
	w.wallets.submit(w.wallets.sign(must(kind(change)), chain.Validator(w.IntN(w.size))))
}
