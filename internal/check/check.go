// Package check holds histories against Kestrel's ten promises.
package check

import (
	"context"
	"errors"
)

// Limits bound the promises that speak of time. The zero value is generous.
type Limits struct{}

// Files checks the histories of one run together. An error means that they
// could not be checked, which is a failure too.
func Files(ctx context.Context, paths []string, limits Limits) (*Report, error) {
	return nil, errors.New("check: no rules are loaded")
}
