package endtoend

import (
	"crypto/sha512"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/state/keyfile"
)

// An oddKey makes signatures that ZIP-215 accepts and stricter rules do not.
type oddKey struct {
	secret *scalar.Scalar
	public chain.PublicKey
}

func withSmallPart(secret *scalar.Scalar, part int) [32]byte {
	p := curve.NewEdwardsPoint().MulBasepoint(curve.ED25519_BASEPOINT_TABLE, secret)
	return *curve.NewCompressedEdwardsY().SetEdwardsPoint(p.Add(p, curve.EIGHT_TORSION[part%8]))
}

// These are of mixed order, of small order, and the identity with the sign of its x set.
var oddKeys = []oddKey{
	{scalar.NewFromUint64(7), withSmallPart(scalar.NewFromUint64(7), 1)},
	{scalar.New(), withSmallPart(scalar.New(), 3)},
	{scalar.New(), chain.PublicKey{0: 1, 31: 128}},
}

func (k oddKey) sign(digest chain.Hash) chain.Signature {
	nonce := must(scalar.NewFromBytesModOrder(digest[:]))
	r := withSmallPart(nonce, int(digest[0]))
	hash := sha512.Sum512(slices.Concat(r[:], k.public[:], digest[:]))
	s := must(scalar.NewFromBytesModOrderWide(hash[:]))
	return chain.Signature(append(r[:], must(s.Add(s.Mul(s, k.secret), nonce).MarshalBinary())...))
}

// forge breaks the equation, or adds the group's order to S, which keeps it.
func forge(signature *chain.Signature, keepsEquation bool) {
	if !keepsEquation {
		signature[signature[0]%64] ^= 1
		return
	}
	carry := 1
	for i, b := range must(scalar.New().Neg(scalar.One()).MarshalBinary()) {
		carry += int(signature[32+i]) + int(b)
		signature[32+i], carry = byte(carry), carry>>8
	}
}

var oddShop = chain.Address{3}

// No verifier has a majority. A processor that lacks an instruction set has fewer to mix.
func TestValidatorsWithDifferentVerifiersAgree(t *testing.T) {
	const rounds, burst = 1, 60
	avx2, library := []string{"GODEBUG=cpu.avx512ifma=off"}, []string{"GODEBUG=cpu.avx512ifma=off,cpu.avx2=off"}
	n := prepareNetwork(t, program)
	n.environment = map[string][]string{"v1": avx2, "v2": avx2, "v3": library, "r1": library}
	n.startAll()
	n.await("", program, "resume", "--first", "--data", "v0")
	n.awaitAll()
	wallet := must(client.Connect(t.Context(), client.Config{URLs: strings.Split(n.urls(founders...), ",")}))
	defer wallet.Close()
	funder := must(keyfile.Load(filepath.Join(n.dir, "keys/account-0.key")))
	direct := &directSender{t: t, wallet: wallet}
	for lane, key := range oddKeys {
		direct.send(client.Order{Payer: funder.Account(), Payee: key.public.Address(), Amount: 10 * chain.Unit}, lane, false, func(p *chain.Payment) {
			p.SetSignature(funder.Public(), funder.Sign(p.Digest()))
		})
	}

	_, card := chaintest.Card()
	direct.send(client.Order{Payer: funder.Account(), Payee: card.Address(), Amount: 10 * chain.Unit}, 0, false, func(p *chain.Payment) {
		p.SetSignature(funder.Public(), funder.Sign(p.Digest()))
	})

	load := n.startLoad(n.previous, 4*time.Second, "--genesis", "genesis")
	n.awaitProgress(0)
	for turn := range rounds * len(founders) {
		var sends sync.WaitGroup
		for i := range burst {
			sends.Go(func() { direct.sendOdd(turn%len(founders), i) })
			sends.Go(func() { direct.sendCard(turn%len(founders), i) })
		}
		sends.Wait()
	}
	record := n.finishLoad(load)

	total := chain.Amount(2 * rounds * len(founders) * (burst - burst/forgedEvery))
	// The load's history lacks the sends that this test made itself, and nothing else may be wrong with it.
	report, _ := n.run(program, "check", record)
	if counts := regexp.MustCompile(`(?s)nobody sent \(×(\d+)\).*\n(\d+) violations`).FindStringSubmatch(report); counts == nil ||
		counts[1] != counts[2] || must(strconv.Atoi(counts[1])) > int(direct.mayExecute.Load()) {
		t.Error(report)
	}
	for _, name := range append([]string{"r0", "r1"}, founders...) {
		n.await(total.String()+" ", program, "balance", oddShop.String(), "--prove", "--node", n.urls(name))
		// A validator that disagreed would still follow the majority, but blame the lane.
		if blame := regexp.MustCompile(`.*bad signature.*`).Find(must(os.ReadFile(filepath.Join(n.dir, name+".log")))); blame != nil {
			t.Errorf("%s logged %s", name, blame)
		}
	}
}

const forgedEvery = 5

// A directSender makes each send itself, since a wallet would hedge unseen.
type directSender struct {
	t      *testing.T
	wallet *client.Client
	// mayExecute counts the sends that were neither forged nor refused. A purchase that is sent again may be in the chain twice.
	mayExecute atomic.Int32
}

// sendOdd sends one payment of a burst through a lane.
func (d *directSender) sendOdd(lane, number int) {
	key, forged := oddKeys[number%len(oddKeys)], number%forgedEvery == 0
	d.send(client.Order{Payer: key.public.Address(), Payee: oddShop, Amount: 1}, lane, forged, func(p *chain.Payment) {
		if p.SetSignature(key.public, key.sign(p.Digest())); forged {
			forge(&p.Signature, number%2 == 0)
		}
	})
}

// sendCard is like sendOdd, for a P-256 key. In a forgery only the card's signature is bad.
func (d *directSender) sendCard(lane, number int) {
	secret, card := chaintest.Card()
	forged, sendKey := number%forgedEvery == 0, chain.NewKey([32]byte{byte(number)})
	d.send(client.Order{Payer: card.Address(), Payee: oddShop, Amount: 1}, lane, forged, func(p *chain.Payment) {
		if forged {
			p.Endorse(chain.Endorsement{Key: card, Signature: chain.P256Signature{31: byte(number), 63: 1}}, sendKey)
		} else {
			chaintest.Endorse(p, secret, sendKey)
		}
	})
}

// send requires an order to be paid, or refused if it is forged.
func (d *directSender) send(order client.Order, lane int, forged bool, sign func(*chain.Payment)) {
	order.Lifetime = 55 * time.Second
	t, purchase := d.t, must(d.wallet.Prepare(order))
	for ; time.Now().Before(purchase.Expiry.Time()); time.Sleep(100 * time.Millisecond) {
		payment := purchase.Unsigned(purchase.ChainID, chain.Validator(lane), rand.Uint64())
		sign(&payment)
		var answer api.Payment
		err := d.wallet.CallNode(t.Context(), lane, 5*time.Second, api.MethodSend, api.SendParams{Payment: payment.Append(nil), Wait: chain.Final}, &answer)
		refusal, _ := errors.AsType[*api.Error](err)
		if !forged && (refusal == nil || !refusal.Refused()) {
			d.mayExecute.Add(1)
		}
		if refused := refusal != nil && refusal.Code == api.CodeBadSignature; refused || answer.State == api.StateFinal || forged && err == nil {
			if refused != forged {
				t.Errorf("lane %d answered %q, %v to %x, which is forged: %v", lane, answer.State, err, payment.Append(nil), forged)
			}
			return
		}
	}
	t.Errorf("lane %d gave no verdict on %v", lane, purchase.ID())
}
