// Forge calls a validator as a stranger, and shows it a side that is made of retired keys and public proofs.
//
//	forge EPOCHS.json ADDRESS [KEY0 KEY1]
package main

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"encoding/json"
	"io"
	"log"
	"math/big"
	"os"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/state/replica"
)

func must[T any](v T, err error) T {
	check(err)
	return v
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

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

// falsePast returns the proof with another base, which the keys of validators 0 and 1 in epoch 0 certify.
func falsePast(p chain.EpochProof, keyFiles []string) *chain.EpochProof {
	id, base := p.Act.Chain, p.Headers[0]
	base.Term = base.Term&^0xff + 1 // validator 0 proposes
	base.Closes, base.StateRoot = true, chain.Hash{1}
	base.Sign(id, must(client.LoadKey(keyFiles[0])))
	p.Headers, p.Certificate = []chain.Header{base}, &chain.Certificate{Ballot: base.Ballot()}
	for v, file := range keyFiles {
		signature := must(client.LoadKey(file)).Sign(p.Certificate.Digest(id))
		p.Certificate.Votes = append(p.Certificate.Votes, chain.Vote{Voter: chain.Validator(v), Signature: signature})
	}
	return &p
}

func main() {
	var epochs api.Epochs
	check(json.Unmarshal(must(os.ReadFile(os.Args[1])), &epochs))
	first, honest := epochs.Proofs[0], epochs.Proofs[1].Certificate
	if keys := os.Args[3:]; len(keys) > 0 {
		first = falsePast(*first, keys)
	}
	// The lock is the real chain's own certificate of epoch 1.
	side := replica.Side{
		Epochs: chain.EpochProofs{first},
		Lock:   chain.LockProof{Ancestor: chain.Ancestor{Seq: honest.Seq, Hash: honest.Hash}, Anchor: chain.Anchor{Certificate: honest}},
	}

	public, private, err := ed25519.GenerateKey(nil)
	check(err)
	template := &x509.Certificate{SerialNumber: big.NewInt(1)}
	own := tls.Certificate{Certificate: [][]byte{must(x509.CreateCertificate(rand.Reader, template, template, public, private))}, PrivateKey: private}
	conn := must(tls.Dial("tcp", os.Args[2], &tls.Config{Certificates: []tls.Certificate{own}, InsecureSkipVerify: true, NextProtos: []string{"kestrel-epochs"}}))
	check(conn.SetDeadline(time.Now().Add(3 * time.Second)))
	check(binary.Write(conn, binary.BigEndian, &greeting{Chain: first.Act.Chain, Epoch: 1, Base: chain.Hash{1}}))
	check(binary.Read(conn, binary.BigEndian, new(greeting)))
	warnings := append(side.Append([]byte{0, 1}), 0, 0)
	must(conn.Write(append(chain.AppendCount(nil, len(warnings)), warnings...)))
	_, _ = io.Copy(io.Discard, conn)
}
