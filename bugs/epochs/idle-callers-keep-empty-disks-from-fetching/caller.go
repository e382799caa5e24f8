//go:build ignore

// Command caller is a stranger without a seat: caller CHAIN-ID ADDRESS... Four times a second, for two minutes, it calls each address, claims a later epoch, and says no more.
package main

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"io"
	"log"
	"math/big"
	"os"
	"time"

	"kestrel/chain"
	"kestrel/internal/state/replica"
)

type greeting struct {
	Chain        chain.Hash
	Epoch        chain.Epoch
	Base         chain.Hash
	Restarted    chain.Epoch
	Restart      chain.Hash
	Pending      replica.PendingRestart
	Holds, Wants uint64
	Unsure       bool
}

func call(id chain.Hash, address string) {
	public, private, _ := ed25519.GenerateKey(nil)
	template := &x509.Certificate{SerialNumber: big.NewInt(1)}
	certificate, _ := x509.CreateCertificate(rand.Reader, template, template, public, private)
	own := tls.Certificate{Certificate: [][]byte{certificate}, PrivateKey: private}
	conn, err := tls.Dial("tcp", address, &tls.Config{Certificates: []tls.Certificate{own}, InsecureSkipVerify: true, NextProtos: []string{"kestrel-epochs"}})
	if err != nil {
		return
	}
	defer conn.Close()
	_ = binary.Write(conn, binary.BigEndian, &greeting{Chain: id, Epoch: 1, Base: chain.Hash{1}})
	_, _ = conn.Write(append(chain.AppendCount(nil, 4), 0, 0, 0, 0)) // no warnings
	_, _ = io.Copy(io.Discard, conn)
}

func main() {
	var id chain.Hash
	if err := id.UnmarshalText([]byte(os.Args[1])); err != nil {
		log.Fatal(err)
	}
	for range 480 {
		for _, address := range os.Args[2:] {
			go call(id, address)
		}
		time.Sleep(250 * time.Millisecond)
	}
}
