// Package chain defines everything that Kestrel signs, hashes or sends:
// purchases and payments, sub-blocks, partial blocks, certificates and proofs.
//
// It holds values and pure functions only. Every binary decoder accepts exactly
// one encoding of each value, and answers anything else with an error.
// docs/protocol.md describes the same bytes for other languages.
package chain
