// Package knownissue ties tests to the entries of docs/known-issues.md.
package knownissue

// A Test is the part of testing.TB that Expect needs.
type Test interface {
	Helper()
	Fatalf(format string, args ...any)
}

// Expect fails a test that has staged the cause of a known issue, unless the symptom shows. So no entry outlives its bug.
func Expect(t Test, symptom string, shows bool) {
	t.Helper()
	if !shows {
		t.Fatalf("this known issue no longer shows: %s. If it is cured, assert the cure here, and remove its entry from docs/known-issues.md", symptom)
	}
}
