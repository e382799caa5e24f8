// Package priority runs work that can wait at a lower priority with the operating
// system, so that when processors run short, the work that cannot wait goes first.
package priority
