package cli

import (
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
