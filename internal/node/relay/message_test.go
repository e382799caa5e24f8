package relay

import (
	"encoding/base64"
	"encoding/binary"
	"math"
	"reflect"
	"strings"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/protocol/tree"
	"kestrel/internal/state/replica"
)

type encoder interface{ encode() []byte }

// samples returns one message of each kind, with the network that they belong to.
func samples() (network *chaintest.Network, upward, downward []encoder, signed [][]byte) {
	network = chaintest.NewNetwork(3, 2, 1000)
	node, purchase := network.NewNode(replica.Options{}), network.Purchase(0, 1, 5)
	link := node.Finalize(purchase)
	upward = []encoder{
		ping(time.Second), unfollow{}, &follow{need: tree.Urgent, locked: 1, snapshotCost: 900, cursor: node.End()},
		&submit{id: 7, payment: purchase.Sign(network.Network.ID, 2, 9, network.AccountKeys[0])},
	}
	downward = []encoder{
		grant(true), referrals{"http://a:1", "https://b"}, &chunk{at: replica.SnapshotCursor{ID: 9, Held: 2, Offset: 3}, data: []byte("abc")},
		&answer{id: 1, acceptance: api.Acceptance{Lane: 2, Mark: chain.Mark{Epoch: 3, Number: 4}, LastSlot: 5}},
		&answer{id: 2, err: api.Refusef(api.CodeOverloaded, "busy").After(time.Second)},
		&status{header: link.Header, Status: tree.Status{
			Clock: time.Hour, Echo: time.Minute, Age: time.Second, Cost: time.Millisecond, Head: tipOf(&link.Header),
			Oldest: 1, Path: []tree.ID{8, 9}, Lane: 2, Room: tree.Crowded, Vacancy: tree.Vacancy{URL: "http://c:2", Cost: time.Second},
		}},
		&status{sameHead: true, Status: tree.Status{Path: []tree.ID{8}}},
	}
	return network, upward, downward, [][]byte{encodeFrame(&link.Frame, network), encodeCertificate(node.Certificate(1))}
}

func TestMessagesSurviveTheWire(t *testing.T) {
	network, upward, downward, _ := samples()
	for _, message := range upward {
		if got, err := decodeUpward(message.encode()); err != nil || !reflect.DeepEqual(got, message) {
			t.Errorf("%+v came back as %+v, %v", message, got, err)
		}
	}
	for _, message := range downward {
		if got, err := decodeDownward(message.encode(), network.NewNode(replica.Options{}).Reader); err != nil || !reflect.DeepEqual(got, message) {
			t.Errorf("%+v came back as %+v, %v", message, got, err)
		}
	}
}

func TestGossipNamesOnlyHosts(t *testing.T) {
	for _, url := range []string{"", "a:1", "ftp://a", "http://", "http://a/admin?", "http://a/#", "http://user@a"} {
		if CheckURL(url) == nil {
			t.Errorf("accepted %q", url)
		}
	}
}

func FuzzDecode(f *testing.F) {
	network, upward, downward, signed := samples()
	for _, message := range append(upward, downward...) {
		f.Add(message.encode())
	}
	for _, data := range signed {
		f.Add(data)
	}
	node := network.NewNode(replica.Options{})
	decoders := []func([]byte) (any, error){
		decodeUpward, func(data []byte) (any, error) { return decodeDownward(data, node.Reader) },
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, decode := range decoders {
			message, err := decode(data)
			if plain, ok := message.(encoder); ok && err == nil {
				if again, err := decode(plain.encode()); err != nil || !reflect.DeepEqual(again, message) {
					t.Fatalf("%+v came back as %+v, %v", message, again, err)
				}
			}
		}
	})
}

// An upstream's error may grow when it is encoded again, and a client may choose the length of a lane's.
func TestAnErrorOfAnyLengthIsPassedOnWithoutALie(t *testing.T) {
	long := strings.Repeat("<", maxError)
	for want, refusal := range map[api.Code]*api.Error{
		api.CodeActNotAllowed:  api.Refusef(api.CodeActNotAllowed, "%s", long),
		api.CodeOutcomeUnknown: {Code: api.CodeOverloaded, Data: api.Detail{Reason: long}},
	} {
		message, err := decodeDownward((&answer{err: refusal}).encode(), nil)
		if err != nil || message.(*answer).err.Code != want {
			t.Errorf("got %.100v and %v, want code %d", message, err, want)
		}
	}
}

func TestTheLargestPaymentFitsOnALink(t *testing.T) {
	if size := len((&submit{id: math.MaxUint64}).encode()) + chain.MaxActPaymentSize; size > maxUpward {
		t.Errorf("a client can make a follower send %d bytes", size)
	}
}

func TestAFollowersCursorCannotWalkTheHistory(t *testing.T) {
	for locked, taken := range map[uint64]bool{chain.PartialsPerBlock: true, 1_000_000: false} {
		// After its version come the final seq, the distance from there to the lock, the term, and the lock's short hash.
		encoded := append(binary.AppendUvarint([]byte{1, 0}, locked), make([]byte, 1+8)...)
		cursor, err := replica.ParseCursor(base64.RawURLEncoding.EncodeToString(encoded))
		if err != nil {
			t.Fatal(err)
		}
		if _, err := decodeUpward((&follow{cursor: cursor}).encode()); (err == nil) != taken {
			t.Errorf("a cursor with %d partial blocks between final and locked: %v", locked, err)
		}
	}
}
