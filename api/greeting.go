package api

import (
	"encoding/json"
	"slices"
	"strconv"
	"strings"

	"kestrel/chain"
)

// GreetingSubprotocol saves a new connection one round trip. A client that offers it promises that its first two messages are
// the calls of [Greeting]. A node answers those with its upgrade, and skips them when they come. An older one answers them as usual.
const GreetingSubprotocol = "kestrel.greeting"

// SpareSubprotocol marks a connection that the client can do without. It gives way to others of its token that find no place.
const SpareSubprotocol = "kestrel.spare"

// SpareParams are those of [MethodSpare].
type SpareParams struct {
	Spare bool `json:"spare"`
}

// VersionSubprotocol is followed by the latest version of the protocol that the client implements. See [VersionOf].
const VersionSubprotocol = "kestrel.protocol."

// VersionOf returns the version that a client claims by the subprotocols in its header, or zero.
func VersionOf(subprotocols string) chain.Protocol {
	_, rest, _ := strings.Cut(subprotocols, VersionSubprotocol)
	digits, _, _ := strings.Cut(rest, ",")
	version, _ := strconv.ParseUint(strings.TrimSpace(digits), 10, 32) // It gives zero for what is no number.
	return chain.Protocol(version)
}

// Greeting is what every client asks first.
var Greeting = [...]string{
	`{"jsonrpc":"2.0","id":1,"method":"` + MethodNetwork + `"}`,
	`{"jsonrpc":"2.0","id":2,"method":"` + MethodStatus + `"}`,
}

// SendSubprotocol is followed by a payment in hexadecimal. It adds a third call to the greeting: that payment's send, with the id 3.
const SendSubprotocol = "kestrel.send.0x"

// GreetingOf returns the calls that a client has promised by the subprotocols in its header.
func GreetingOf(subprotocols string) (calls []string) {
	if !strings.Contains(subprotocols, GreetingSubprotocol) {
		return nil
	}
	calls = slices.Clone(Greeting[:])
	if _, rest, sends := strings.Cut(subprotocols, SendSubprotocol); sends {
		payment, _, _ := strings.Cut(rest, ",")
		quoted, _ := json.Marshal("0x" + strings.TrimSpace(payment)) // A string always encodes.
		calls = append(calls, `{"jsonrpc":"2.0","id":3,"method":"`+MethodSend+`","params":{"payment":`+string(quoted)+`}}`)
	}
	return calls
}
