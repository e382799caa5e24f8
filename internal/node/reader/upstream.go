package reader

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/node/relay"
	"kestrel/internal/state/replica"
	"kestrel/internal/transport/direct"
	"kestrel/internal/transport/socket"
)

// What only validators hold is asked of the upstream, which may ask its own. The questions
// use the public API, so that a large answer never queues in front of the live stream.
const (
	maxQuestions    = 4
	questionTimeout = 3 * time.Second
	evidenceMaxAge  = time.Second
	// maxTokens allows for a block of the most sub-blocks. Without it, a short
	// list of empty objects would decode into gigabytes of structures.
	maxTokens = 1 << 16
)

// A node is the read node as the API sees it.
type node struct {
	*relay.Follower
	replica     *replica.Reader
	credentials socket.Credentials
	questions   chan struct{}

	evidenceMutex sync.Mutex
	evidence      []api.Evidence
	evidenceAt    time.Time
}

func newNode(follower *relay.Follower, r *replica.Reader, credentials socket.Credentials) *node {
	return &node{Follower: follower, replica: r, credentials: credentials, questions: make(chan struct{}, maxQuestions)}
}

// Evidence returns all that upstreams have shown this node and that holds. None can take any back.
func (n *node) Evidence() []api.Evidence {
	n.evidenceMutex.Lock()
	defer n.evidenceMutex.Unlock()
	if time.Since(n.evidenceAt) > evidenceMaxAge {
		var list api.EvidenceList
		if n.ask(context.Background(), api.MethodEvidence, nil, &list) == nil {
			n.evidence = gather(n.replica.Network(), n.evidence, list.Evidence)
		}
		n.evidenceAt = time.Now()
	}
	return n.evidence
}

// gather adds the true evidence to what is held, one of each kind for a validator.
func gather(network *chain.Network, held, offered []api.Evidence) []api.Evidence {
	for _, e := range offered {
		if slices.ContainsFunc(held, func(h api.Evidence) bool { return h.Validator == e.Validator && h.Kind == e.Kind }) {
			continue
		}
		if !e.Holds(network) {
			break // the rest of a liar's list is not worth checking
		}
		held = append(slices.Clip(held), e)
	}
	return held
}

// subBlocks answers from our own chain, and takes from upstream only the bodies that its headers commit to.
func (n *node) subBlocks(ctx context.Context, params api.BlockParams) (api.Block, error) {
	params.SubBlocks = false
	block, err := n.replica.Block(params)
	if err != nil || block.Number == 0 {
		return block, err
	}
	var theirs api.Block
	if err := n.ask(ctx, api.MethodBlock, api.BlockParams{Number: block.Number, SubBlocks: true}, &theirs); err != nil {
		return api.Block{}, err
	}
	for i := range block.Partials {
		ours := &block.Partials[i]
		if i >= len(theirs.Partials) || !commitsTo(n.replica.Network(), &ours.Header, &theirs.Partials[i]) {
			return api.Block{}, api.Errorf(api.CodeBehind, "the upstream does not have the sub-blocks of partial block %d", ours.Header.Seq)
		}
		ours.Marks, ours.SubBlocks = theirs.Partials[i].Marks, theirs.Partials[i].SubBlocks
	}
	return block, nil
}

func commitsTo(network *chain.Network, header *chain.Header, theirs *api.Partial) bool {
	partial := chain.Partial{Marks: theirs.Marks}
	for _, encoded := range theirs.SubBlocks {
		sub, err := chain.Decode[chain.SubBlock](encoded)
		// The header commits to all of a sub-block but its owner's signature.
		if err != nil || network.VerifyOwner(sub) != nil {
			return false
		}
		partial.Refs = append(partial.Refs, sub.Ref())
	}
	return partial.ContentsHash() == header.Contents
}

func (n *node) ask(ctx context.Context, method string, params, result any) *api.Error {
	select {
	case n.questions <- struct{}{}:
		defer func() { <-n.questions }()
	default:
		return api.Errorf(api.CodeOverloaded, "too many questions are waiting for the upstream").After(chain.PartialInterval)
	}
	upstream := n.Health().Upstream
	if upstream == "" {
		return api.Errorf(api.CodeCutOff, "this read node has no upstream")
	}
	ctx, cancel := context.WithTimeout(ctx, questionTimeout)
	defer cancel()
	conn, err := client.DialWithToken(direct.Using(ctx, n.DialerFor(upstream)), upstream, n.credentials.TLS, n.credentials.Token)
	if err == nil {
		defer conn.Close()
		err = conn.Call(ctx, method, params, &bounded{result})
	}
	if answer, ok := errors.AsType[*api.Error](err); ok || err == nil {
		return answer
	}
	return api.Errorf(api.CodeCutOff, "asking the upstream: %v", err)
}

// bounded decodes an answer of at most maxTokens.
type bounded struct{ result any }

// UnmarshalJSON is given valid JSON, so the first error in reading it is its end.
func (b *bounded) UnmarshalJSON(text []byte) error {
	decoder := jsontext.NewDecoder(bytes.NewBuffer(text))
	for range maxTokens {
		if _, err := decoder.ReadToken(); err != nil {
			return client.Decode(text, b.result)
		}
	}
	return errors.New("the answer has too many parts")
}
