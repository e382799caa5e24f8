package chain

import "testing"

func TestAKeyThatAnybodyOrNobodyCanSignForHoldsNoOffice(t *testing.T) {
	good := []PublicKey{NewKey([32]byte{1}).Public()}
	network, err := NewNetwork(Genesis{Currency: "EUR", Validators: good, Operators: good})
	if err != nil {
		t.Fatal(err)
	}
	for name, key := range map[string]PublicKey{"zeros": {}, "the identity": {1}, "another spelling of it": {0: 1, 31: 0x80}, "no point": {2}} {
		_, asOperator := NewNetwork(Genesis{Currency: "EUR", Validators: good, Operators: []PublicKey{key}})
		_, asFounder := NewNetwork(Genesis{Currency: "EUR", Validators: []PublicKey{key}})
		_, appointed := Decode[SetOperators]((&SetOperators{[]PublicKey{key}}).Append(nil))
		rekey := SetValidators{NewEpoch: NewEpoch{Epoch: 1, Protocol: 1, Edits: []Edit{{Kind: RekeyValidator, Key: key}}}}
		if _, rekeyed := rekey.Seats(network.Committee); asOperator == nil || asFounder == nil || appointed == nil || rekeyed == nil {
			t.Errorf("%s: the errors are %v, %v, %v and %v", name, asOperator, asFounder, appointed, rekeyed)
		}
	}
}
