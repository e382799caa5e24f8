package replica

import (
	"slices"
	"testing"
)

func TestWhatIsKeptLatelyStaysWithinItsRoom(t *testing.T) {
	var l lately[int, int]
	kept := func() (keys []int) {
		for key := range 2 * mostLately {
			if value := l.find(key); value != nil && *value == key {
				keys = append(keys, key)
			}
		}
		return keys
	}
	for _, step := range []struct {
		key, size int
		want      []int
	}{{1, 6, []int{1}}, {2, 4, []int{1, 2}}, {2, 4, []int{1, 2}}, {3, 1, []int{1, 2, 3}}, {4, 99, []int{2, 3, 4}}, {5, 1, []int{5}}} {
		if l.keep(step.key, new(step.key), step.size, 10); !slices.Equal(kept(), step.want) {
			t.Fatalf("after %d it keeps %v, want %v", step.key, kept(), step.want)
		}
	}
	for key := range 2 * mostLately {
		l.keep(key, new(key), 0, 10)
	}
	if keys := kept(); len(keys) != mostLately || keys[0] != mostLately {
		t.Errorf("it keeps %v", keys)
	}
}
