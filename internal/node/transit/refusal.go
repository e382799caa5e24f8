package transit

import (
	"encoding/json"
	"strings"

	"kestrel/api"
)

// Fit returns an error whose JSON is at most limit bytes, for a node that takes a longer one for a lie. A client can
// choose how long a refusal is, so every error that is passed to another node goes through here.
//
// It shortens the middle of the message, which begins with the cause and ends with the advice. It never changes its argument.
func Fit(err *api.Error, limit int) *api.Error {
	if err == nil {
		return nil
	}
	fitted := *err
	for keep := min(len(err.Message), limit) / 2; encodedSize(&fitted) > limit; keep = keep * 3 / 4 {
		if keep == 0 { // Only a dishonest node makes the other fields so long.
			return api.Errorf(api.CodeOutcomeUnknown, "the payment was passed on, and its answer made no sense")
		}
		fitted.Message = strings.ToValidUTF8(err.Message[:keep]+" ... "+err.Message[len(err.Message)-keep:], "")
	}
	return &fitted
}

func encodedSize(err *api.Error) int {
	encoded, _ := json.Marshal(err) // plain values cannot fail
	return len(encoded)
}
