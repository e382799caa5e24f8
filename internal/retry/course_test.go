package retry

import (
	"testing"

	"kestrel/api"
)

func TestASuccessResetsThePauses(t *testing.T) {
	course, later := NewAdvisor(1, 0).Begin(), api.Errorf(api.CodeRateLimited, "later")
	first, _ := course.Recover(later, 0, 0)
	for range 10 {
		course.Recover(later, 0, 0)
	}
	course.Served()
	if again, _ := course.Recover(later, 0, 0); again != first {
		t.Errorf("the first outage began with a pause of %v, and the second with %v", first, again)
	}
}
