package check

import (
	"runtime"
	"sync"

	"kestrel/chain"
	"kestrel/internal/lab/history"
)

// workers run one job for each core beside the chain's execution, and hold it back when all are busy.
type workers struct {
	busy  chan struct{}
	group sync.WaitGroup
}

func newWorkers() *workers { return &workers{busy: make(chan struct{}, runtime.GOMAXPROCS(0))} }

func (w *workers) start(job func()) {
	w.busy <- struct{}{}
	w.group.Go(func() {
		job()
		<-w.busy
	})
}

func (w *workers) wait() { w.group.Wait() }

// verifyPartial checks what the validators signed about a partial block.
func (c *checker) verifyPartial(p *history.Partial) {
	h := &p.Header
	if err := c.network.VerifyHeader(h); err != nil {
		c.violate(Durable, "a header is not its proposer's", "%v", err)
	}
	if p.Certificate != nil && !c.certifies(p.Certificate, h.Position()) {
		c.violate(Durable, "a certificate is false", "that of partial block %d", h.Seq)
	}
	if p.Anchor != nil {
		if level, err := p.Anchor.Verify(c.network); level != chain.Final || p.Anchor.Headers[0].Hash != h.Hash {
			c.violate(Durable, "a certificate is false", "the anchor of block %d does not make it final (%v)", h.Block, err)
		}
	}
}

func (c *checker) certifies(certificate *chain.Certificate, p chain.Position) bool {
	return certificate.Seq == p.Seq && certificate.Hash == p.Hash && c.network.VerifyCertificate(certificate) == nil
}

// batchSize is where a larger batch of signatures stops being cheaper.
const batchSize = 1024

// verifyPayments checks the owners' and payers' signatures, in batches.
func (c *checker) verifyPayments(seq uint64, subs []*chain.SubBlock) {
	first, size := 0, 0
	for i, sub := range subs {
		if size += len(sub.Payments); size >= batchSize || i == len(subs)-1 {
			batch := subs[first : i+1]
			c.workers.start(func() { c.verifyBatch(seq, batch) })
			first, size = i+1, 0
		}
	}
}

func (c *checker) verifyBatch(seq uint64, subs []*chain.SubBlock) {
	var batch chain.Batch
	for _, sub := range subs {
		owner, _ := c.network.OwnerOf(sub) // decodeSubBlocks has left out those that have none.
		sub.AddTo(&batch, owner)
	}
	if batch.Verify() {
		return
	}
	for _, sub := range subs {
		if c.network.VerifyOwner(sub) != nil {
			c.violate(WholeSubBlocks, "a sub-block is not as its owner signed it", "lane %d's %v in partial block %d", sub.Lane, sub.Mark, seq)
		}
		for i := range sub.Payments {
			if !sub.Payments[i].Verify() {
				c.violate(SoundLedger, "a payment is not signed by its payer", "%v in partial block %d", sub.Payments[i].ID, seq)
			}
		}
	}
}
