package admission

import (
	"slices"
	"testing"
	"time"

	"kestrel/api"
)

// returning returns flows of purchases that have been refused before.
func returning(load float64) []*flow {
	flows := even(load)
	for _, f := range flows {
		f.age = 5 * time.Second
	}
	return flows
}

func TestAHiccupRefusesNoShopperWhileOnlyOthersAreTooMany(t *testing.T) {
	for name, others := range map[string][]*flow{"a returning crowd": returning(3), "a bulk payer": {{rate: 3 * capacity, bulk: true}}} {
		m, shoppers := newModel(), even(0.2)
		m.run(5*time.Second, even(4)...)
		flows := slices.Concat(others, shoppers)
		m.run(2*time.Second, flows...)
		for _, speed := range []float64{0, capacity} {
			m.shared.capacity = speed
			if m.run(200*ms, flows...); len(shoppers[0].refusals) > 0 {
				t.Errorf("beside %s, shoppers got %v", name, shoppers[0].refusals)
			}
			if others[0].refusals[api.CodeOverloaded] == 0 {
				t.Errorf("%s is not being refused", name)
			}
		}
	}
}
