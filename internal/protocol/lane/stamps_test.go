package lane_test

import (
	"io/fs"
	"testing"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/protocol/lane"
)

// A steadyChain has five partial blocks in each slot, of which it holds those from oldest to two after locked.
type steadyChain struct {
	oldest, locked uint64
	branch         byte
	reads          int
}

func (c *steadyChain) header(seq uint64) *chain.Header {
	h := &chain.Header{Seq: seq, Slot: chain.Slot(seq / 5), Hash: chain.Hash{byte(seq), byte(seq >> 8), 1}}
	if seq > c.locked {
		h.Hash[2] += c.branch
	}
	return h
}

func (c *steadyChain) Tip(chain.Level) *chain.Header { return c.header(c.locked) }

func (c *steadyChain) Header(seq uint64) (*chain.Header, error) {
	if c.reads++; seq < c.oldest || seq > c.locked+2 {
		return nil, fs.ErrNotExist
	}
	return c.header(seq), nil
}

func tapped(stamp chain.Stamp, expiry chain.Expiry) *chain.Payment {
	p := chain.Purchase{Expiry: expiry}.Unsigned(chain.Hash{}, 0, 0)
	p.SetEndorsement(chain.CardEndorsement(chain.P256Key{}, chain.P256Signature{}, stamp), chain.PublicKey{}, chain.Signature{})
	return &p
}

func TestALaneTakesATapOnlyNearItsStamp(t *testing.T) {
	var stamps lane.Stamps
	c := &steadyChain{oldest: 9500, locked: 10_000} // It is the second 1,000.
	of := func(seq uint64) chain.Stamp { return chain.StampOf(c.header(seq).Position()) }
	guessed := func(seq uint64) chain.Stamp { return chain.StampOf(chain.Position{Seq: seq}) }
	for name, test := range map[string]struct {
		stamp  chain.Stamp
		expiry chain.Expiry
		want   api.Code
	}{
		"fresh":                 {of(10_000), 1050, 0},
		"not yet locked here":   {of(10_002), 1050, 0},
		"at the limit":          {of(9600), 1050, 0},
		"a second beyond it":    {of(9600), 1051, api.CodeBadStamp},
		"held for ten minutes":  {of(4000), 1050, api.CodeBadStamp},
		"long expired":          {of(4000), 450, api.CodeExpired},
		"guessed in advance":    {guessed(9990), 1050, api.CodeBadStamp},
		"zero":                  {chain.Stamp{}, 1050, api.CodeBadStamp},
		"of another branch":     {guessed(10_001), 1050, api.CodeBehind},
		"ahead of this lane":    {of(10_003), 1050, api.CodeBehind},
		"at the end of numbers": {guessed(1<<64 - 1), 1050, api.CodeBehind},
		"before its snapshot":   {of(9400), 1010, api.CodeBehind},
	} {
		var got api.Code
		if refusal := stamps.Check(tapped(test.stamp, test.expiry), c); refusal != nil {
			got = refusal.Code
		}
		if got != test.want {
			t.Errorf("%s: got %d, want %d", name, got, test.want)
		}
	}
	if c.reads = 0; stamps.Check(tapped(of(9600), 1050), c) != nil || c.reads != 0 {
		t.Errorf("a locked header was read %d more times", c.reads)
	}
	if c.branch = 1; stamps.Check(tapped(of(10_002), 1050), c) != nil {
		t.Error("a revoked partial block was remembered")
	}
}
