package client_test

import (
	"context"
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/client/simcard"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/lab/rpctest"
)

type cardFunc func([]byte) ([]byte, error)

func (f cardFunc) Transmit(command []byte) ([]byte, error) { return f(command) }

type counter struct {
	*fixture
	card   *simcard.Card
	key    chain.P256Key
	folder client.TapFolder
	events chan client.TapEvent
}

// atCounter has a card with 100 in an account of its own. The chain stands still.
func atCounter(t *testing.T, nodes int, test func(*counter)) {
	memnet.Test(t, func(t *testing.T) {
		secret, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
		must(t, err)
		c := &counter{fixture: startIn(t, chain.LatestProtocol, nodes), folder: client.TapFolder(filepath.Join(t.TempDir(), "taps")), events: make(chan client.TapEvent, 100)}
		c.card, _ = simcard.New(secret, chain.Address{})
		c.key, _ = chain.NewP256Key(&secret.PublicKey)
		test(c)
	})
}

func (c *counter) runAndFund() {
	c.Run()
	c.fund()
}

func (c *counter) fund() {
	funding := c.prepare(100, 0)
	funding.Payee = c.key.Address()
	must(c.t, errorOf(c.pay(funding, chain.Final)))
	time.Sleep(3 * time.Second) // The client's status is from before the first block.
}

// fundAndLoseSends leaves it to the test to put what is sent into blocks.
func (c *counter) fundAndLoseSends() chan chain.Purchase {
	node, funding, sent := c.Nodes[0], c.prepare(100, 0), make(chan chain.Purchase, 100)
	funding.Payee = c.key.Address()
	time.Sleep(3 * time.Second)
	c.Slot = chain.SlotAt(time.Now())
	node.Finalize(funding.Purchase)
	node.Intercept(func(p *chain.Payment, r reply) {
		sent <- p.Purchase
		rpctest.Lose(p, r)
	})
	return sent
}

func (c *counter) open() *client.CardTill {
	till, err := c.OpenTill(c.folder, func(event client.TapEvent) { c.events <- event })
	must(c.t, err)
	c.t.Cleanup(till.Close)
	return till
}

func (c *counter) take(till *client.CardTill, request chain.Request) client.CardTap {
	c.t.Helper()
	defer c.card.Leave()
	tap, err := till.Take(c.ctx, c.card, request)
	must(c.t, err)
	return tap
}

func (c *counter) settled() (event client.TapEvent) {
	for !event.Settled {
		select {
		case event = <-c.events:
		case <-c.ctx.Done():
			c.t.Fatalf("no tap was settled, after %+v", event)
		}
	}
	return event
}

func (c *counter) isSaved(tap client.CardTap) bool {
	taps, err := c.folder.Load()
	must(c.t, err)
	return taps[tap.Purchase.ID()] != nil
}

func (c *counter) saved() int {
	taps, err := c.folder.Load()
	must(c.t, err)
	return len(taps)
}

func TestATillGetsEachKindOfTapPaidPastDeadAndFrozenLanes(t *testing.T) {
	atCounter(t, 3, func(c *counter) {
		c.runAndFund()
		var sends atomic.Int32
		for _, node := range c.Nodes {
			node.Intercept(func(p *chain.Payment, r reply) {
				switch _, byCard := p.Stamp(); sends.Add(1) {
				case 1: // The lane is frozen.
				case 2:
					rpctest.Lose(p, r)
				default:
					equal(c.t, byCard && p.Verify(), true)
					c.Accept(p, r)
				}
			})
		}
		fees := make([]chain.Part, 4)
		for i := range fees {
			fees[i] = chain.Part{Payee: c.Address(i + 2), Amount: 1}
		}
		for _, sale := range []client.Sale{{}, {Reference: strings.Repeat("é", 32), Parts: fees}, {Lifetime: time.Hour}, {HoldFor: time.Hour}} {
			sends.Store(0)
			sale.Amount = 10
			till, request := c.open(), c.sell(sale)
			c.take(till, request)
			last := c.settled()
			must(c.t, last.Err)
			equal(c.t, request.PaidBy(&last.Receipt.Receipt.Receipt) && sends.Load() > 2, true)
			till.Close()
			equal(c.t, c.saved(), 0)
		}
	})
}

func TestATillThatRestartsFinishesItsTaps(t *testing.T) {
	atCounter(t, 1, func(c *counter) {
		c.runAndFund()
		c.Nodes[0].Intercept(rpctest.Lose)
		till, request := c.open(), c.sell(client.Sale{Amount: 10})
		c.take(till, request)
		time.Sleep(20 * time.Second)
		till.Close()
		equal(c.t, len(c.events), 0)
		broken := chain.ID{1}
		must(c.t, c.folder.Save(broken, []byte("{")))
		must(c.t, os.WriteFile(filepath.Join(string(c.folder), "notes.txt"), nil, 0o600))

		c.Nodes[0].Intercept(c.Accept)
		c.reconnect(client.Config{URLs: c.URLs()})
		till = c.open()
		unreadable, _ := errors.AsType[*client.UndecidedError]((<-c.events).Err)
		equal(c.t, unreadable.ID, broken)
		must(c.t, c.settled().Err)
		c.take(till, request) // The customer is unsure, and taps again.
		must(c.t, c.settled().Err)
		till.Close()
		equal(c.t, c.has(cafe), 10)
		equal(c.t, c.saved(), 1)
	})
}

func TestATillSendsARevokedTapAgain(t *testing.T) {
	atCounter(t, 1, func(c *counter) {
		node, sent := c.Nodes[0], c.fundAndLoseSends()
		c.take(c.open(), c.sell(client.Sale{Amount: 10}))
		base := node.Tip(chain.Final).Seq
		node.Propose(<-sent)
		equal(c.t, (<-c.events).Level, chain.Provisional)
		node.Fork(base)
		equal(c.t, (<-c.events).Revoked != nil, true)
		for len(sent) > 0 {
			<-sent
		}
		c.Slot += 4
		node.Finalize()
		node.Finalize(<-sent)
		must(c.t, c.settled().Err)
	})
}

func TestARestartedTillReportsARevocationBeforeWhatContradictsIt(t *testing.T) {
	atCounter(t, 1, func(c *counter) {
		node, sent := c.Nodes[0], c.fundAndLoseSends()
		till, base := c.open(), node.Tip(chain.Final).Seq
		c.take(till, c.sell(client.Sale{Amount: 10}))
		purchase := <-sent
		node.Propose(purchase)
		shown := <-c.events
		equal(c.t, shown.Level, chain.Provisional)
		till.Close()
		node.Fork(base)
		c.Slot += 4
		node.Finalize()
		node.Finalize(purchase)
		c.open()
		first := <-c.events
		equal(c.t, first.Revoked != nil && first.Revoked.Receipt.Receipt == shown.Receipt.Receipt.Receipt && !first.Settled, true)
		equal(c.t, c.settled().Level, chain.Final)
	})
}

func TestOneNodesErrorEndsNoTap(t *testing.T) {
	for _, method := range []string{api.MethodPayment, api.MethodSend} {
		for _, others := range []int{0, 1} {
			t.Run(fmt.Sprint(method, " beside ", others), func(t *testing.T) {
				atCounter(t, 1, func(c *counter) {
					c.runAndFund()
					heals := time.Now().Add(5 * time.Second)
					faulty := c.altering(method, func(result any) any {
						if others == 0 && time.Now().After(heals) {
							return result
						}
						return api.Errorf(api.CodeMalformed, "no")
					})
					c.reconnect(client.Config{URLs: append([]string{faulty}, c.URLs()[:others]...)})
					c.take(c.open(), c.sell(client.Sale{Amount: 10}))
					if others > 0 {
						must(c.t, (<-c.events).Err)
					}
					equal(c.t, c.settled().Level, chain.Final)
				})
			})
		}
	}
}

func TestASecondCardOfTheAccountLeavesTheFirstToBePaid(t *testing.T) {
	atCounter(t, 1, func(c *counter) {
		c.runAndFund()
		c.Nodes[0].Intercept(rpctest.Lose)
		till, request := c.open(), c.sell(client.Sale{Amount: 10})
		c.take(till, request)
		secret, _ := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
		c.card, _ = simcard.New(secret, c.key.Address())
		c.take(till, request)
		till.Close()
		time.Sleep(time.Second) // A send that is still on its way is lost too.
		c.Nodes[0].Intercept(c.Accept)
		c.open()
		first := <-c.events
		equal(c.t, first.Err == nil && first.Tap.Card == c.key, true)
	})
}

func TestAFalseStampCostsOneTapWhichIsReported(t *testing.T) {
	atCounter(t, 2, func(c *counter) {
		c.runAndFund()
		for _, node := range c.Nodes {
			node.Intercept(func(p *chain.Payment, r reply) {
				if stamp, _ := p.Stamp(); stamp == chain.StampOf(chain.Position{Seq: stamp.Seq(), Hash: chain.Hash{1}}) {
					r(api.Acceptance{}, api.Refusef(api.CodeBadStamp, "the stamp is false"))
				} else {
					c.Accept(p, r)
				}
			})
		}
		liar := c.altering(api.MethodStatus, func(result any) any {
			result.(map[string]any)["locked"].(map[string]any)["hash"] = chain.Hash{1}
			return result
		})
		refusing := func(any) any { return api.Errorf(api.CodeInvalidParams, "no block") }
		c.reconnect(client.Config{URLs: []string{c.alteringAt(liar, api.MethodBlock, refusing), c.Nodes[1].URL}})
		till, request := c.open(), c.sell(client.Sale{Amount: 10})
		c.take(till, request)
		refused := <-c.events
		equal(c.t, refused.Tap.Denied && strings.Contains(refused.Err.Error(), "stamp"), true)
		for range 3 { // Meanwhile the liar becomes the first choice again.
			c.take(till, request)
			must(c.t, c.settled().Err)
			time.Sleep(3 * time.Second)
			request = c.sell(client.Sale{Amount: 10})
		}
	})
}

func TestACardDoesNotWaitForAFrozenNode(t *testing.T) {
	atCounter(t, 2, func(c *counter) {
		c.runAndFund()
		cord := rpctest.NewCord(c.t.Context(), c.net, c.Nodes[0].URL)
		c.reconnect(client.Config{URLs: []string{cord.URL, c.Nodes[1].URL}})
		till, request := c.open(), c.sell(client.Sale{Amount: 10, Lifetime: 2 * time.Minute})
		cord.Silence()
		cord.Cut()
		began := time.Now()
		c.take(till, request)
		equal(c.t, time.Since(began) < 300*time.Millisecond, true)
	})
}

func TestATillKnowsTheFenceOfItsOwnDeclineAtAPrintedCode(t *testing.T) {
	atCounter(t, 1, func(c *counter) {
		c.runAndFund()
		private := c.altering(api.MethodRecords, func(any) any { return api.Errorf(api.CodeForbidden, "log in") })
		c.reconnect(client.Config{URLs: []string{private}})
		till, code := c.open(), c.sell(client.Sale{Amount: 101, Reusable: true})
		c.take(till, code)
		equal(c.t, errors.Is(c.settled().Err, client.ErrDeclined), true)
		c.fund()
		c.take(till, code)
		must(c.t, c.settled().Err)
	})
}

func TestATapThatCannotBeReadKeepsNoTillShut(t *testing.T) {
	atCounter(t, 1, func(c *counter) {
		id := chain.ID{1}
		must(c.t, os.MkdirAll(filepath.Join(string(c.folder), id.String()+".tap"), 0o700)) // Reading a folder fails.
		c.open()
		unreadable, _ := errors.AsType[*client.UndecidedError]((<-c.events).Err)
		equal(c.t, unreadable.ID, id)
	})
}

func TestADeclinedOrDeniedTapEndsWithAProof(t *testing.T) {
	atCounter(t, 2, func(c *counter) {
		c.runAndFund()
		till := c.open()
		c.take(till, c.sell(client.Sale{Amount: 101}))
		equal(c.t, errors.Is(c.settled().Err, client.ErrDeclined), true)

		secret, _ := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
		c.card, _ = simcard.New(secret, c.Address(0))
		c.take(till, c.sell(client.Sale{Amount: 1, Lifetime: 20 * time.Second}))
		denied := <-c.events
		equal(c.t, errors.Is(denied.Err, chain.KeyUnknown) && !denied.Settled, true)
		equal(c.t, c.isSaved(denied.Tap), true)
		equal(c.t, errors.Is(c.settled().Err, client.ErrExpired), true)
		till.Close()
		equal(c.t, c.isSaved(denied.Tap), false)
		equal(c.t, c.saved(), 1) // the decline
	})
}

func TestADeniedTapIsNeverSentAgainAndAnotherCardReplacesIt(t *testing.T) {
	atCounter(t, 1, func(c *counter) {
		c.runAndFund()
		own := c.card
		c.ctx = c.t.Context()
		secret, _ := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
		stranger, _ := simcard.New(secret, c.key.Address())
		for _, replaced := range []bool{false, true} {
			till, request := c.open(), c.sell(client.Sale{Amount: 1})
			c.card = stranger
			c.take(till, request)
			equal(c.t, errors.Is((<-c.events).Err, chain.KeyUnknown), true)
			if replaced {
				c.card = own
				c.Nodes[0].Intercept(rpctest.Lose)
				c.take(till, request)
			}
			till.Close()
			c.Nodes[0].Intercept(c.Accept)
			till = c.open()
			event := <-c.events
			equal(c.t, errors.Is(event.Err, client.ErrExpired), !replaced)
			if replaced && !event.Settled {
				must(c.t, c.settled().Err)
			}
			till.Close()
		}
		equal(c.t, c.has(cafe), 1)
	})
}

func TestATapThatIsSavedUnderAnotherIDIsNotFinished(t *testing.T) {
	atCounter(t, 1, func(c *counter) {
		c.runAndFund()
		tap, err := c.ReadCard(c.ctx, c.card, c.sell(client.Sale{Amount: 1}))
		must(c.t, err)
		text, err := json.Marshal(tap)
		must(c.t, err)
		equal(c.t, c.saved(), 0)
		must(c.t, c.folder.Save(chain.ID{1}, text))
		c.open()
		equal(c.t, errors.Is((<-c.events).Err, client.ErrAltered), true)
	})
}

func TestARestartedTillMakesANewAttemptAfterADecline(t *testing.T) {
	atCounter(t, 1, func(c *counter) {
		c.runAndFund()
		c.ctx = c.t.Context()
		request := c.sell(client.Sale{Amount: 101, Lifetime: 55 * time.Second})
		tapAfterRestart := func(request chain.Request) client.TapEvent {
			c.reconnect(client.Config{URLs: c.URLs()})
			till := c.open()
			defer till.Close()
			tap := c.take(till, request)
			event := c.settled()
			equal(c.t, event.Tap.Purchase.ID(), tap.Purchase.ID())
			return event
		}
		first, second := tapAfterRestart(request), tapAfterRestart(request)
		equal(c.t, errors.Is(first.Err, client.ErrDeclined) && errors.Is(second.Err, client.ErrDeclined), true)
		c.fund()
		must(c.t, tapAfterRestart(request).Err)
		equal(c.t, c.saved(), 2)
		time.Sleep(2 * time.Minute)
		must(c.t, tapAfterRestart(c.sell(client.Sale{Amount: 1})).Err)
		equal(c.t, c.saved(), 0)
	})
}

func TestATillTakesNoTapThatItCouldNotGetPaid(t *testing.T) {
	atCounter(t, 1, func(c *counter) {
		c.runAndFund()
		till, request := c.open(), c.sell(client.Sale{Amount: 10})
		for name, alter := range map[string]func([]byte) ([]byte, error){
			"it leaves":     func([]byte) ([]byte, error) { return nil, io.EOF },
			"no status":     func([]byte) ([]byte, error) { return []byte{0x90}, nil },
			"no data":       func(r []byte) ([]byte, error) { return r[len(r)-2:], nil },
			"a refusal":     func(r []byte) ([]byte, error) { return append(r[:len(r)-2], 0x69, 0x82), nil },
			"a changed bit": func(r []byte) ([]byte, error) { r[len(r)-3] ^= 1; return r, nil },
		} {
			for wrong := range 2 {
				answers := 0
				_, err := till.Take(c.ctx, cardFunc(func(command []byte) ([]byte, error) {
					response, _ := c.card.Transmit(command)
					if answers++; answers-1 == wrong {
						return alter(response)
					}
					return response, nil
				}), request)
				if c.card.Leave(); !errors.Is(err, client.ErrCard) {
					c.t.Errorf("%s in answer %d: %v", name, wrong, err)
				}
			}
		}
		equal(c.t, errorOf(till.Take(c.ctx, c.card, c.sell(client.Sale{Amount: 1, Lifetime: 10 * time.Second}))), client.ErrRequestEnding)
		slow := cardFunc(func(command []byte) ([]byte, error) { time.Sleep(3 * time.Second); return c.card.Transmit(command) })
		equal(c.t, errorOf(till.Take(c.ctx, slow, c.sell(client.Sale{Amount: 1, Lifetime: 17 * time.Second}))), client.ErrRequestEnding)
		c.card.Leave()
		c.Nodes[0].SetHealth(true, true)
		time.Sleep(35 * time.Second)
		equal(c.t, errorOf(till.Take(c.ctx, c.card, c.sell(client.Sale{Amount: 1}))), client.ErrNoStamp)
		equal(c.t, c.saved(), 0)
	})
}

func TestNoCardIsReadBeforeVersion5(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := startIn(t, 4, 1)
		f.Run()
		_, err := f.ReadCard(f.ctx, cardFunc(func([]byte) ([]byte, error) { return nil, io.EOF }), f.sell(client.Sale{Amount: 1}))
		equal(t, strings.Contains(err.Error(), "takes no cards"), true)
	})
}

func TestACardIsReadRightAfterTheSwitch(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := startIn(t, 4, 1)
		f.Run()
		time.Sleep(3 * time.Second) // The next status is the client's last before the switch.
		request := f.sell(client.Sale{Amount: 1})
		f.switchToLatest()
		_, err := f.ReadCard(f.ctx, cardFunc(func([]byte) ([]byte, error) { return nil, io.EOF }), request)
		equal(t, errors.Is(err, client.ErrCard), true)
	})
}

func TestASavedTapIsThatOfTheVectorsAndRefusesChanges(t *testing.T) {
	var all struct {
		Version5 struct {
			Cards struct {
				Taps []struct {
					Saved   json.RawMessage
					Payment struct{ Encoded chain.Bytes }
				}
			}
		} `json:"version_5"`
	}
	text, err := os.ReadFile("../docs/vectors.json")
	must(t, errors.Join(err, json.Unmarshal(text, &all)))
	equal(t, len(all.Version5.Cards.Taps), 3)
	for _, vector := range all.Version5.Cards.Taps {
		var tap, again client.CardTap
		must(t, json.Unmarshal(vector.Saved, &tap))
		saved, err := json.Marshal(tap)
		must(t, errors.Join(err, json.Unmarshal(saved, &again)))
		var ours, theirs any
		must(t, errors.Join(json.Unmarshal(saved, &ours), json.Unmarshal(vector.Saved, &theirs)))
		equal(t, fmt.Sprint(ours), fmt.Sprint(theirs))
		payment := again.Purchase.Unsigned(again.Purchase.ChainID, 2, 7)
		must(t, again.SignPayment(&payment))
		equal(t, string(payment.Append(nil)), string(vector.Payment.Encoded))
		equal(t, errors.Is(json.Unmarshal([]byte(strings.Replace(string(saved), "order 17", "order 18", 1)), &again), client.ErrAltered), true)
	}
}

// A wary key signs only what it has read, and nothing above 5.
type wary struct{ crypto.Signer }

func (wary) Sign(io.Reader, []byte, crypto.SignerOpts) ([]byte, error) { return nil, errCancelled }

func (w wary) SignTerms(p chain.Payment) ([]byte, error) {
	if p.Total() > 5 {
		return nil, errCancelled
	}
	if _, isP256 := w.Signer.(*ecdsa.PrivateKey); isP256 {
		hash := sha256.Sum256(new(p.Challenge(p.Key))[:])
		return w.Signer.Sign(rand.Reader, hash[:], crypto.SHA256)
	}
	return w.Signer.Sign(nil, new(p.Digest())[:], crypto.Hash(0))
}

func TestAKeyCanSeeTheTermsAndComputeTheDigestItself(t *testing.T) {
	chip, _ := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	for _, key := range []crypto.Signer{chip, ed25519.NewKeyFromSeed(make([]byte, 32))} {
		signer, err := client.NewSigner(wary{key})
		must(t, err)
		purchase := client.Purchase{Purchase: chain.Purchase{Payer: signer.Account(), Payee: cafe, Amount: 5}}
		must(t, errorOf(client.SignOffline(context.Background(), signer, purchase, 1, 2)))
		purchase.Amount++
		equal(t, errors.Is(errorOf(client.SignOffline(context.Background(), signer, purchase, 1)), errCancelled), true)
	}
}
