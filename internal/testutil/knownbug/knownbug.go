// Package knownbug marks the test of an open bug as expected to fail.
package knownbug

import "testing"

// ExpectFailure ends the test. It skips the test if isCorrect is false, and fails it if isCorrect is true, so that
// a fix must replace the call with an assertion. isCorrect must be deterministic. description names the bug.
func ExpectFailure(t testing.TB, isCorrect bool, description string) {
	t.Helper()
	if isCorrect {
		t.Fatalf("the known bug %q did not occur: replace ExpectFailure with an assertion, and update the known issues in README.md", description)
	}
	t.Skipf("expected failure: %s", description)
}
