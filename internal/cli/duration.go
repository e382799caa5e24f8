package cli

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"
)

// A longDuration is a duration above zero as people type one, such as 90s, 1d12h or "2 weeks".
type longDuration time.Duration

const (
	oneDay          = 24 * time.Hour
	longestDuration = 200 * 365 * oneDay
)

var (
	durationTerm  = regexp.MustCompile(`^ *(\d+(?:\.\d+)?) *([a-z]+) *`)
	durationUnits = map[string]time.Duration{
		"ms": time.Millisecond,
		"s":  time.Second, "sec": time.Second, "second": time.Second, "seconds": time.Second,
		"m": time.Minute, "min": time.Minute, "minute": time.Minute, "minutes": time.Minute,
		"h": time.Hour, "hour": time.Hour, "hours": time.Hour,
		"d": oneDay, "day": oneDay, "days": oneDay,
		"w": 7 * oneDay, "week": 7 * oneDay, "weeks": 7 * oneDay,
	}
)

func (d *longDuration) UnmarshalText(text []byte) error {
	wrong := fmt.Errorf("%q is not a duration above zero, such as 30m, 24h or 7d", text)
	var sum float64
	for rest := string(text); rest != ""; {
		term := durationTerm.FindStringSubmatch(rest)
		if term == nil || durationUnits[term[2]] == 0 {
			return wrong
		}
		count, _ := strconv.ParseFloat(term[1], 64) // Too many digits give infinity.
		sum, rest = sum+count*float64(durationUnits[term[2]]), rest[len(term[0]):]
	}
	if sum < float64(time.Millisecond) || sum > float64(longestDuration) {
		return wrong
	}
	*d = longDuration(time.Duration(sum).Round(time.Millisecond))
	return nil
}

// A safeguard is a longDuration that protects money for as long as it lasts. So it must not be minutes where months were meant.
type safeguard longDuration

var minutesOrMonths = regexp.MustCompile(`^ *([1-9]|1[0-2]) *m *$`)

func (s *safeguard) UnmarshalText(text []byte) error {
	if minutesOrMonths.Match(text) {
		return fmt.Errorf("%q could mean minutes or months: write %sin, or days such as 30d", text, strings.TrimSpace(string(text)))
	}
	return (*longDuration)(s).UnmarshalText(text)
}
