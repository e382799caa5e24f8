// Package eth answers the part of Ethereum's JSON-RPC that a chain without an EVM can.
// Each partial block is one Ethereum block, and its settled transfers are the transactions.
//
// It owns the transfers that were sent through this node and are not locked yet. It only
// reads the replica, changes nothing but through Config.Submit, and has no sockets.
// docs/ethereum.md says what differs from Ethereum.
package eth

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/lru"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/limit"
	"kestrel/internal/state/replica"
)

const (
	// briefWait is for what a healthy node has within a failover: a lock, or being current again.
	briefWait = 1500 * time.Millisecond
	// LongestCall bounds every call that is not Method.Patient.
	LongestCall = 30 * time.Second
	// mostAliases is about an hour of blocks.
	mostAliases = 1 << 15
	// mostQuoted is far more nonces than are asked for within nonceCache.
	mostQuoted = 1 << 13
	// No method reads more than mostArguments.
	mostArguments = 4
)

// Config describes the node behind a Service.
type Config struct {
	Network *chain.Network
	Replica *replica.Reader
	// Health returns the nearest lane, and whether the node is current.
	Health func() (lane chain.Validator, current bool)
	// Check, if set, refuses a transfer that no lane will take until the operators act. Unlike Submit's refusal, that is not worth a place in the outbox.
	Check func(*chain.Payment) *api.Error
	// Submit never blocks, and calls reply once.
	Submit func(payment *chain.Payment, reply func(api.Acceptance, *api.Error))
	// NextNonce, if set, returns the nonce that follows an account's transfers in the node's own lane.
	NextNonce func(context.Context, chain.Address) uint64
	// Absent, if set, reports whether a node with the whole history says that a transfer did not execute before a partial block.
	Absent func(ctx context.Context, transfer chain.Hash, before uint64) bool
}

// A Service answers calls, from any goroutine. Some of them wait.
type Service struct {
	Config
	outbox *outbox
	// lastCurrent is how long after started the node was last seen to be current.
	started     time.Time
	lastCurrent atomic.Int64
	// quoted says when a turn was last given out as the pending nonce.
	quoted *lru.Cache[turn, time.Time]
	// aliases leads from the hash that go-ethereum's client computes for a header to its block.
	aliases *lru.Cache[common.Hash, chain.Position]
	recent  *recentChanges
	// These are for reading a whole block, and for one transfer in it.
	// They are apart so that a flood of the first does not keep a wallet from its receipt.
	listing, picking limit.Semaphore
	// recovering is for finding a transfer's signer. That is done in C, where each call may get a thread of its own.
	recovering limit.Semaphore
}

// New returns a service, which needs Run.
func New(config Config) *Service {
	return &Service{
		Config: config, outbox: newOutbox(), started: time.Now(), quoted: lru.NewCache[turn, time.Time](mostQuoted),
		aliases: lru.NewCache[common.Hash, chain.Position](mostAliases),
		recent:  &recentChanges{read: config.Replica.Frame}, listing: limit.PerProcessors(4), picking: limit.PerProcessors(4), recovering: limit.PerProcessors(4),
	}
}

// An Error is a JSON-RPC error object as go-ethereum sends it.
type Error struct {
	Code    int    `json:"code"`
	Message string `json:"message"`
	Data    any    `json:"data,omitempty"`
}

func (e *Error) Error() string { return e.Message }

// The codes, from go-ethereum, EIP-1474, EIP-4444 and EIP-7966.
const (
	codeDefault       = -32000
	codeUnavailable   = -32002
	codeLimit         = -32005
	codeInvalidParams = -32602
	codePruned        = 4444
	codeSyncTimeout   = 4
)

// ErrBusy answers a call for which the node has no room.
var ErrBusy = &Error{Code: codeLimit, Message: "this node is serving too many calls; try again"}

// Limited words a refusal by one of the node's limits so that libraries try again.
func Limited(message string) *Error { return &Error{Code: codeLimit, Message: message} }

// ErrStale answers a call that needs a current node.
var ErrStale = &Error{Code: codeUnavailable, Message: "this node is not current; ask another"}

// Call serves one of Methods.
func (s *Service) Call(ctx context.Context, method string, params []byte) (any, *Error) {
	var args [mostArguments]json.RawMessage // Any more are ignored, and take no memory.
	if len(params) > 0 && json.Unmarshal(params, &args) != nil {
		return nil, &Error{Code: codeInvalidParams, Message: "non-array args"}
	}
	given := slices.DeleteFunc(args[:], func(arg json.RawMessage) bool { return arg == nil })
	result, err := Methods[method].serve(s, ctx, given)
	for errors.Is(err, ErrStale) && s.OutlastHalt(ctx) {
		result, err = Methods[method].serve(s, ctx, given)
	}
	// The call may have waited, and have read that lock. A send's answer must stand, and rests on lookUp.
	if !Methods[method].Early && !strings.HasPrefix(method, "eth_send") && s.LockInDoubt() {
		return nil, ErrStale
	}
	if known, ok := errors.AsType[*Error](err); ok || err == nil {
		return result, known
	}
	if errors.Is(err, replica.ErrPruned) {
		return nil, &Error{Code: codePruned, Message: "pruned history unavailable; ask a node that keeps all of it"}
	}
	return nil, &Error{Code: codeDefault, Message: err.Error()}
}

// LockInDoubt reports whether the node's latest lock is that of a restart which may yet be outrun. No client must hear of it.
func (s *Service) LockInDoubt() bool {
	return s.Replica.Epochs.AwaitsRestart(s.Replica.Tips().Locked.Seq)
}

// arguments are a call's positional parameters.
type arguments []json.RawMessage

// into decodes them. A target beyond the required ones keeps its value if it is left out or null.
func (a arguments) into(required int, targets ...any) error {
	for i, target := range targets {
		var err error
		if i < len(a) && string(a[i]) != "null" {
			err = json.Unmarshal(a[i], target)
		} else if i < required {
			return &Error{Code: codeInvalidParams, Message: fmt.Sprintf("missing value for required argument %d", i)}
		}
		if err != nil {
			return &Error{Code: codeInvalidParams, Message: fmt.Sprintf("invalid argument %d: %.200s", i, err)}
		}
	}
	return nil
}

// await tries the condition after each change to the replica, and reports whether it came to hold in time.
func (s *Service) await(ctx context.Context, patience time.Duration, condition func() bool) bool {
	for deadline := time.After(patience); ; {
		changed := s.Replica.Changed()
		if condition() {
			return true
		}
		select {
		case <-changed:
		case <-deadline:
			return condition()
		case <-ctx.Done():
			return false
		}
	}
}
