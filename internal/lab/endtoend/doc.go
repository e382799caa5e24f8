// Package endtoend holds the tests that build the kestrel program and use it as a
// script would: real processes, real sockets and real disks. They assert what
// happens, never how fast.
package endtoend
