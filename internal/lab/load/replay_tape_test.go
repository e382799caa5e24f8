package load

import (
	"bufio"
	"cmp"
	"encoding/gob"
	"errors"
	"io"
	"os"
	"slices"
	"testing"
	"time"

	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/lab/scenario"
	"kestrel/internal/node/parallel"
	"kestrel/internal/state/genesis"
)

// A tape is the signed sub-blocks of all lanes, in the order of their cuts. Signing them takes longer than playing them.
type tape struct {
	tapeHead
	Subs []recordedSub
}

type tapeHead struct {
	Duration time.Duration
	Slot     chain.Slot
	Opening  []chain.Account
}

type recordedSub struct {
	At      time.Duration
	Encoded []byte
	Size    int
}

// A recording is a tape with its network.
type recording struct {
	*tape
	network  *chaintest.Network
	payments int
}

func (p *tape) load(t testing.TB) *recording {
	r := &recording{tape: p, network: chaintest.NewNetworkIn(chain.LatestProtocol, replayLanes, 0, p.Slot)}
	var err error
	if r.network.Genesis, err = genesis.Build(r.network.Network.Genesis, slices.Clone(p.Opening)); err != nil {
		t.Fatal(err)
	}
	for _, sub := range p.Subs {
		r.payments += sub.Size
	}
	return r
}

// kept returns the tape in a file, which it writes first if there is none. The path may be empty.
func kept(t testing.TB, path string, record func() *tape) (p *tape) {
	file, err := os.Open(path)
	if err == nil {
		p, err = readTape(file)
		file.Close()
	} else if p, err = record(), nil; path != "" {
		err = p.write(path)
	}
	if err != nil {
		t.Fatal(err)
	}
	return p
}

func readTape(from io.Reader) (*tape, error) {
	p, d := new(tape), gob.NewDecoder(from)
	err := d.Decode(&p.tapeHead)
	for err == nil {
		var sub recordedSub
		if err = d.Decode(&sub); errors.Is(err, io.EOF) {
			return p, nil
		}
		p.Subs = append(p.Subs, sub)
	}
	return nil, err
}

func (p *tape) write(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	w := bufio.NewWriter(file)
	e := gob.NewEncoder(w)
	err = e.Encode(&p.tapeHead)
	for i := 0; i < len(p.Subs) && err == nil; i++ {
		err = e.Encode(&p.Subs[i])
	}
	return errors.Join(err, w.Flush(), file.Close())
}

func record(t testing.TB, rate float64, duration time.Duration, accounts int, retail bool) *tape {
	shape := Shape{Validators: replayLanes, Accounts: accounts, Balance: 1000 * chain.Unit}
	if retail {
		shape.Usage = scenario.AccountUsage{Openings: min(12_000, rate/10)}
	}
	schedule := Mix(1, rate, duration, shape)
	if retail {
		schedule = schedule.WithBusyShop(0.3).WithRetail(1, shape)
	}
	l := &Load{config: Config{Balance: shape.Balance, Schedule: schedule}, survey: schedule.survey(shape)}
	l.start.Store(new(time.Unix(1_800_000_000, 0)))
	l.makeSigners(max(accounts, len(l.survey.keys)))
	p := &tape{tapeHead: tapeHead{duration, chain.SlotAt(l.chainTime(0)), make([]chain.Account, accounts)}}
	parallel.For(accounts, func(i int) { p.Opening[i] = chain.Account{Address: l.address(uint32(i)), Balance: shape.Balance} })
	network := p.load(t).network
	l.network = network.Network
	l.desks.capped.Store(true)

	cuts := cutLanes(schedule)
	p.Subs = make([]recordedSub, len(cuts))
	parallel.For(len(cuts), func(i int) {
		rows := cuts[i].rows
		sub := &chain.SubBlock{Chain: l.network.ID, Lane: rows[0].Validator, Payments: make([]chain.Payment, len(rows))}
		for j := range rows {
			sub.Payments[j] = l.sign(&rows[j].Order, sub.Lane)
		}
		sub.Sign(network.ValidatorKeys[sub.Lane])
		p.Subs[i] = recordedSub{cuts[i].at, sub.Encoded(), len(rows)}
	})
	return p
}

type laneCut struct {
	at   time.Duration
	rows []Row
}

// cutLanes cuts about as a busy lane does: at 192 payments, or when the first has waited for 30 ms.
func cutLanes(schedule Schedule) (cuts []laneCut) {
	const full, linger = 192, 30 * time.Millisecond
	var open [replayLanes]laneCut
	for row := range schedule.Rows {
		cut := &open[row.Validator]
		if cut.rows != nil && cut.at <= row.At {
			cuts, *cut = append(cuts, *cut), laneCut{}
		}
		if cut.rows = append(cut.rows, row); len(cut.rows) == 1 {
			cut.at = row.At + linger
		} else if len(cut.rows) == full {
			cut.at = row.At
		}
	}
	cuts = append(cuts, slices.DeleteFunc(open[:], func(cut laneCut) bool { return cut.rows == nil })...)
	slices.SortStableFunc(cuts, func(a, b laneCut) int { return cmp.Compare(a.at, b.at) })
	return cuts
}
