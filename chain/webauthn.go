package chain

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"slices"
)

// An Assertion is what a passkey returns for a challenge, under WebAuthn's names.
type Assertion struct {
	AuthenticatorData, ClientDataJSON []byte
	// Signature is in ASN.1 DER.
	Signature []byte
}

const (
	// Authenticator data is a hash of the site's name, the flags, a counter, and then any extensions.
	minAuthenticatorData, maxAuthenticatorData = 37, 192
	authenticatorFlagsAt                       = 32
	// maxClientDataTail has room for an origin, that of an embedding page, and the members that browsers add.
	maxClientDataTail = 512
	maxEnvelopeSize   = 1 + maxAuthenticatorData + 2 + maxClientDataTail
)

// The flags of authenticator data.
const (
	userPresent    = 1 << 0
	userVerified   = 1 << 2
	backupEligible = 1 << 3
	backedUp       = 1 << 4
	newCredential  = 1 << 6
	hasExtensions  = 1 << 7
)

// An envelope is what a passkey signs around a challenge.
//
// WebAuthn fixes how client data begins, so that it can be checked without parsing JSON. Payments leave that
// beginning out, and validators put it back. So a signature of another type or challenge cannot verify.
type envelope struct{ authenticatorData, clientDataTail []byte }

func clientDataStart(challenge Hash) []byte {
	b := append(make([]byte, 0, 256), `{"type":"webauthn.get","challenge":"`...)
	return append(base64.RawURLEncoding.AppendEncode(b, challenge[:]), `",`...)
}

func (a *Assertion) envelope(challenge Hash) (envelope, error) {
	tail, ok := bytes.CutPrefix(a.ClientDataJSON, clientDataStart(challenge))
	if !ok {
		return envelope{}, fmt.Errorf("%w: the client data does not begin with the type webauthn.get and this challenge", ErrMalformed)
	}
	e := envelope{a.AuthenticatorData, tail}
	if fault := e.fault(); fault != "" {
		return envelope{}, fmt.Errorf("%w: %s", ErrMalformed, fault)
	}
	return e, nil
}

// fault says which rule the envelope breaks, if any.
func (e envelope) fault() string {
	switch data, tail := e.authenticatorData, e.clientDataTail; {
	case len(data) < minAuthenticatorData || len(data) > maxAuthenticatorData:
		return "authenticator data that is too short or too long"
	case len(tail) > maxClientDataTail || !bytes.HasSuffix(tail, []byte("}")):
		return "client data that is too long or unfinished"
	}
	switch flags := e.authenticatorData[authenticatorFlagsAt]; {
	case flags&userPresent == 0 || flags&userVerified == 0: // Else whoever finds a security key could pay without its PIN.
		return "the authenticator has not verified its user"
	case flags&newCredential != 0, flags&(backupEligible|backedUp) == backedUp, (flags&hasExtensions != 0) != (len(e.authenticatorData) > minAuthenticatorData):
		return "flags that no assertion can have"
	}
	return ""
}

// message returns what the passkey signs.
func (e envelope) message(challenge Hash) []byte {
	clientData := sha256.Sum256(append(clientDataStart(challenge), e.clientDataTail...))
	return slices.Concat(e.authenticatorData, clientData[:])
}

func (e envelope) append(b []byte) []byte {
	b = append(append(b, byte(len(e.authenticatorData))), e.authenticatorData...)
	return append(binary.AppendUvarint(b, uint64(len(e.clientDataTail))), e.clientDataTail...)
}

func readEnvelope(d *Decoder) envelope {
	e := envelope{d.Take(int(d.Uint8())), d.Take(int(min(d.Uvarint(), maxClientDataTail+1)))}
	fault := e.fault()
	d.Require(fault == "", fault)
	return e
}
