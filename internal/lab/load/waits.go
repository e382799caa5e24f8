package load

import (
	"encoding/json"
	"math"
	"strconv"
	"time"

	"github.com/DataDog/sketches-go/ddsketch"
)

// accuracy is the largest relative error of a percentile.
const accuracy = 0.002

// Millis is a time in milliseconds. It may be infinite, which JSON carries as null.
type Millis float64

// Forever is the wait for something that never came.
var Forever = Millis(math.Inf(1))

// InMillis converts a duration.
func InMillis(d time.Duration) Millis { return Millis(d) / Millis(time.Millisecond) }

// MarshalJSON implements json.Marshaler.
func (m Millis) MarshalJSON() ([]byte, error) {
	if m == Forever {
		return []byte("null"), nil
	}
	return strconv.AppendFloat(nil, math.Round(float64(m)*10)/10, 'f', -1, 64), nil
}

// UnmarshalJSON implements json.Unmarshaler.
func (m *Millis) UnmarshalJSON(text []byte) error {
	*m = Forever
	return json.Unmarshal(text, (*float64)(m))
}

func (m Millis) String() string {
	if m == Forever {
		return "never"
	}
	return strconv.FormatFloat(float64(m), 'f', 0, 64) + " ms"
}

// Waits is a histogram of waits, some of which may be infinite. The zero value is empty.
type Waits struct {
	finite   *ddsketch.DDSketch
	longest  Millis
	infinite int
}

// Percentiles sums up some Waits. Of no waits at all, they are zero.
type Percentiles struct {
	P50 Millis `json:"p50"`
	P99 Millis `json:"p99"`
	Max Millis `json:"max"`
}

func (w *Waits) sketch() *ddsketch.DDSketch {
	if w.finite == nil {
		w.finite, _ = ddsketch.LogUnboundedDenseDDSketch(accuracy) // It only rejects an accuracy outside (0, 1).
	}
	return w.finite
}

func (w *Waits) empty() bool { return w.infinite == 0 && (w.finite == nil || w.finite.IsEmpty()) }

// served returns the waits that came to an end.
func (w *Waits) served() *Waits { return &Waits{finite: w.finite, longest: w.longest} }

// Add counts one wait.
func (w *Waits) Add(wait Millis) {
	if wait == Forever {
		w.infinite++
		return
	}
	// The floor keeps the histogram narrow, and within what the sketch accepts.
	_ = w.sketch().Add(max(float64(wait), 0.01))
	w.longest = max(w.longest, wait)
}

// Merge adds all of other's waits.
func (w *Waits) Merge(other *Waits) {
	_ = w.sketch().MergeWith(other.sketch()) // It only rejects another accuracy.
	w.longest = max(w.longest, other.longest)
	w.infinite += other.infinite
}

// Quantile returns the shortest wait that the given share of all waits do not exceed.
func (w *Waits) Quantile(share float64) Millis {
	finite := w.sketch().GetCount()
	switch rank := math.Ceil(share * (finite + float64(w.infinite))); {
	case rank > finite:
		return Forever
	case rank == finite:
		return w.longest
	default:
		wait, _ := w.finite.GetValueAtQuantile((rank - 0.5) / (finite - 1)) // There are at least two.
		return min(Millis(wait), w.longest)
	}
}

// Percentiles sums up the waits.
func (w *Waits) Percentiles() Percentiles {
	return Percentiles{P50: w.Quantile(0.5), P99: w.Quantile(0.99), Max: w.Quantile(1)}
}

type encodedWaits struct {
	Sketch   []byte  `json:"sketch"`
	Longest  float64 `json:"longest"`
	Infinite int     `json:"infinite"`
}

// MarshalJSON implements json.Marshaler.
func (w *Waits) MarshalJSON() ([]byte, error) {
	encoded := encodedWaits{Longest: float64(w.longest), Infinite: w.infinite}
	w.sketch().Encode(&encoded.Sketch, false)
	return json.Marshal(encoded)
}

// UnmarshalJSON implements json.Unmarshaler.
func (w *Waits) UnmarshalJSON(text []byte) error {
	var encoded encodedWaits
	if err := json.Unmarshal(text, &encoded); err != nil {
		return err
	}
	*w = Waits{longest: Millis(encoded.Longest), infinite: encoded.Infinite}
	return w.sketch().DecodeAndMergeWith(encoded.Sketch)
}
