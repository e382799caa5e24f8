package scorecard

import "math"

const (
	// normal99 is the number of standard errors that chance exceeds once in a hundred times, in either direction.
	normal99 = 2.58
	// leastNoise is the share of a figure that is never worth a mark, however steady the seeds are.
	leastNoise = 0.03
)

// A sample holds one value for each seed. For a rate, each is 0 or 1.
type sample []float64

func (s sample) sum() (sum float64) {
	for _, value := range s {
		sum += value
	}
	return sum
}

func (s sample) size() float64 { return float64(len(s)) }
func (s sample) mean() float64 { return s.sum() / s.size() }

// squares returns the sum of the squared deviations from the mean.
func (s sample) squares() (sum float64) {
	mean := s.mean()
	for _, value := range s {
		sum += (value - mean) * (value - mean)
	}
	return sum
}

// rateNoise returns how far two rates may differ by chance. It is the two-proportion z-test at 99%.
func rateNoise(a, b sample) float64 {
	p := (a.sum() + b.sum()) / (a.size() + b.size())
	return normal99 * math.Sqrt(p*(1-p)*(1/a.size()+1/b.size()))
}

// meanNoise returns how far two means may differ by chance. It is Student's two-sample t-test at 99%.
func meanNoise(a, b sample) float64 {
	freedom := len(a) + len(b) - 2
	if freedom == 0 {
		return math.Inf(1)
	}
	standardError := math.Sqrt((a.squares() + b.squares()) / float64(freedom) * (1/a.size() + 1/b.size()))
	return max(student99(freedom)*standardError, leastNoise*math.Abs(b.mean()))
}

// student99 is normal99 for a standard error that was estimated with so many degrees of freedom.
func student99(freedom int) float64 {
	if table := []float64{63.66, 9.92, 5.84, 4.60, 4.03, 3.71, 3.50, 3.36, 3.25, 3.17}; freedom <= len(table) {
		return table[freedom-1]
	}
	return normal99 + 5.5/float64(freedom) // within 1% of the tables from here on
}
