package sim

import "testing"

// Whether a sub-block gets parity goes by the measured round trip, so the simulator must feed the shipped meter true ones.
func TestAPathMeasuresTheMapsRoundTrip(t *testing.T) {
	r, _, err := lightScenario(t, `"readers": 0`).prepare(1, nil)
	if err != nil {
		t.Fatal(err)
	}
	const neighbour, farthest = 5, 4
	r.w.begin()
	r.w.runUntil(warmUp)
	paths := r.w.network.transport.paths[0]
	if near, far := paths[neighbour].status().RoundTrip, paths[farthest].status().RoundTrip; near < 2*ms || near > 4*ms || far < 80*ms || far > 82*ms {
		t.Errorf("the neighbour is %v away, and the farthest %v", near, far)
	}
}
