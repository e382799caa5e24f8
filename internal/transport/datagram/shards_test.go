package datagram

import (
	"bytes"
	"slices"
	"testing"
)

// Either packet of a short message with parity is enough to deliver it.
func TestAPacketThatManyMessagesOvertookRepeatsNoMessage(t *testing.T) {
	message := []byte("a forwarded payment")
	for first := range 2 {
		var a assembler
		shards := split(message, ordinary, 1)
		packets := []*packet{{length: len(message), shard: shards[0]}, {sequence: 1, offset: 1, index: 1, length: len(message), shard: shards[1]}}
		if first == 1 {
			slices.Reverse(packets)
		}
		if got := a.add(packets[0]); !bytes.Equal(got, message) {
			t.Fatalf("got %q", got)
		}
		for i := range uint64(assemblySlots) {
			a.add(&packet{sequence: 2 + i, length: 1, shard: []byte{0}})
		}
		if again := a.add(packets[1]); again != nil {
			t.Errorf("%q is delivered a second time", again)
		}
	}
}
