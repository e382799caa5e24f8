package webhook

import (
	"net/netip"
	"strings"
	"testing"
)

func TestOnlyPublicOrAllowedAddressesPass(t *testing.T) {
	guard := Guard{Allowed: []netip.Prefix{netip.MustParsePrefix("10.1.0.0/16")}}
	for passes, addresses := range map[bool]string{
		true: "8.8.8.8 2606:4700::1111 ::ffff:8.8.8.8 10.1.2.3 ::ffff:10.1.2.3",
		false: `127.0.0.1 ::1 0.0.0.0 :: 0.1.2.3 10.2.0.1 172.16.0.1 192.168.1.1 169.254.169.254 100.100.100.200 224.0.0.1 255.255.255.255
			fd00::1 fe80::1%eth0 ::ffff:127.0.0.1 ::127.0.0.1 ::ffff:0:a00:1 64:ff9b::a00:1 64:ff9b::a00:1%eth0 2002:7f00:1::
			192.0.2.1 192.88.99.1 198.51.100.1 203.0.113.1 2001:db8::1 3fff::1`,
	} {
		for address := range strings.FieldsSeq(addresses) {
			if err := guard.check(netip.MustParseAddr(address)); (err == nil) != passes {
				t.Errorf("%s: %v", address, err)
			}
		}
	}
}

func TestAURLThatATerminalWouldActOnIsRefused(t *testing.T) {
	for _, tail := range []string{"#\r\x1b[2K", "\u009b2K", "?\u202e", "#\x00"} {
		if err := (Guard{}).CheckURL(t.Context(), "https://8.8.8.8/x"+tail); err == nil {
			t.Errorf("%+q passes", tail)
		}
	}
}
