package client

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"kestrel/chain"
	"kestrel/internal/apdu"
)

// A Card is the way to a card in a reader's field, as PC/SC and NFC libraries give it. Package simcard has one in software.
type Card interface {
	// Transmit sends a command APDU, and returns the response with its two bytes of status.
	Transmit(command []byte) ([]byte, error)
}

// The reasons for which no tap was taken. Nothing has then been sent or saved.
var (
	// ErrCard means that the card left too soon, refused, or gave a wrong answer. The customer may tap again.
	ErrCard = errors.New("the card has not signed")
	// ErrRequestEnding means that too little of the request's life is left to get a tap paid through a failure. Cancel it or let it expire, and make another.
	ErrRequestEnding = errors.New("the request expires too soon for a card")
	// ErrNoStamp means that no current node has answered lately, so that lanes would refuse the tap.
	ErrNoStamp = errors.New("the till is offline")
)

// leastTapLife outlasts a change of proposer and a quick restart of the till.
const leastTapLife = 15 * time.Second

// ReadCard has a card sign an attempt at a request, after which the card may leave. It sends nothing: a [CardTill] does that too.
// It needs version 5 of the protocol.
func (c *Client) ReadCard(ctx context.Context, card Card, request chain.Request) (CardTap, error) {
	if err := c.checkRequest(request); err != nil {
		return CardTap{}, err
	}
	now, err := c.Time(ctx)
	if err != nil {
		return CardTap{}, err
	}
	if !c.protocol().Rules().Cards {
		_, _ = c.Status(ctx) // The chain may have switched since the client last asked.
	}
	if !c.protocol().Rules().Cards && !c.nodes.checkedProtocol(ctx).Rules().Cards {
		return CardTap{}, fmt.Errorf("the chain runs version %d of the protocol, which takes no cards", c.protocol())
	}
	if request.Expiry.Time().Sub(now) < leastTapLife {
		return CardTap{}, ErrRequestEnding
	}
	key, account, err := selectCard(card)
	if err != nil {
		return CardTap{}, fmt.Errorf("%w: %w", ErrCard, err)
	}
	purchase, err := c.purchaseFor(ctx, request, account, promptLifetime)
	if err != nil {
		return CardTap{}, err
	}
	stamp, err := c.nodes.stampFor(ctx, purchase.Expiry)
	if err != nil {
		return CardTap{}, err
	}
	tap := CardTap{Purchase: purchase, Card: key, stamp: stamp, sendKey: newSendKey()}
	if err := tap.askForSignature(card); err != nil {
		return CardTap{}, fmt.Errorf("%w: %w", ErrCard, err)
	}
	if now, _ := c.nodes.clock.now(); purchase.Expiry.Time().Sub(now) < leastTapLife { // The card has taken its time.
		return CardTap{}, ErrRequestEnding
	}
	return tap, nil
}

func selectCard(card Card) (key chain.P256Key, account chain.Address, _ error) {
	answer, err := exchange(card, apdu.Command{Header: apdu.Select, Data: []byte(apdu.Application)})
	if err != nil {
		return key, account, err
	}
	if len(answer) < 1+len(key)+len(account) || answer[0] != apdu.Profile {
		return key, account, errors.New("it is of an unknown profile")
	}
	return chain.P256Key(answer[1:]), chain.Address(answer[1+len(key):]), nil
}

func (t *CardTap) askForSignature(card Card) (err error) {
	var der []byte
	for _, command := range apdu.Chain(t.terms().Append(nil)) {
		if der, err = exchange(card, command); err != nil {
			return err
		}
	}
	if t.signature, err = chain.ParseP256Signature(der); err != nil {
		return err
	}
	return t.check()
}

func exchange(card Card, command apdu.Command) ([]byte, error) {
	response, err := card.Transmit(command.Bytes())
	if err != nil {
		return nil, err
	}
	end := len(response) - 2
	if end < 0 {
		return nil, errors.New("its response has no status")
	}
	if status := apdu.Status(binary.BigEndian.Uint16(response[end:])); status != apdu.OK {
		return nil, fmt.Errorf("it answered with the status %04X", status)
	}
	return response[:end], nil
}
