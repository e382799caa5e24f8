// Package apdu has the commands between a till and a card: short APDUs of ISO 7816-4, as in docs/cards.md.
package apdu

import "slices"

const (
	// Application is the card's AID, in the range that needs no registration.
	Application = "\xf0KESTREL"
	// Profile opens the answer to Select.
	Profile = 1
	// MaxData is the most data in one command, and MaxChained in one chain.
	MaxData, MaxChained = 255, 510
)

// A Header is a command's CLA, INS, P1 and P2.
type Header [4]byte

// The commands. SignMore is a link of Sign that is not the last.
var (
	Select   = Header{0x00, 0xa4, 0x04, 0x00}
	Sign     = Header{0x80, 0x2a, 0x00, 0x00}
	SignMore = Header{0x90, 0x2a, 0x00, 0x00}
)

// A Command has from 1 to MaxData bytes of data.
type Command struct {
	Header
	Data []byte
}

// Bytes asks for an answer of any length, unless more links follow.
func (c Command) Bytes() []byte {
	b := slices.Concat(c.Header[:], []byte{byte(len(c.Data))}, c.Data)
	if c.Header != SignMore {
		b = append(b, 0)
	}
	return b
}

// Parse reads a command with or without its last byte, Le, whose value it ignores.
func Parse(b []byte) (_ Command, ok bool) {
	const dataAt = len(Header{}) + 1
	if len(b) <= dataAt {
		return Command{}, false
	}
	end := dataAt + int(b[dataAt-1])
	if end == dataAt || len(b) != end && len(b) != end+1 {
		return Command{}, false
	}
	return Command{Header(b), b[dataAt:end]}, true
}

// Chain returns the commands that ask for a signature of so much data.
func Chain(data []byte) (commands []Command) {
	for link := range slices.Chunk(data, MaxData) {
		commands = append(commands, Command{SignMore, link})
	}
	commands[len(commands)-1].Header = Sign
	return commands
}

// A Status ends every response.
type Status uint16

// The statuses.
const (
	OK             Status = 0x9000
	WrongLength    Status = 0x6700
	Refused        Status = 0x6982
	NotNow         Status = 0x6985
	BadTerms       Status = 0x6a80
	NotFound       Status = 0x6a82
	UnknownCommand Status = 0x6d00
	Broken         Status = 0x6f00
)
