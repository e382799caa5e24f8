package hsm

import (
	"errors"
	"net/url"
	"path/filepath"
	"strings"
)

const scheme = "pkcs11:"

// A URI names a key pair as RFC 7512 does. An empty field matches anything.
type URI struct {
	// Module is the path of the vendor's library.
	Module string
	// These choose the token.
	Token, Serial, Manufacturer, Model string
	// Label and ID choose the key.
	Label string
	ID    []byte
	// PINFile holds the user's PIN.
	PINFile string
}

// IsURI tells a key in an HSM from the path of a file.
func IsURI(text string) bool { return strings.HasPrefix(strings.ToLower(text), scheme) }

// No error quotes the URI, which may hold a PIN.
var (
	errForm = errors.New("a key in an HSM is named as 'pkcs11:token=TOKEN;object=KEY?module-path=/PATH/LIBRARY.so'. " +
		"Before the ? may also stand id, serial, manufacturer, model and type, and after it &pin-source=FILE, each once")
	errPINValue = errors.New("other users could see a pin-value: type the PIN when asked, or give pin-source=FILE")
)

// ParseURI refuses any attribute that it does not know, since to ignore one could choose another key.
func ParseURI(text string) (u URI, _ error) {
	if !IsURI(text) {
		return u, errForm
	}
	var id, class string
	path, query, _ := strings.Cut(text[len(scheme):], "?")
	inPath := map[string]*string{"token": &u.Token, "serial": &u.Serial, "manufacturer": &u.Manufacturer, "model": &u.Model, "object": &u.Label, "id": &id, "type": &class}
	ok := readAttributes(path, ';', inPath) && readAttributes(query, '&', map[string]*string{"module-path": &u.Module, "pin-source": &u.PINFile})
	switch {
	case strings.Contains(text, "pin-value"):
		return URI{}, errPINValue
	case !ok || !filepath.IsAbs(u.Module) || u.Label == "" && id == "":
		return URI{}, errForm
	}
	u.ID, u.PINFile = []byte(id), strings.TrimPrefix(u.PINFile, "file:")
	return u, nil
}

func readAttributes(text string, separator rune, into map[string]*string) (ok bool) {
	for attribute := range strings.FieldsFuncSeq(text, func(r rune) bool { return r == separator }) {
		name, escaped, _ := strings.Cut(attribute, "=")
		value, err := url.PathUnescape(escaped)
		if err != nil || value == "" || into[name] == nil || *into[name] != "" {
			return false
		}
		*into[name] = value
	}
	return true
}
