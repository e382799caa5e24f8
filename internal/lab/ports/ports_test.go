package ports

import (
	"net"
	"slices"
	"testing"
)

func TestTwoNetworksNeverClaimOnePort(t *testing.T) {
	first := From(0)
	defer first.Release()
	second := From(first.next)
	defer second.Release()
	taken, err := first.Addresses(10)
	if err != nil {
		t.Fatal(err)
	}
	others, err := second.Addresses(10)
	if err != nil {
		t.Fatal(err)
	}
	for _, address := range others {
		if slices.Contains(taken, address) {
			t.Errorf("both have %s", address)
		}
		listener, err := net.Listen("tcp", address)
		if err != nil {
			t.Fatalf("a node cannot use its own port: %v", err)
		}
		listener.Close()
		socket, err := net.ListenPacket("udp", address)
		if err != nil {
			t.Fatalf("a node cannot use its own port for UDP: %v", err)
		}
		socket.Close()
	}
}

func TestThePortThatFetchRefusesIsPassedOver(t *testing.T) {
	claims := From(10080)
	defer claims.Release()
	if addresses, err := claims.Addresses(1); err != nil || addresses[0] == "127.0.0.1:10080" {
		t.Error(addresses, err)
	}
}
