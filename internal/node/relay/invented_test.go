package relay

import (
	"testing"

	"kestrel/api"
	"kestrel/internal/lab/knownissue"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/state/replica"
)

func TestKnownIssueAnUpstreamCanInventARefusal(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		r := newRig(t, replica.Options{})
		upstream := r.validator()
		reader := r.reader(upstream.url)
		r.awaitCurrent(reader)
		payment := r.network.Purchase(0, 1, 1).Sign(r.network.Network.ID, 0, 1, r.network.AccountKeys[0])
		answers := make(chan *api.Error, 1)
		reader.Submit(&payment, func(_ api.Acceptance, err *api.Error) { answers <- err })
		(<-upstream.submitted)(api.Acceptance{}, api.Refusef(api.CodeBadSignature, "no"))
		knownissue.Expect(t, "a good payment that the upstream holds is refused", payment.Verify() && (<-answers).Data.Scope == api.ScopeSend)
	})
}
