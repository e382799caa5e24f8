package chain

import (
	"encoding/hex"
	"fmt"
	"strconv"
	"strings"

	"golang.org/x/crypto/sha3"
)

// An Address names an account. JSON carries it as 0x and 40 lower-case digits;
// people see it with the mixed-case checksum of EIP-55.
type Address [20]byte

// Is is ==, without the call that the compiler makes for twenty bytes.
func (a *Address) Is(b *Address) bool {
	return *(*[16]byte)(a[:]) == *(*[16]byte)(b[:]) && *(*[4]byte)(a[16:]) == *(*[4]byte)(b[16:])
}

// ErrZeroPayee is the error about money that is sent to the zero address.
var ErrZeroPayee = fmt.Errorf("%w: the payee is the zero address, which nobody owns, so the money would be lost", ErrMalformed)

// CheckPayee refuses to send money to the zero address. That is what an address is when a program has forgotten
// to set it, and in receipts it stands for no account. Sending nothing there is allowed: Ethereum wallets do, to use up a nonce.
func CheckPayee(payee Address, amount Amount) error {
	if payee.Is(&Address{}) && amount > 0 {
		return ErrZeroPayee
	}
	return nil
}

// String returns the address with its checksum.
func (a Address) String() string {
	digits := hex.AppendEncode(nil, a[:])
	keccak := sha3.NewLegacyKeccak256()
	keccak.Write(digits)
	sum := keccak.Sum(nil)
	for i, digit := range digits {
		if digit >= 'a' && sum[i/2]&(0x80>>(i%2*4)) != 0 {
			digits[i] -= 'a' - 'A'
		}
	}
	return "0x" + string(digits)
}

// MarshalText implements encoding.TextMarshaler.
func (a Address) MarshalText() ([]byte, error) { return appendHex(nil, a[:]), nil }

// UnmarshalText accepts an address in lower case, or with a correct checksum.
func (a *Address) UnmarshalText(text []byte) error {
	if err := parseHex(a[:], text); err != nil {
		return err
	}
	if strings.ContainsAny(string(text), "ABCDEF") && string(text) != a.String() {
		return fmt.Errorf("%w: the address has a wrong checksum", ErrMalformed)
	}
	return nil
}

// An Amount counts millionths of a unit. JSON carries it as a string of
// decimal digits, because JavaScript's numbers cannot hold 64 bits.
type Amount uint64

// Unit is one whole unit of money.
const Unit Amount = 1_000_000

// ParseAmount reads a number of units such as "12.50". It never rounds.
func ParseAmount(text string) (Amount, error) {
	whole, fraction, _ := strings.Cut(text, ".")
	if whole != "" && len(fraction) <= 6 {
		if n, err := strconv.ParseUint(whole+fraction+"000000"[len(fraction):], 10, 64); err == nil {
			return Amount(n), nil
		}
	}
	return 0, fmt.Errorf("%w: %q is not an amount such as 0.50, with at most 6 decimals", ErrMalformed, text)
}

// String returns the amount in units, with two to six decimals.
func (a Amount) String() string {
	text := fmt.Sprintf("%d.%06d", a/Unit, a%Unit)
	return text[:len(text)-4] + strings.TrimRight(text[len(text)-4:], "0")
}

// MarshalText implements encoding.TextMarshaler.
func (a Amount) MarshalText() ([]byte, error) { return strconv.AppendUint(nil, uint64(a), 10), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (a *Amount) UnmarshalText(text []byte) error {
	n, err := strconv.ParseUint(string(text), 10, 64)
	if err != nil {
		return fmt.Errorf("%w: an amount must be a count of millionths below 2^64", ErrMalformed)
	}
	*a = Amount(n)
	return nil
}
