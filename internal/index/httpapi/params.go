package httpapi

import (
	"encoding"
	"maps"
	"math"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"
	_ "time/tzdata" // so that time zones work on a host without a copy of them

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/index/database"
)

const (
	defaultLimit, mostLimit = 50, 1000
	// mostNumber bounds seqs and block numbers, so that positions do not overflow.
	mostNumber = 1 << 46
)

// params reads a request's parameters, and remembers the first that is wrong. Each can be read once.
type params struct {
	request *http.Request
	unread  url.Values
	err     error
}

func newParams(r *http.Request) *params {
	values, err := url.ParseQuery(r.URL.RawQuery)
	if err != nil {
		err = failure(api.IndexInvalid, "the query string is malformed: %v", err)
	}
	return &params{request: r, unread: values, err: err}
}

// finish returns the first error. A parameter that nobody read is one: a misspelt filter must not pass for no filter.
func (p *params) finish() error {
	for _, name := range slices.Sorted(maps.Keys(p.unread)) {
		p.refuse(name, "this path has no such parameter")
	}
	return p.err
}

func (p *params) refuse(name, format string, args ...any) {
	if p.err == nil {
		p.err = badParameter(name, format, args...)
	}
}

// text returns a parameter from the path or from the query string.
func (p *params) text(name string) (text string, given bool) {
	if text := p.request.PathValue(name); text != "" {
		return text, true
	}
	values := p.unread[name]
	delete(p.unread, name)
	if len(values) > 1 {
		p.refuse(name, "give it only once")
	}
	if len(values) == 0 {
		return "", false
	}
	return values[0], true
}

func (p *params) decode(name string, into encoding.TextUnmarshaler) {
	if text, given := p.text(name); given {
		if err := into.UnmarshalText([]byte(text)); err != nil {
			p.refuse(name, "%v", err)
		}
	}
}

func (p *params) number(name string, fallback, least, most int64) int64 {
	text, given := p.text(name)
	if !given {
		return fallback
	}
	number, err := strconv.ParseInt(text, 10, 64)
	if err != nil || number < least || number > most {
		p.refuse(name, "must be a whole number from %d to %d", least, most)
	}
	return number
}

func (p *params) choice(name, fallback string, choices ...string) string {
	text, given := p.text(name)
	if !given {
		return fallback
	}
	if !slices.Contains(choices, text) {
		p.refuse(name, "must be one of %s", strings.Join(choices, ", "))
	}
	return text
}

// part reports whether the caller knows that it gets only this share's part of a spread account's payments.
func (p *params) part() bool { return p.choice("part", "false", "true", "false") == "true" }

// chainID returns the chain that the client expects, or zero if it names none.
func (p *params) chainID() (id chain.Hash) {
	p.decode("chain_id", &id)
	return id
}

func (p *params) limit() int { return int(p.number("limit", defaultLimit, 1, mostLimit)) }

// page returns the number that an earlier answer gave as "next".
func (p *params) page(fallback int64) int64 {
	text, given := p.text("page")
	if !given {
		return fallback
	}
	number, err := strconv.ParseInt(text, 10, 64)
	if err != nil || number < 0 {
		p.refuse("page", "must be the member 'next' of an earlier answer")
	}
	return number
}

// selection reads the parameters of every list of payments.
func (p *params) selection(outcome, order string) database.Selection {
	s := database.Selection{Span: database.Span{To: math.MaxInt64}, Limit: p.limit(), OldestFirst: p.choice("order", order, "asc", "desc") == "asc"}
	s.Outcome = map[string]chain.Outcome{"paid": chain.Paid, "declined": chain.Declined}[p.choice("outcome", outcome, "paid", "declined", "any")]
	// A page is named by the boundary between it and the one before.
	if s.OldestFirst {
		s.From = database.Position(p.page(0))
	} else {
		s.To = database.Position(p.page(math.MaxInt64))
	}
	return s
}

func (p *params) zone() *time.Location {
	name, _ := p.text("tz")
	zone, err := time.LoadLocation(name)
	if err != nil || zone == time.Local {
		p.refuse("tz", "must name a time zone, such as Europe/Berlin")
		return time.UTC
	}
	return zone
}

// period reads "from" and "to". A date as "to" includes that day.
func (p *params) period() (from, to api.Timestamp) {
	zone := p.zone()
	from, to = p.instant("from", 0, zone, 0), p.instant("to", math.MaxInt64, zone, 1)
	if to < from {
		p.refuse("to", "lies before from")
	}
	return from, to
}

// closedPeriod is period for one that must have both ends.
func (p *params) closedPeriod() (from, to api.Timestamp) {
	for _, name := range []string{"from", "to"} {
		if !p.unread.Has(name) {
			p.refuse(name, "must be given")
		}
	}
	return p.period()
}

func (p *params) month() (from, to api.Timestamp) {
	text, _ := p.text("month")
	month, err := time.Parse("2006-01", text)
	if err != nil {
		p.refuse("month", "must be given, as a month such as 2027-01")
	}
	zone := p.zone()
	return api.Timestamp(startOfDay(month, zone).UnixMilli()), api.Timestamp(startOfDay(month.AddDate(0, 1, 0), zone).UnixMilli())
}

func (p *params) instant(name string, fallback api.Timestamp, zone *time.Location, daysLater int) api.Timestamp {
	text, given := p.text(name)
	if !given {
		return fallback
	}
	if date, err := time.Parse(time.DateOnly, text); err == nil {
		return api.Timestamp(startOfDay(date.AddDate(0, 0, daysLater), zone).UnixMilli())
	}
	if instant, err := time.Parse(time.RFC3339, text); err == nil {
		return api.Timestamp(instant.UnixMilli())
	}
	milliseconds, err := strconv.ParseInt(text, 10, 64)
	// Seconds, or a date without its hyphens, would pass for a time before 1974, and select everything or nothing.
	if err != nil || milliseconds >= 1e7 && milliseconds < 1e11 {
		p.refuse(name, "must be a date such as 2027-01-31, a time such as 2027-01-31T12:00:00Z (write + as %%2B), or milliseconds since 1970")
	}
	return api.Timestamp(milliseconds)
}

func (p *params) date(name string) time.Time {
	text, _ := p.text(name)
	date, err := time.Parse(time.DateOnly, text)
	if err != nil {
		p.refuse(name, "must be given, as a date such as 2027-01-31")
	}
	return date
}

// midnights reads a period of whole days, and returns the start of each and the end of the last.
func (p *params) midnights() (midnights []time.Time) {
	first, last, zone := p.date("from"), p.date("to"), p.zone()
	if last.Before(first) || !last.Before(first.AddDate(0, 0, mostDays)) {
		p.refuse("to", "the period must have from 1 to %d days", mostDays)
		return nil
	}
	for date := first; !date.After(last.AddDate(0, 0, 1)); date = date.AddDate(0, 0, 1) {
		midnights = append(midnights, startOfDay(date, zone))
	}
	return midnights
}

// startOfDay returns the first instant of a date in a zone. That is not midnight where the clocks skip it.
func startOfDay(date time.Time, zone *time.Location) time.Time {
	start := time.Date(date.Year(), date.Month(), date.Day(), 0, 0, 0, 0, zone)
	if start.Day() != date.Day() {
		_, start = start.ZoneBounds()
	}
	return start
}
