package database

import (
	"context"
	"sync"

	"kestrel/api"
)

// vouched has the endpoints of which this process knows all that they were sent and have yet to hear the end of: it has added them, or asked them to recheck.
// Nothing on a disk can stand in for that. A database and its notes that were restored together look just as they do after a crash.
type vouched struct{ ids sync.Map }

func (v *vouched) add(ids ...string) {
	for _, id := range ids {
		v.ids.Store(id, true)
	}
}

func (v *vouched) has(id string) bool {
	_, found := v.ids.Load(id)
	return found
}

// askForRechecks tells the other endpoints at the level provisional, and returns them. All that may be in doubt lies after the database's locks,
// unless an endpoint's row was loaded from elsewhere. It is then all since that endpoint was added.
func (w *Writer) askForRechecks(ctx context.Context, tx transaction) (asked []string, _ error) {
	p := &w.progress
	endpoints, err := loadEndpoints(ctx, tx, "WHERE level = 'provisional'")
	met := map[string]api.Timestamp{}
	for _, b := range w.outbox.audience.met {
		met[b.endpoint] = b.since
	}
	for _, e := range endpoints {
		if w.db.vouched.has(e.ID) {
			continue
		}
		since := p.FinalTime
		if added, isNew := met[e.ID]; isNew {
			since = min(since, added)
		}
		message := api.Webhook{Type: api.WebhookRecheck, Timestamp: p.FinalTime.Time(), Recheck: &api.Recheck{Since: since}}
		w.outbox.add(recipient{endpoint: e.ID}, p.Locked, message, revocationPriority, &p.messages)
		asked = append(asked, e.ID)
	}
	return asked, err
}
