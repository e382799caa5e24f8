package api

import (
	"slices"
	"testing"

	"kestrel/chain"
)

func TestANodeOfAnEarlierBuildIsAskedForProofsWithoutAVersion(t *testing.T) {
	var asked []EpochsParams
	err := AskForProofs(3, func(p EpochsParams) error {
		if asked = append(asked, p); p.Protocol != 0 {
			return Errorf(CodeInvalidParams, "unknown name")
		}
		return nil
	})
	if want := []EpochsParams{{After: 3, Protocol: chain.LatestProtocol}, {After: 3}}; err != nil || !slices.Equal(asked, want) {
		t.Errorf("it was asked %v, which ended with %v", asked, err)
	}
}
