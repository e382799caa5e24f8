package load

import (
	"encoding/binary"
	"io"
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// stampedReader returns a way to read with the kernel's receive timestamps, or nil if the connection has none.
func stampedReader(conn net.Conn) func([]byte) (int, time.Time, error) {
	tcp, direct := conn.(*net.TCPConn)
	if !direct {
		return nil
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return nil
	}
	if raw.Control(func(fd uintptr) { err = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_TIMESTAMPNS_NEW, 1) }) != nil || err != nil {
		return nil
	}
	r := &receiver{control: make([]byte, unix.CmsgSpace(stampSize))}
	try := r.try
	return func(p []byte) (int, time.Time, error) {
		r.into = p
		switch err := raw.Read(try); {
		case err != nil:
			return 0, time.Time{}, err
		case r.err != nil:
			return 0, time.Time{}, &net.OpError{Op: "read", Net: "tcp", Addr: conn.RemoteAddr(), Err: r.err}
		case r.size == 0 && len(p) > 0:
			return 0, time.Time{}, io.EOF
		}
		return r.size, r.stamp(), nil
	}
}

// A stamp is seconds and nanoseconds.
const stampSize = 2 * 8

// A receiver holds the arguments and results of one recvmsg.
type receiver struct {
	into, control     []byte
	size, controlSize int
	err               error
}

func (r *receiver) try(fd uintptr) (done bool) {
	for {
		if r.size, r.controlSize, _, _, r.err = unix.Recvmsg(int(fd), r.into, r.control, 0); r.err != unix.EINTR { //nolint:errorlint // It is a bare errno.
			return r.err != unix.EAGAIN //nolint:errorlint // Likewise.
		}
	}
}

func (r *receiver) stamp() time.Time {
	if r.controlSize < unix.CmsgLen(stampSize) {
		return time.Time{}
	}
	stamp := r.control[unix.CmsgLen(0):]
	return time.Unix(int64(binary.NativeEndian.Uint64(stamp)), int64(binary.NativeEndian.Uint64(stamp[8:])))
}
