// Package clienttrace lets the load generator watch what the Go client sends and hears while it pays,
// so that both can go into the history that is checked. As with net/http/httptrace, the hooks travel in a context.
package clienttrace

import (
	"context"

	"kestrel/api"
	"kestrel/chain"
)

// Hooks are called just before a request leaves. The node is an index into the client's URLs.
// Each returns the function that gets the request's result, exactly once. That must change nothing in the answer.
type Hooks struct {
	// Send is for a payment. Its result is reported even if the client has stopped waiting for it.
	Send func(node int, payment *chain.Payment) func(*api.Payment, error)
	// Ask is for a question about a purchase.
	Ask func(node int, question api.PaymentParams) func(*api.Payment, error)
	// AskRequest is for a till's question about its request.
	AskRequest func(node int) func(*api.Payment, error)
}

type key struct{}

// With returns a context under which the client calls the hooks that are set.
func With(ctx context.Context, hooks *Hooks) context.Context {
	return context.WithValue(ctx, key{}, hooks)
}

// Send calls the context's hook for a payment, if it has one.
func Send(ctx context.Context, node int, payment *chain.Payment) func(*api.Payment, error) {
	if hooks, ok := ctx.Value(key{}).(*Hooks); ok && hooks.Send != nil {
		return hooks.Send(node, payment)
	}
	return func(*api.Payment, error) {}
}

// Ask calls the context's hook for a question, if it has one.
func Ask(ctx context.Context, node int, question api.PaymentParams) func(*api.Payment, error) {
	if hooks, ok := ctx.Value(key{}).(*Hooks); ok && hooks.Ask != nil {
		return hooks.Ask(node, question)
	}
	return func(*api.Payment, error) {}
}

// AskRequest calls the context's hook for a till's question, if it has one.
func AskRequest(ctx context.Context, node int) func(*api.Payment, error) {
	if hooks, ok := ctx.Value(key{}).(*Hooks); ok && hooks.AskRequest != nil {
		return hooks.AskRequest(node)
	}
	return func(*api.Payment, error) {}
}
