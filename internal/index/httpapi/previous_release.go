package httpapi

import (
	"net/http"
	"slices"
	"strings"

	"kestrel/api"
)

// checkReadable keeps a list with a split or a hold from the previous release's Go client, whose statements would add it up wrongly.
// That client is known by sending Go's default headers and no others.
func checkReadable(r *http.Request, answer any) error {
	page, isList := answer.(api.PaymentPage)
	if isList && r.Header.Get("Accept") == "" && strings.HasPrefix(r.UserAgent(), "Go-http-client/") &&
		slices.ContainsFunc(page.Payments, func(p api.IndexedPayment) bool { return p.NeedsItsPostings() }) {
		return failure(api.IndexInvalid, "this client is too old, so update it: the list has a split or a hold. A program that reads the member `postings` says so with an Accept header")
	}
	return nil
}
