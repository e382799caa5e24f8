package check

import (
	"maps"

	"kestrel/audit/record"
)

// Crowd is what was measured beside a record, to tell a true overload from a false one. Its zero value excuses nothing.
type Crowd struct {
	Others   record.Demand // the sends of every client but the recorder
	Capacity int           // payments a second that the same machines finalized in a separate run without faults
}

// demand adds the recorder's own sends to the others'.
func (c *checker) demand() record.Demand {
	all := record.Demand{}
	maps.Copy(all, c.crowd.Others)
	for _, e := range c.entries {
		if e.Kind == "send" && !e.Invalid {
			all.Add(e.Start, e.Result, e.Error)
		}
	}
	return all
}

// beyondCapacity says whether clients offered more than the capacity in the tenth of a second in which a send left,
// or in that in which its answer came. No rush excuses anything after it has passed.
func (c *checker) beyondCapacity(send record.Entry) bool {
	busiest := max(c.offered[send.Start/record.TenthMS], c.offered[send.End/record.TenthMS])
	return c.crowd.Capacity > 0 && busiest*1000/record.TenthMS > c.crowd.Capacity
}
