package api_test

import (
	"encoding/json"
	"testing"

	"kestrel/api"
)

func FuzzGreetingOf(f *testing.F) {
	f.Add("0102, kestrel.token.a")
	f.Add(`"},"method":"kestrel_end","params":{"a":"`)
	f.Fuzz(func(t *testing.T, rest string) {
		calls := api.GreetingOf(api.GreetingSubprotocol + ", " + api.SendSubprotocol + rest)
		var third struct {
			Method string
			Params map[string]string
		}
		if err := json.Unmarshal([]byte(calls[2]), &third); err != nil || third.Method != api.MethodSend || len(third.Params) != 1 {
			t.Errorf("%s is not a send: %v", calls[2], err)
		}
	})
}
