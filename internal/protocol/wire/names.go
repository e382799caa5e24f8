package wire

import (
	"encoding/binary"

	"kestrel/chain"
)

// explicitMark is set in a lane's byte if the mark follows. Otherwise the mark is one above the lane's last in the list.
const explicitMark = chain.MaxValidators

// AppendNames appends the lanes and marks of sub-blocks, without their ids. That takes about
// four bytes for each instead of 49, which lets a partial block travel in one packet.
func AppendNames(b []byte, refs []chain.Ref) []byte {
	var last [chain.MaxValidators]chain.Mark
	b = chain.AppendCount(b, len(refs))
	for _, ref := range refs {
		if ref.Mark == next(last[ref.Lane]) {
			b = append(b, byte(ref.Lane))
		} else {
			b = AppendMark(append(b, explicitMark|byte(ref.Lane)), ref.Mark)
		}
		last[ref.Lane] = ref.Mark
	}
	return b
}

// ReadNames reads what AppendNames wrote.
func ReadNames(d *chain.Decoder) []chain.Ref {
	var last [chain.MaxValidators]chain.Mark
	refs := make([]chain.Ref, d.Count(chain.MaxPartialSubBlocks, 1))
	for i := range refs {
		b := d.Uint8()
		lane := chain.Validator(b &^ explicitMark)
		if last[lane] = next(last[lane]); b&explicitMark != 0 {
			last[lane] = ReadMark(d)
		}
		refs[i] = chain.Ref{Lane: lane, Mark: last[lane]}
	}
	return refs
}

func next(m chain.Mark) chain.Mark { return chain.Mark{Epoch: m.Epoch, Number: m.Number + 1} }

// AppendMark appends a mark in as few bytes as it needs.
func AppendMark(b []byte, m chain.Mark) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(b, m.Epoch), m.Number)
}

// ReadMark reads what AppendMark wrote.
func ReadMark(d *chain.Decoder) chain.Mark {
	return chain.Mark{Epoch: d.Uvarint(), Number: d.Uvarint()}
}
