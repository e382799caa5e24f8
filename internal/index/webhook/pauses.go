package webhook

import (
	"cmp"
	"context"
	"sync"

	"kestrel/internal/index/database"
)

// pauses has each endpoint's. A change holds at once, and the recorder saves it. It is safe for concurrent use.
type pauses struct {
	mu      sync.Mutex
	byID    map[string]database.Pause
	unsaved map[string]bool
}

func (p *pauses) of(id string) database.Pause {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.byID[id]
}

func (p *pauses) change(id string, change func(*database.Pause)) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if pause, known := p.byID[id]; known {
		if change(&pause); pause != p.byID[id] {
			p.byID[id], p.unsaved[id] = pause, true
		}
	}
}

// match leaves one for each of the endpoints: the one that it has, or else the saved one, or else an empty one.
// It reports whether any needs saving.
func (p *pauses) match(endpoints []database.Endpoint, rows []database.Pause) bool {
	saved := map[string]database.Pause{}
	for _, row := range rows {
		saved[row.Endpoint] = row
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	former := p.byID
	p.byID, p.unsaved = map[string]database.Pause{}, map[string]bool{}
	for i := range endpoints {
		id := endpoints[i].ID
		p.byID[id] = cmp.Or(former[id], saved[id], database.Pause{Endpoint: id})
		if p.byID[id] != saved[id] {
			p.unsaved[id] = true
		}
	}
	return len(p.unsaved) > 0
}

func (p *pauses) save(ctx context.Context, db *database.DB) error {
	var changed []database.Pause
	p.mu.Lock()
	for id := range p.unsaved {
		changed = append(changed, p.byID[id])
	}
	p.mu.Unlock()
	if len(changed) == 0 {
		return nil
	}
	if err := db.SavePauses(ctx, changed); err != nil {
		return err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, pause := range changed {
		if p.byID[pause.Endpoint] == pause {
			delete(p.unsaved, pause.Endpoint)
		}
	}
	return nil
}
