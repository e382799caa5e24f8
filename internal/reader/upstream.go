package reader

import (
	"context"
	"crypto/tls"
	"errors"
	"sync"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/relay"
	"kestrel/internal/replica"
)

// What only validators hold is asked of the upstream, which may ask its own. The questions
// use the public API, so that a large answer never queues in front of the live stream.
const (
	maxQuestions    = 4
	questionTimeout = 3 * time.Second
	evidenceMaxAge  = time.Second
)

// A node is the read node as the API sees it.
type node struct {
	*relay.Follower
	replica   *replica.Replica
	tls       *tls.Config
	questions chan struct{}

	evidenceMutex sync.Mutex
	evidence      []api.Evidence
	evidenceAt    time.Time
}

func newNode(follower *relay.Follower, r *replica.Replica, secure *tls.Config) *node {
	return &node{Follower: follower, replica: r, tls: secure, questions: make(chan struct{}, maxQuestions)}
}

// Evidence returns what the validator at the root holds, or failing that what it last held.
func (n *node) Evidence() []api.Evidence {
	n.evidenceMutex.Lock()
	defer n.evidenceMutex.Unlock()
	if time.Since(n.evidenceAt) > evidenceMaxAge {
		var list api.EvidenceList
		if n.ask(context.Background(), api.MethodEvidence, nil, &list) == nil {
			n.evidence = list.Evidence
		}
		n.evidenceAt = time.Now()
	}
	return n.evidence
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
		if i >= len(theirs.Partials) || !commitsTo(&ours.Header, &theirs.Partials[i]) {
			return api.Block{}, api.Errorf(api.CodeBehind, "the upstream does not have the sub-blocks of partial block %d", ours.Header.Seq)
		}
		ours.Marks, ours.SubBlocks = theirs.Partials[i].Marks, theirs.Partials[i].SubBlocks
	}
	return block, nil
}

func commitsTo(header *chain.Header, theirs *api.Partial) bool {
	partial := chain.Partial{Marks: theirs.Marks}
	for _, encoded := range theirs.SubBlocks {
		sub, err := chain.Decode[chain.SubBlock](encoded)
		if err != nil {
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
	conn, err := client.DialTLS(ctx, upstream, n.tls)
	if err == nil {
		defer conn.Close()
		err = conn.Call(ctx, method, params, result)
	}
	if answer, ok := errors.AsType[*api.Error](err); ok || err == nil {
		return answer
	}
	return api.Errorf(api.CodeCutOff, "asking the upstream: %v", err)
}
