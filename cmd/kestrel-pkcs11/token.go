//go:build cgo

package main

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"crypto/rand"
	"encoding/asn1"
	"errors"
	"fmt"

	"github.com/miekg/pkcs11"

	"kestrel/internal/hsm"
)

// These mechanisms are from version 3.0 of PKCS #11, which the library predates.
const edwardsKeyPairGen, edDSA = 0x1055, 0x1057

var ed25519Curve, p256Curve = asn1.ObjectIdentifier{1, 3, 101, 112}, asn1.ObjectIdentifier{1, 2, 840, 10045, 3, 1, 7}

// ed25519Names are the ways in which tokens name that curve. The last is OpenPGP's.
var ed25519Names = []any{ed25519Curve, "edwards25519", asn1.ObjectIdentifier{1, 3, 6, 1, 4, 1, 11591, 15, 1}}

// A token is a session about one key pair.
type token struct {
	uri     hsm.URI
	library *pkcs11.Ctx
	session pkcs11.SessionHandle
}

func (t *token) serve(request *hsm.Request) (answer hsm.Answer, err error) {
	if (t.library == nil) != (request.Action == hsm.OpenToken) {
		return answer, errors.New("a token is opened first, and once")
	}
	switch request.Action {
	case hsm.OpenToken:
		answer.PINPad, err = t.open(request.URI)
	case hsm.LogIn:
		err = t.logIn(request.Data)
	case hsm.ReadPublicKey:
		answer.Point, err = t.publicPoint()
	case hsm.GenerateEd25519:
		err = t.generate(edwardsKeyPairGen, ed25519Curve)
	case hsm.GenerateP256:
		err = t.generate(pkcs11.CKM_EC_KEY_PAIR_GEN, p256Curve)
	case hsm.SignEd25519:
		answer.Signature, err = t.sign(edDSA, request.Data)
	case hsm.SignP256:
		answer.Signature, err = t.sign(pkcs11.CKM_ECDSA, request.Data)
	default:
		err = fmt.Errorf("this %s cannot %s: install that of the same release", hsm.Helper, request.Action)
	}
	return answer, err
}

func (t *token) open(uri hsm.URI) (pinPad bool, _ error) {
	if t.uri, t.library = uri, pkcs11.New(uri.Module); t.library == nil {
		return false, fmt.Errorf("%s cannot be loaded as a PKCS #11 library", uri.Module)
	}
	if err := t.library.Initialize(); err != nil {
		return false, fmt.Errorf("start %s: %w", uri.Module, err)
	}
	slot, flags, err := t.findSlot()
	if err != nil {
		return false, err
	}
	access := uint(pkcs11.CKF_SERIAL_SESSION)
	if flags&pkcs11.CKF_WRITE_PROTECTED == 0 {
		access |= pkcs11.CKF_RW_SESSION
	}
	t.session, err = t.library.OpenSession(slot, access)
	return flags&pkcs11.CKF_PROTECTED_AUTHENTICATION_PATH != 0, err
}

// findSlot wants just one match, so that no PIN goes to the wrong token.
func (t *token) findSlot() (slot, flags uint, _ error) {
	slots, err := t.library.GetSlotList(true)
	if err != nil {
		return 0, 0, err
	}
	var labels []string
	matches, fits := 0, func(want, got string) bool { return want == "" || want == got }
	for _, candidate := range slots {
		info, err := t.library.GetTokenInfo(candidate)
		if err != nil || info.Flags&pkcs11.CKF_TOKEN_INITIALIZED == 0 {
			continue
		}
		labels = append(labels, info.Label)
		if fits(t.uri.Token, info.Label) && fits(t.uri.Serial, info.SerialNumber) && fits(t.uri.Manufacturer, info.ManufacturerID) && fits(t.uri.Model, info.Model) {
			slot, flags, matches = candidate, info.Flags, matches+1
		}
	}
	if matches != 1 {
		return 0, 0, fmt.Errorf("the URI must match one of the tokens %q, and matches %d", labels, matches)
	}
	return slot, flags, nil
}

func (t *token) logIn(pin []byte) error {
	switch err := t.library.Login(t.session, pkcs11.CKU_USER, string(pin)); {
	case errors.Is(err, pkcs11.Error(pkcs11.CKR_USER_ALREADY_LOGGED_IN)):
		return nil
	case errors.Is(err, pkcs11.Error(pkcs11.CKR_PIN_INCORRECT)):
		return errors.New("the PIN is wrong")
	default:
		return err
	}
}

func naming(label string, id []byte) (attributes []*pkcs11.Attribute) {
	if label != "" {
		attributes = append(attributes, pkcs11.NewAttribute(pkcs11.CKA_LABEL, label))
	}
	if len(id) > 0 {
		attributes = append(attributes, pkcs11.NewAttribute(pkcs11.CKA_ID, id))
	}
	return attributes
}

// find returns one half of the key pair, or 0.
func (t *token) find(class uint) (pkcs11.ObjectHandle, error) {
	if err := t.library.FindObjectsInit(t.session, append(naming(t.uri.Label, t.uri.ID), pkcs11.NewAttribute(pkcs11.CKA_CLASS, class))); err != nil {
		return 0, err
	}
	found, _, err := t.library.FindObjects(t.session, 2)
	if err = cmp.Or(err, t.library.FindObjectsFinal(t.session)); err != nil || len(found) == 0 {
		return 0, err
	}
	if len(found) > 1 {
		return 0, errors.New("the URI matches several keys: add the id")
	}
	return found[0], nil
}

func (t *token) publicPoint() ([]byte, error) {
	key, err := t.find(pkcs11.CKO_PUBLIC_KEY)
	if key == 0 {
		return nil, err
	}
	attributes, err := t.library.GetAttributeValue(t.session, key, []*pkcs11.Attribute{pkcs11.NewAttribute(pkcs11.CKA_EC_POINT, nil)})
	if err != nil {
		return nil, err
	}
	if point := attributes[0].Value; len(point) > 2+ed25519.PublicKeySize { // A longer one, such as P-256's, shows its own curve.
		return point, nil
	}
	return attributes[0].Value, t.checkEd25519(key)
}

// checkEd25519 tells such a key from one of X25519, whose points look alike.
func (t *token) checkEd25519(key pkcs11.ObjectHandle) error {
	attributes, err := t.library.GetAttributeValue(t.session, key, []*pkcs11.Attribute{pkcs11.NewAttribute(pkcs11.CKA_EC_PARAMS, nil)})
	if err != nil {
		return fmt.Errorf("read the key's curve: %w", err)
	}
	for _, name := range ed25519Names {
		if encoded, _ := asn1.Marshal(name); bytes.Equal(encoded, attributes[0].Value) {
			return nil
		}
	}
	return hsm.ErrCurve
}

func (t *token) generate(mechanism uint, curve asn1.ObjectIdentifier) error {
	for _, class := range []uint{pkcs11.CKO_PUBLIC_KEY, pkcs11.CKO_PRIVATE_KEY} {
		if key, err := t.find(class); key != 0 || err != nil {
			return cmp.Or(err, errors.New("the token has such a key already"))
		}
	}
	parameters, err := asn1.Marshal(curve)
	if err != nil {
		return err
	}
	id, attribute := t.uri.ID, pkcs11.NewAttribute
	if len(id) == 0 {
		id = []byte(rand.Text()) // Other programs pair the halves by it.
	}
	public := append(naming(t.uri.Label, id), attribute(pkcs11.CKA_TOKEN, true), attribute(pkcs11.CKA_PRIVATE, false),
		attribute(pkcs11.CKA_VERIFY, true), attribute(pkcs11.CKA_EC_PARAMS, parameters))
	private := append(naming(t.uri.Label, id), attribute(pkcs11.CKA_TOKEN, true), attribute(pkcs11.CKA_PRIVATE, true),
		attribute(pkcs11.CKA_SIGN, true), attribute(pkcs11.CKA_SENSITIVE, true), attribute(pkcs11.CKA_EXTRACTABLE, false))
	if _, _, err = t.library.GenerateKeyPair(t.session, []*pkcs11.Mechanism{pkcs11.NewMechanism(mechanism, nil)}, public, private); err != nil {
		return fmt.Errorf("make the key: %w", err)
	}
	return nil
}

func (t *token) sign(mechanism uint, digest []byte) ([]byte, error) {
	key, err := t.find(pkcs11.CKO_PRIVATE_KEY)
	if key == 0 {
		return nil, cmp.Or(err, errors.New("the token has only the public half of this key"))
	}
	if err := t.library.SignInit(t.session, []*pkcs11.Mechanism{pkcs11.NewMechanism(mechanism, nil)}, key); err != nil {
		return nil, fmt.Errorf("sign: %w", err)
	}
	return t.library.Sign(t.session, digest)
}

func (t *token) close() {
	if t.library != nil {
		_ = errors.Join(t.library.CloseSession(t.session), t.library.Finalize()) // Nobody is listening any more.
	}
}
