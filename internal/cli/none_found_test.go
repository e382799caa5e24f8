package cli

import (
	"errors"
	"strings"
	"testing"

	"kestrel/api"
)

func TestAHistoryDeniesNoMoreThanItHasSearched(t *testing.T) {
	h := historyCommand{Reference: new("invoice-17")}
	for i, filter := range []*string{&h.Direction, &h.From, &h.To, &h.Month, &h.Page} {
		*filter = "set"
		if err := h.noneFound(api.IndexAsOf{}); !strings.Contains(err.Error(), "other flags") {
			t.Errorf("with filter %d: %v", i, err)
		}
		*filter = ""
	}
}

func TestAHistoryDeniesNothingThatWaitsForASeal(t *testing.T) {
	h, asOf := historyCommand{Reference: new("invoice-17")}, api.IndexAsOf{SealsBehind: true}
	if exit, _ := errors.AsType[exitError](h.noneFound(asOf)); exit.code != exitStale || !strings.Contains(describeAsOf(asOf), "no seal") {
		t.Errorf("it exits with %d, and says %q", exit.code, describeAsOf(asOf))
	}
}
