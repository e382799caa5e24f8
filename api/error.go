package api

import (
	"fmt"
	"time"
)

// A Code names a kind of error. Codes never change their meaning.
type Code int

// JSON-RPC's own codes.
const (
	CodeParse          Code = -32700
	CodeInvalidRequest Code = -32600
	CodeNoMethod       Code = -32601
	CodeInvalidParams  Code = -32602
	CodeInternal       Code = -32603
)

// Something is wrong with the payment.
const (
	CodeMalformed Code = iota + 1001
	CodeOversized
	CodeBadSignature
	CodeWrongChain
	CodeZeroAmount
	CodeOverflow
	CodeExpired
	CodeExpiryTooFar
	CodeNoSuchLane
	CodeNonceReused
	// Only a transfer gets these.
	CodeNonceTooLow
	CodeNonceTooHigh
	CodeInsufficientFunds

	CodeZeroPayee
	// CodeBadStamp is for a card's payment that is post-dated, or whose stamp is false.
	CodeBadStamp
)

// Something is wrong with the act that a payment carries.
const (
	CodeActUnauthorized Code = iota + 1101
	CodeActVersionUsed
	CodeActTooEarly
	CodeActTooLate
	CodeActNotAllowed
	CodeFalseEpoch
)

// The chain is not the one that the client takes it for.
const (
	// CodeEnded means that the operators have ended the chain. MethodEpochs has the proof, and the successor once there is one.
	CodeEnded Code = iota + 1201
	// CodeSuccessor answers MethodNetwork at a chain that has a parent or has ended, unless NetworkParams.Successor is set.
	CodeSuccessor
)

// The node cannot serve the request now.
const (
	CodeOverloaded Code = iota + 2001
	CodeCutOff
	CodeOutcomeUnknown
	CodeBehind
	CodePruned
	CodeNotFound
	CodeUnsettled
)

// The client has met a limit.
const (
	CodeRateLimited Code = iota + 3001
	CodeTooManyConnections
	CodeTooManySubscriptions
	CodeTooSlow
)

// The client lacks permission.
const (
	// CodeUnauthorized means that the node needs a token or a login, and was shown none that it accepts.
	CodeUnauthorized Code = iota + 3101
	// CodeForbidden means that the answer would tell of an account that the caller may not read. It says nothing of that account.
	CodeForbidden
)

// A Retry says whether and how to try again.
type Retry string

// The ways to retry. Sending the same purchase again is always safe.
const (
	// RetryNever means that the same request will fail the same way anywhere.
	RetryNever Retry = "never"
	// RetryLater means that the same request may work after Detail.RetryAfterMS.
	RetryLater Retry = "later"
	// RetryElsewhere means that another node, or for a payment another lane, may work now.
	RetryElsewhere Retry = "elsewhere"
)

// Kind describes a code.
type Kind struct {
	Reason string
	Retry  Retry
}

// Kinds describes every code.
var Kinds = map[Code]Kind{
	CodeParse:                {"parse_error", RetryNever},
	CodeInvalidRequest:       {"invalid_request", RetryNever},
	CodeNoMethod:             {"no_method", RetryNever},
	CodeInvalidParams:        {"invalid_params", RetryNever},
	CodeInternal:             {"internal", RetryElsewhere},
	CodeMalformed:            {"malformed", RetryNever},
	CodeOversized:            {"oversized", RetryNever},
	CodeBadSignature:         {"bad_signature", RetryNever},
	CodeWrongChain:           {"wrong_chain", RetryNever},
	CodeZeroAmount:           {"zero_amount", RetryNever},
	CodeOverflow:             {"overflow", RetryNever},
	CodeExpired:              {"expired", RetryNever},
	CodeExpiryTooFar:         {"expiry_too_far", RetryLater},
	CodeNoSuchLane:           {"no_such_lane", RetryNever},
	CodeNonceReused:          {"nonce_reused", RetryNever},
	CodeNonceTooLow:          {"nonce_too_low", RetryNever},
	CodeNonceTooHigh:         {"nonce_too_high", RetryLater},
	CodeInsufficientFunds:    {"insufficient_funds", RetryLater},
	CodeZeroPayee:            {"zero_payee", RetryNever},
	CodeBadStamp:             {"bad_stamp", RetryNever},
	CodeActUnauthorized:      {"act_unauthorized", RetryNever},
	CodeActVersionUsed:       {"act_version_used", RetryNever},
	CodeActTooEarly:          {"act_too_early", RetryLater},
	CodeActTooLate:           {"act_too_late", RetryNever},
	CodeActNotAllowed:        {"act_not_allowed", RetryNever},
	CodeFalseEpoch:           {"false_epoch", RetryNever},
	CodeEnded:                {"chain_ended", RetryNever},
	CodeSuccessor:            {"successor_chain", RetryNever},
	CodeOverloaded:           {"overloaded", RetryLater},
	CodeCutOff:               {"cut_off", RetryElsewhere},
	CodeOutcomeUnknown:       {"outcome_unknown", RetryElsewhere},
	CodeBehind:               {"behind", RetryElsewhere},
	CodePruned:               {"pruned", RetryElsewhere},
	CodeNotFound:             {"not_found", RetryLater},
	CodeUnsettled:            {"unsettled", RetryLater},
	CodeRateLimited:          {"rate_limited", RetryLater},
	CodeTooManyConnections:   {"too_many_connections", RetryElsewhere},
	CodeTooManySubscriptions: {"too_many_subscriptions", RetryElsewhere},
	CodeUnauthorized:         {"unauthorized", RetryElsewhere},
	CodeForbidden:            {"forbidden", RetryNever},
	CodeTooSlow:              {"too_slow", RetryLater},
}

// An Error is a JSON-RPC error object.
type Error struct {
	Code    Code   `json:"code"`
	Message string `json:"message"`
	Data    Detail `json:"data"`
}

// Detail tells a client what to do about an error.
type Detail struct {
	Reason       string `json:"reason"`
	Retry        Retry  `json:"retry"`
	RetryAfterMS int64  `json:"retry_after_ms,omitzero"`
	// ChainFull, with CodeOverloaded, says that the validators are what is full, and not one link. Another lane would serve the purchase in place of one of its own.
	ChainFull bool `json:"chain_full,omitzero"`
	// Progress, if an act waits for work by the validators, grows while that goes on. It has no unit.
	Progress uint64 `json:"progress,omitzero"`
	// Refused says that this call's send had no effect, and that the node knows of no other that may have. Without it,
	// the send may still take effect. It says nothing of copies of the payment that went other ways.
	Refused bool `json:"refused,omitzero"`
	// Scope is ScopePurchase if no copy has executed or ever will. Within and between nodes, ScopeSend stands for Refused.
	Scope Scope `json:"scope,omitempty"`
	AsOf  *AsOf `json:"as_of,omitempty"`
}

// Errorf returns an error with the code's reason and way to retry.
func Errorf(code Code, format string, args ...any) *Error {
	kind := Kinds[code]
	return &Error{Code: code, Message: fmt.Sprintf(format, args...), Data: Detail{Reason: kind.Reason, Retry: kind.Retry}}
}

// Refusef returns an error which promises that this send will never take effect.
func Refusef(code Code, format string, args ...any) *Error {
	err := Errorf(code, format, args...)
	err.Data.Scope = ScopeSend
	return err
}

// Refused reports whether the send that got this error had no effect. Another copy of its payment may still execute.
func (e *Error) Refused() bool { return e.Data.Refused || e.Data.Scope != "" }

// ForClient returns the error as a client may hear it. No node knows where else a payment
// has been sent, so a refusal of one send has no scope, which clients have read as "this will never execute".
func (e *Error) ForClient() Error {
	told := *e
	if told.Data.Refused = e.Refused(); told.Data.Scope == ScopeSend {
		told.Data.Scope = ""
	}
	return told
}

// After adds a hint of when to retry.
func (e *Error) After(wait time.Duration) *Error {
	e.Data.RetryAfterMS = max(wait.Milliseconds(), 1)
	return e
}

// Unsettled takes the place of a refusal that would hold for ever, but rests on what may yet be revoked or dropped.
func Unsettled(message string, wait time.Duration) *Error {
	return Refusef(CodeUnsettled, "%s", message).After(wait)
}

func (e *Error) Error() string { return e.Data.Reason + ": " + e.Message }

// Hearsay limits another node's answer to a send, if it is an error, to that send.
// A no for the whole purchase invites paying afresh, and only a node's own chain may say that.
func (e *Error) Hearsay() {
	if e != nil && e.Data.Scope != "" {
		e.Data.Scope = ScopeSend
	}
}
