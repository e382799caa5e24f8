package client

import (
	"encoding/json"
	"errors"
	"fmt"
	"unicode/utf16"
	"unicode/utf8"

	"kestrel/chain"
)

// ErrAltered means that a saved purchase or request no longer has the terms that it was saved with, as after a change of
// its encoding. Nothing was sent for it, but the original may have been paid: restore that, or await the id that was saved.
var ErrAltered = errors.New("its terms have changed since it was saved")

// Save returns the purchase as JSON in ASCII, which json.Unmarshal restores. Unlike json.Marshal, it adds the id, so that
// terms which change in storage are refused, and marks a purchase that has details, so that a program which knows none refuses it.
// It is no MarshalJSON, since a struct that embeds a Purchase would then lose its other fields.
func (p Purchase) Save() ([]byte, error) {
	if err := p.CheckSaved(); err != nil {
		return nil, err
	}
	salt := p.Salt.String()
	if p.SavedID = p.ID(); !p.Details.IsZero() {
		salt += chain.DetailsMark
	}
	return marshalASCII(struct {
		Purchase
		Salt string `json:"salt"`
	}{p, salt})
}

// CheckSaved fails with [ErrAltered] unless the terms give the id that was saved with them. Every call that sends a purchase checks that.
func (p Purchase) CheckSaved() error {
	if p.SavedID != (chain.ID{}) && p.SavedID != p.ID() {
		return fmt.Errorf("purchase %v: %w", p.SavedID, ErrAltered)
	}
	return nil
}

// A SavedRequest is a request in a JSON store. It is written in ASCII and with its id, and reading it fails with
// [ErrAltered] if its terms have changed. It also reads the JSON of a plain [chain.Request].
type SavedRequest struct{ chain.Request }

type requestWithID struct {
	chain.Request
	ID chain.Hash `json:"request_id,omitzero"`
}

// MarshalJSON implements json.Marshaler.
func (r SavedRequest) MarshalJSON() ([]byte, error) {
	return marshalASCII(requestWithID{r.Request, r.ID()})
}

// UnmarshalJSON implements json.Unmarshaler.
func (r *SavedRequest) UnmarshalJSON(text []byte) error {
	var saved requestWithID
	if err := json.Unmarshal(text, &saved); err != nil {
		return err
	}
	if saved.ID != (chain.Hash{}) && saved.ID != saved.Request.ID() {
		return fmt.Errorf("request %v: %w", saved.ID, ErrAltered)
	}
	r.Request = saved.Request
	return nil
}

// marshalASCII escapes all other characters, so that no change of encoding or normal form touches the text.
func marshalASCII(value any) (ascii []byte, _ error) {
	text, err := json.Marshal(value)
	for _, r := range string(text) {
		if r < utf8.RuneSelf {
			ascii = append(ascii, byte(r))
			continue
		}
		for _, unit := range utf16.AppendRune(nil, r) {
			ascii = fmt.Appendf(ascii, `\u%04x`, unit)
		}
	}
	return ascii, err
}
