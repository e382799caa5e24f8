package rpc

import (
	"bytes"

	"kestrel/api"
)

// A plain send is one without options, spelt as the Go client and JSON.stringify spell it.
// Recognizing that spelling saves a validator's busiest call the JSON parser, a third of its cost.
const (
	plainBeforeID      = `{"jsonrpc":"2.0","id":`
	plainBeforePayment = `,"method":"` + api.MethodSend + `","params":{"payment":"`
	plainEnd           = `"}}`
)

// parsePlainSend returns false for anything else, good or bad, and leaves that to the parser.
func (r *request) parsePlainSend(message []byte) bool {
	rest, begins := bytes.CutPrefix(message, []byte(plainBeforeID))
	id := rest[:len(rest)-len(bytes.TrimLeft(rest, "0123456789"))]
	rest, goesOn := bytes.CutPrefix(rest[len(id):], []byte(plainBeforePayment))
	digits, ends := bytes.CutSuffix(rest, []byte(plainEnd))
	if !begins || !goesOn || !ends || len(id) == 0 || len(id) > longestID || id[0] == '0' {
		return false
	}
	params := new(api.SendParams)
	if params.Payment.UnmarshalText(digits) != nil {
		return false
	}
	*r = request{Version: "2.0", ID: bytes.Clone(id), Method: api.MethodSend, parsed: params}
	return true
}
