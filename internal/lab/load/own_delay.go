package load

import "time"

const ownMethod = "The load's delay is from a send's scheduled time until it is written to the kernel, and from the kernel's receipt of the event until that is decoded."

// An ownDelay is the part of one purchase's wait for 'paid' that was spent inside the load. See [wire].
type ownDelay struct{ sending, reading time.Duration }

// OwnDelays holds those of the funded purchases. Without holds their provisional waits less those delays, by site.
type OwnDelays struct {
	Sending Waits   `json:"sending"`
	Reading Waits   `json:"reading"`
	Without []Waits `json:"without"`
}

// An OwnSummary sums up OwnDelays.
type OwnSummary struct {
	Sending Percentiles `json:"sending"`
	Reading Percentiles `json:"reading"`
	Without Percentiles `json:"provisional_without"`
}

func (o *OwnDelays) add(own ownDelay, provisional Millis, site int) {
	o.Sending.Add(InMillis(own.sending))
	o.Reading.Add(InMillis(own.reading))
	element(&o.Without, site).Add(provisional - InMillis(own.sending+own.reading))
}

func (o *OwnDelays) merge(other *OwnDelays) {
	o.Sending.Merge(&other.Sending)
	o.Reading.Merge(&other.Reading)
	for site := range other.Without {
		element(&o.Without, site).Merge(&other.Without[site])
	}
}

// Summary sums up all sites.
func (o *OwnDelays) Summary() OwnSummary {
	var without Waits
	for site := range o.Without {
		without.Merge(&o.Without[site])
	}
	return OwnSummary{Sending: o.Sending.Percentiles(), Reading: o.Reading.Percentiles(), Without: without.Percentiles()}
}
