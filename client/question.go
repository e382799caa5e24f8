package client

import (
	"errors"

	"kestrel/api"
	"kestrel/api/compact"
	"kestrel/chain"
)

// Ask is Go for kestrel_payment. Like Call, it uses the compact binary encoding if the node has it, which costs both ends far less.
// The answer is the node's word: nothing has checked its proof.
func (c *Conn) Ask(question api.PaymentParams, reply func(*api.Payment, error)) {
	askFor(c, api.MethodPayment, question, reply)
}

// AskAbsence is Ask for the proof that a purchase has expired.
func (c *Conn) AskAbsence(id chain.ID, reply func(*api.Absence, error)) {
	askFor(c, api.MethodAbsence, api.AbsenceParams{ID: id}, reply)
}

func askFor[Result any](c *Conn, method string, params any, reply func(*Result, error)) {
	var answer answer
	result := new(Result)
	c.ask(method, params, result, &answer, func(err error) {
		if err == nil {
			err = answer.into(result)
		}
		if err != nil {
			result = nil
		}
		reply(result, err)
	})
}

// An answer is a call's result, as JSON or as a record has brought it.
type answer struct {
	text    []byte
	payment *api.Payment
	absence *api.Absence
}

func (a *answer) into(result any) error {
	if payment, ok := result.(*api.Payment); ok && a.payment != nil {
		*payment = *a.payment
	} else if absence, ok := result.(*api.Absence); ok && a.absence != nil {
		*absence = *a.absence
	} else if a.payment != nil || a.absence != nil {
		return errors.New("the node answered another kind of question")
	} else {
		return Decode(a.text, result)
	}
	return nil
}

// ask is Go for a call whose answer will be put into a result of this type. It fills in the answer, and then calls done.
func (c *Conn) ask(method string, params, result any, into *answer, done func(error)) {
	reply := func(text []byte, err error) {
		into.text = text
		done(err)
	}
	var question compact.Question
	fits := c.asksInRecords && takesRecord(method, result)
	if fits {
		question, fits = compact.NewQuestion(method, params)
	}
	if !fits {
		c.Go(method, params, reply)
		return
	}
	var err error
	if question.ID, err = c.register(openCall{reply, into}); err != nil {
		done(err)
		return
	}
	c.socket.SendRecord(question.Append)
}

func takesRecord(method string, result any) bool {
	switch result.(type) {
	case *api.Payment:
		return method != api.MethodAbsence
	case *api.Absence:
		return method == api.MethodAbsence
	}
	return false
}

func (c *Conn) dispatchRecord(record compact.Answer) error {
	call := c.answered(record.Number)
	if call.decoded == nil {
		if call.reply != nil {
			call.reply(nil, errNotAsked)
		}
		return errNotAsked
	}
	call.decoded.payment, call.decoded.absence = record.Payment, record.Absence
	call.reply(nil, nil)
	return nil
}
