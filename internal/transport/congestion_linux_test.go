package transport

import (
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

func TestOnlyBBRGivesWayToCUBIC(t *testing.T) {
	descriptor, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM, 0)
	if err != nil {
		t.Fatal(err)
	}
	file := os.NewFile(uintptr(descriptor), "socket")
	defer file.Close()
	socket, _ := file.SyscallConn()
	for preferred, want := range map[string]string{"bbr": "cubic", "reno": "reno"} {
		for _, name := range []string{want, preferred} {
			if err := unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, name); err != nil {
				t.Skipf("this host does not offer %s: %v", name, err)
			}
		}
		avoidBBR(socket)
		if got, err := unix.GetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION); got != want {
			t.Errorf("%s became %q: %v", preferred, got, err)
		}
	}
}
