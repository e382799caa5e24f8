package load

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/lab/devnet"
	"kestrel/internal/lab/history"
	"kestrel/internal/wait"
)

const (
	// fetchWindow is how many blocks are fetched at once.
	fetchWindow   = 16
	fetchPatience = 30 * time.Second
	// rateLimitPause is the wait before a block is asked for again.
	rateLimitPause = 100 * time.Millisecond
	// finalPatience is how long the record waits for the latest partial block to become final.
	finalPatience = 5 * time.Second
)

// RecordChain adds the opening accounts and the whole final chain to the history. Past is nil without later accounts.
func (l *Load) RecordChain(ctx context.Context, opening []byte, past *devnet.Past) error {
	return l.recordChain(ctx, opening, past, func(_ uint64, err error) error { return err })
}

// recordChain tells tried of each block in turn, with the reason if it could not be had, and stops if that returns an error.
func (l *Load) recordChain(ctx context.Context, opening []byte, past *devnet.Past, tried func(block uint64, err error) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	archives := reach(ctx, l.config.Validators)
	if len(archives) == 0 {
		return errors.New("no validator is left to give the chain")
	}
	for _, a := range archives {
		defer a.conn.Close()
	}
	last := lastBlock(ctx, archives)
	l.history.WriteOpening(opening)
	if err := l.recordEpochs(ctx, archives); err != nil {
		return err
	}

	first := uint64(1)
	if past != nil {
		l.history.WriteLater(past.Treasury, l.config.Balance, past.Accounts)
		l.history.WriteBlock(past.Block)
		first++
	}

	type fetched struct {
		number uint64
		block  *api.Block
		err    error
	}
	window := make(chan chan fetched, fetchWindow)
	go func() {
		defer close(window)
		for number := first; number <= last; number++ {
			result := make(chan fetched, 1)
			select {
			case window <- result:
			case <-ctx.Done():
				return
			}
			go func() {
				block, err := fetchBlock(ctx, archives, number)
				result <- fetched{number, block, err}
			}()
		}
	}()
	for result := range window {
		next := <-result
		if next.err == nil {
			l.history.WriteBlock(next.block)
		}
		if err := tried(next.number, next.err); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// SaveChain writes a history that has nothing but the opening accounts and final blocks, for a host that sent no load.
// It leaves out the blocks that the validators say they lack, as one does that has just caught up.
// It returns the numbers of those that it wrote, in order, also if an error ended it early.
func SaveChain(ctx context.Context, out io.Writer, network *chain.Network, opening []byte, from ...Endpoint) (blocks []uint64, err error) {
	l := &Load{config: Config{Validators: from}, history: history.NewWriter(out, history.Run{Genesis: network.Genesis, Start: time.Now()})}
	err = l.recordChain(ctx, opening, nil, func(block uint64, err error) error {
		if refusal, ok := errors.AsType[*api.Error](err); ok && refusal.Code == api.CodePruned {
			return nil
		}
		if err == nil {
			blocks = append(blocks, block)
		}
		return err
	})
	if failure := l.history.Close(); failure != nil {
		return nil, errors.Join(err, failure)
	}
	return blocks, err
}

// LatestFinal returns the last final block of any of the validators that answer.
func LatestFinal(ctx context.Context, validators ...Endpoint) (block uint64) {
	archives := reach(ctx, validators)
	_, block = askTips(ctx, archives)
	for _, a := range archives {
		a.conn.Close()
	}
	return block
}

// recordEpochs asks the validator that has the latest final block.
func (l *Load) recordEpochs(ctx context.Context, archives []*archive) error {
	ctx, cancel := context.WithTimeout(ctx, fetchPatience)
	defer cancel()
	var epochs api.Epochs
	furthest := slices.MaxFunc(archives, func(a, b *archive) int { return cmp.Compare(a.final, b.final) })
	if err := furthest.conn.Call(ctx, api.MethodEpochs, api.EpochsParams{Protocol: chain.LatestProtocol}, &epochs); err != nil {
		return fmt.Errorf("%s does not give the epochs: %w", furthest.name, err)
	}
	l.history.Write(&history.Epochs{Proofs: chain.EpochProofs(epochs.Proofs).Append(nil)})
	return nil
}

// An archive is a validator that answers, and the last final block that it is known to have.
type archive struct {
	name  string
	conn  *client.Conn
	final uint64
}

func reach(ctx context.Context, validators []Endpoint) []*archive {
	ctx, cancel := context.WithTimeout(ctx, dialPatience)
	defer cancel()
	reached := make(chan *archive)
	for _, validator := range validators {
		go func() {
			conn, err := validator.dial(ctx)
			if err != nil {
				reached <- nil
				return
			}
			reached <- &archive{name: validator.Name, conn: conn}
		}()
	}
	archives := make([]*archive, len(validators))
	for i := range archives {
		archives[i] = <-reached
	}
	return slices.DeleteFunc(archives, func(a *archive) bool { return a == nil })
}

// lastBlock returns a final block beyond all that the validators have shown so far,
// or if the chain has stopped, the last that any of them has.
func lastBlock(ctx context.Context, archives []*archive) (last uint64) {
	var wanted uint64
	await(ctx, finalPatience, func() bool {
		head, final := askTips(ctx, archives)
		last = max(last, final)
		if wanted == 0 {
			wanted = head + 1
		}
		return last >= wanted
	})
	return last
}

// askTips returns the furthest head and final block of the archives.
func askTips(ctx context.Context, archives []*archive) (head, final uint64) {
	for _, a := range archives {
		asking, cancel := context.WithTimeout(ctx, dialPatience)
		var status api.Status
		if a.conn.Call(asking, api.MethodStatus, nil, &status) == nil {
			a.final = status.Final.Block
			head, final = max(head, status.AsOf.Block), max(final, status.Final.Block)
		}
		cancel()
	}
	return head, final
}

// fetchBlock asks each validator in turn, since one that has loaded a snapshot lacks the blocks before it.
func fetchBlock(ctx context.Context, archives []*archive, number uint64) (*api.Block, error) {
	var errs []error
	for i := range archives {
		a := archives[(int(number)+i)%len(archives)]
		if a.final < number {
			continue
		}
		block, err := a.block(ctx, number)
		if err == nil && block.Level == chain.Final {
			return &block, nil
		} else if err == nil {
			err = fmt.Errorf("it is only %s", block.Level)
		}
		errs = append(errs, fmt.Errorf("%s: %w", a.name, err))
	}
	return nil, fmt.Errorf("no validator gives final block %d: %w", number, errors.Join(errs...))
}

// block waits out the node's rate limit, which a fast machine reaches since a block counts as many calls.
func (a *archive) block(ctx context.Context, number uint64) (block api.Block, err error) {
	ctx, cancel := context.WithTimeout(ctx, fetchPatience)
	defer cancel()
	for {
		err = a.conn.Call(ctx, api.MethodBlock, api.BlockParams{Number: number, SubBlocks: true}, &block)
		if refusal, ok := errors.AsType[*api.Error](err); !ok || refusal.Code != api.CodeRateLimited || !wait.For(ctx, rateLimitPause) {
			return block, err
		}
	}
}
