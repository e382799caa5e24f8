// The race detector learns the order of a write and its read only from the net package's own calls.
//go:build !race

package direct

import (
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"
)

// Conn makes a TCP connection direct, and returns any other as it is.
func Conn(inner net.Conn) net.Conn {
	tcp, ok := inner.(*net.TCPConn)
	if !ok {
		return inner
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return inner
	}
	return &conn{TCPConn: tcp, raw: raw}
}

type conn struct {
	*net.TCPConn
	raw syscall.RawConn
}

func (c *conn) Read(data []byte) (int, error) {
	if len(data) == 0 {
		return 0, nil
	}
	var size int
	var errno syscall.Errno
	err := c.raw.Read(func(socket uintptr) (done bool) {
		size, errno = transfer(syscall.SYS_READ, socket, data)
		return errno != syscall.EAGAIN
	})
	if err = c.failure("read", err, errno); err == nil && size == 0 {
		return 0, io.EOF
	}
	return size, err
}

func (c *conn) Write(data []byte) (int, error) {
	var written int
	var errno syscall.Errno
	err := c.raw.Write(func(socket uintptr) (done bool) {
		for errno = 0; errno == 0 && written < len(data); {
			var size int
			size, errno = transfer(syscall.SYS_WRITE, socket, data[written:])
			written += size
		}
		return errno != syscall.EAGAIN
	})
	return written, c.failure("write", err, errno)
}

// failure words an error as the net package would have, since net/http looks at that.
func (c *conn) failure(operation string, waiting error, errno syscall.Errno) error {
	var cause error
	switch wrapped, ok := waiting.(*net.OpError); { //nolint:errorlint // Only the outermost is replaced.
	case ok:
		cause = wrapped.Err
	case waiting != nil:
		cause = waiting
	case errno != 0:
		cause = os.NewSyscallError(operation, errno)
	default:
		return nil
	}
	return &net.OpError{Op: operation, Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: cause}
}

func transfer(call, socket uintptr, data []byte) (int, syscall.Errno) {
	for {
		size, _, errno := syscall.RawSyscall(call, socket, uintptr(unsafe.Pointer(&data[0])), uintptr(len(data)))
		if errno == 0 {
			return int(size), 0
		} else if errno != syscall.EINTR {
			return 0, errno
		}
	}
}
