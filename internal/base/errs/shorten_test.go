package errs

import (
	"errors"
	"runtime"
	"strings"
	"testing"
)

// B264.
func TestAnErrorQuotesLittleOfALongText(t *testing.T) {
	type name string
	long := make([]byte, 16<<20)
	text := string(long)
	cause := errors.New(text + ": mend it")
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for _, err := range []error{New(Invalid, "bad %q, %q and %q: mend it", long, text, name(text)), From(cause)} {
		if message := err.Error(); len(message) > 64<<10 || !strings.HasSuffix(message, ": mend it") {
			t.Errorf("a message has %d bytes, and ends in %q", len(message), message[len(message)-9:])
		}
	}
	runtime.ReadMemStats(&after)
	if took := after.TotalAlloc - before.TotalAlloc; took > uint64(len(long)) {
		t.Errorf("making the messages took %d bytes", took)
	}
}
