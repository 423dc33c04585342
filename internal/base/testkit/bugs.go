package testkit

import (
	"os"
	"testing"
)

// Slow skips a test that takes minutes or gigabytes, unless TERN_SLOW is set.
// `.ci/run bugs` runs every test that calls it.
func Slow(t *testing.T) {
	t.Helper()
	if os.Getenv("TERN_SLOW") == "" {
		t.Skip("it is slow: set TERN_SLOW=1, or use .ci/run bugs")
	}
}

// Errorf reports a failure, as the method of testing.T does.
type Errorf func(format string, args ...any)

// KnownBug marks one assertion as expected to fail, because of a bug in the README's known issues:
//
//	if took > time.Second {
//		testkit.KnownBug(t, 17)("the write took %v", took)
//	}
//
// That is only logged, unless TERN_KNOWN_BUGS=fail. Any other failure of the test, such as a panic, a hang or a loss, is a real one.
func KnownBug(t testing.TB, number int) Errorf {
	if os.Getenv("TERN_KNOWN_BUGS") == "fail" {
		return t.Errorf
	}
	return func(format string, args ...any) {
		t.Helper()
		t.Logf("B%d failed as expected: "+format, append([]any{number}, args...)...)
	}
}
