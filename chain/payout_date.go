package chain

import (
	"regexp"
	"strings"
	"time"
	"unicode"

	"golang.org/x/text/unicode/norm"
)

// PayoutLead is how long before its date a payout can begin. A month's payout can begin on its first day, in any time zone.
const PayoutLead = 31 * 24 * time.Hour

const secondsPerDay = 24 * 60 * 60

// A PayoutDay is a payout's date, in days since 1970. Zero is none.
type PayoutDay uint16

// Time returns the day's first instant in UTC.
func (d PayoutDay) Time() time.Time { return time.Unix(int64(d)*secondsPerDay, 0).UTC() }

// Closes returns when the payout closes, and the ledger forgets it.
func (d PayoutDay) Closes() time.Time { return d.Time().Add(PayoutLifetime) }

// Allows reports whether a payout of this date can begin at a time. One that has been forgotten never can again.
func (d PayoutDay) Allows(now time.Time) bool {
	return d != 0 && !now.Before(d.Time().Add(-PayoutLead)) && now.Before(d.Closes())
}

// CleanPayoutName returns a name without the padding that files and databases add, and with its accents composed.
func CleanPayoutName(name string) string {
	return norm.NFC.String(strings.TrimFunc(name, func(r rune) bool { return unicode.IsSpace(r) || unicode.IsControl(r) || r == '\ufeff' }))
}

var dashedNumbers = regexp.MustCompile(`[0-9]+(-[0-9]+)*`)

// PayoutDayOf returns the latest date in a payout's name, from 2000 to 2099, or zero. That is a day such as 2027-01-31, or else the
// last day of a month such as 2027-01. No release may find a later date in a name: it could pay a forgotten payout again.
func PayoutDayOf(name string) (latest PayoutDay) {
	for _, run := range dashedNumbers.FindAllString(name, -1) {
		numbers := append(strings.Split(run, "-"), "")
		for i := range len(numbers) - 2 {
			month, err := time.Parse("2006-01", numbers[i]+"-"+numbers[i+1])
			if err != nil || month.Year()/100 != 20 {
				continue
			}
			day, err := time.Parse(time.DateOnly, strings.Join(numbers[i:i+3], "-"))
			if err != nil {
				day = month.AddDate(0, 1, -1)
			}
			latest = max(latest, PayoutDay(day.Unix()/secondsPerDay))
		}
	}
	return latest
}
