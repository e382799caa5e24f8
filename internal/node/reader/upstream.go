package reader

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/node/relay"
	"kestrel/internal/state/replica"
)

// What only validators hold is asked of the upstream, which may ask its own. The questions
// use the public API, so that a large answer never queues in front of the live stream.
// Package rpc bounds how many its callers ask at once.
const (
	questionTimeout = 3 * time.Second
	evidenceMaxAge  = time.Second
	// maxFalseEvidence bounds the work that a liar's list costs. It allows for every kind against a whole committee.
	maxFalseEvidence = 4 * chain.MaxValidators
	// maxTokens allows for a block of the most sub-blocks. Without it, a short
	// list of empty objects would decode into gigabytes of structures.
	maxTokens = 1 << 16
	// maxAnswerSize holds the sub-blocks of the largest partial block, or of a block of about 400,000 payments.
	maxAnswerSize = 2*chain.MaxPartialBytes + 4<<20
	// maxPathSize is for the answer with a path, of which more are asked for at once.
	maxPathSize = 4 << 20
)

// A node is the read node as the API sees it.
type node struct {
	*relay.Follower
	replica *replica.Reader

	evidenceMutex sync.Mutex
	evidence      []api.Evidence
	evidenceAt    time.Time
}

func newNode(follower *relay.Follower, r *replica.Reader) *node {
	return &node{Follower: follower, replica: r}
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

// gather adds the true evidence to what is held, one of each kind for a validator's key.
func gather(network *chain.Network, held, offered []api.Evidence) []api.Evidence {
	failed := 0
	for _, e := range offered {
		if slices.ContainsFunc(held, func(h api.Evidence) bool { return h.Repeats(&e, network) }) {
			continue
		}
		// An honest list can have pieces that fail here, such as those of an epoch that this node has yet to learn of.
		if e.Holds(network) {
			held = append(slices.Clip(held), e)
		} else if failed++; failed == maxFalseEvidence {
			break
		}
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
	if err := n.ask(ctx, api.MethodBlock, api.BlockParams{Number: block.Number, SubBlocks: true, Part: params.Part}, &theirs); err != nil {
		return api.Block{}, err
	}
	for i := range block.Partials {
		ours := &block.Partials[i]
		if !params.Fills(&ours.Header) {
			continue
		}
		if i >= len(theirs.Partials) || !commitsTo(n.replica.Network(), &ours.Header, &theirs.Partials[i]) {
			return api.Block{}, api.Errorf(api.CodeBehind, "the upstream does not have the sub-blocks of partial block %d", ours.Header.Seq)
		}
		ours.Marks, ours.SubBlocks = theirs.Partials[i].Marks, theirs.Partials[i].SubBlocks
	}
	return block, nil
}

func commitsTo(network *chain.Network, header *chain.Header, theirs *api.Partial) bool {
	if len(theirs.SubBlocks) > chain.MaxPartialSubBlocks {
		return false
	}
	partial := chain.Partial{Marks: theirs.Marks}
	for _, encoded := range theirs.SubBlocks {
		sub, err := chain.Decode[chain.SubBlock](encoded)
		// The header commits to all of a sub-block but its owner's signature.
		if err != nil || network.VerifyOwner(sub) != nil {
			return false
		}
		partial.Refs = append(partial.Refs, sub.Ref())
	}
	return header.HasLists(&partial)
}

// kept returns the upstream's path from a partial block to a later header, if that leads there.
func (n *node) kept(ctx context.Context, seq uint64, base *chain.Header) (*chain.Ancestor, *api.Error) {
	var theirs struct {
		Kept      *chain.Ancestor `json:"kept"`
		KeptLater bool            `json:"kept_later"`
	}
	question := api.EpochsParams{After: chain.MaxEpoch, Kept: seq, KeptIn: base.Seq}
	if restart := n.replica.Network().ForcedAfter(seq); restart != nil && restart.Base.Hash == base.Hash {
		question.KeptIn = 0 // The upstream may have pruned that header, but has it in the restart's proof.
	}
	err := n.ask(ctx, api.MethodEpochs, question, &theirs)
	switch {
	case err != nil:
		return nil, err
	case theirs.Kept == nil && !theirs.KeptLater:
		return nil, nil
	case theirs.Kept == nil || theirs.Kept.Seq != seq || !theirs.Kept.Of(base):
		return nil, api.Errorf(api.CodeBehind, "the upstream has not shown what the chain kept")
	}
	return theirs.Kept, nil
}

func (n *node) ask(ctx context.Context, method string, params, result any) *api.Error {
	upstream := n.Health().Upstream
	if upstream == "" {
		return api.Errorf(api.CodeCutOff, "this read node has no upstream")
	}
	ctx, cancel := context.WithTimeout(ctx, questionTimeout)
	defer cancel()
	return n.call(ctx, upstream, method, params, result)
}

// call makes one call over HTTP. A client.Conn would not do: its limits allow for a block's receipts, which are far more than these answers need.
func (n *node) call(ctx context.Context, upstream, method string, params, result any) *api.Error {
	answer := struct {
		Result any        `json:"result"`
		Error  *api.Error `json:"error"`
	}{Result: result}
	text, err := n.post(ctx, upstream, method, params)
	if err == nil {
		err = json.Unmarshal(text, &bounded{&answer})
	}
	if err != nil {
		return api.Errorf(api.CodeCutOff, "asking the upstream: %.500v", err)
	}
	return answer.Error
}

func (n *node) post(ctx context.Context, upstream, method string, params any) ([]byte, error) {
	body, err := json.Marshal(struct {
		Version string `json:"jsonrpc"`
		ID      int    `json:"id"`
		Method  string `json:"method"`
		Params  any    `json:"params,omitzero"`
	}{"2.0", 1, method, params})
	if err != nil {
		return nil, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, upstream, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := n.ClientFor(upstream).Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	limit := int64(maxAnswerSize)
	if method == api.MethodEpochs {
		limit = maxPathSize
	}
	return io.ReadAll(http.MaxBytesReader(nil, response.Body, limit))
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
