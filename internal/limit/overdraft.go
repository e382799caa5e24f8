package limit

// An Overdraft lets one connection make a few calls when others of its source have used up their common rate.
// So a payroll cannot shut out a till behind the same address. The zero value allows nothing.
type Overdraft struct{ own, all *Bucket }

// A source's connections may overdraw a tenth of its rate, and each of them a fiftieth. Of less than leastOverdrawnRate, that would pay for no tap.
const sourceOverdraft, connectionsPerOverdraft, leastOverdrawnRate = 10, 5, 1000

// Overdrafts is what all the connections of one source may overdraw.
type Overdrafts struct{ all *Bucket }

// NewOverdrafts returns those of a source with a rate.
func NewOverdrafts(rate int) Overdrafts {
	if rate < leastOverdrawnRate {
		return Overdrafts{}
	}
	return Overdrafts{NewBucket(rate / sourceOverdraft)}
}

// Open returns one connection's part.
func (o Overdrafts) Open() Overdraft {
	if o.all == nil {
		return Overdraft{}
	}
	return Overdraft{NewBucket(o.all.tokens / connectionsPerOverdraft), o.all}
}

// Take spends the cost if the call may begin.
func (o Overdraft) Take(cost int) bool { return o.own != nil && o.own.Take(cost) && o.all.Take(cost) }

// Spend adds to the cost of a call that Take has let in.
func (o Overdraft) Spend(cost int) {
	o.own.Spend(cost)
	o.all.Spend(cost)
}
