package api

// GreetingSubprotocol saves a new connection one round trip. A client that offers it promises that its first two messages are
// the calls of [Greeting]. A node answers those with its upgrade, and skips them when they come. An older one answers them as usual.
const GreetingSubprotocol = "kestrel.greeting"

// Greeting is what every client asks first.
var Greeting = [...]string{
	`{"jsonrpc":"2.0","id":1,"method":"` + MethodNetwork + `"}`,
	`{"jsonrpc":"2.0","id":2,"method":"` + MethodStatus + `"}`,
}
