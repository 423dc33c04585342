package schema

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"
)

func decoded(t *testing.T, fs Families) (again Families) {
	encoded, err := cbor.Marshal(fs)
	if err == nil {
		err = cbor.Unmarshal(encoded, &again)
	}
	if err != nil || !again.Equal(fs) {
		t.Fatalf("got %v, %v", again, err)
	}
	return again
}

// B88: each of a table's tablets decodes the same list.
func TestBugEachTabletHasItsOwnCopyOfLargeFamilies(t *testing.T) {
	var fs Families
	for i := range MaxFamilies {
		fs = append(fs, Family{Name: fmt.Sprintf("%03d", i), Rule: Rule{MaxAge: time.Hour}})
	}
	first := decoded(t, fs)
	runtime.GC()
	if second := decoded(t, fs); &first[0] != &second[0] {
		t.Error("equal lists do not share their memory")
	}
	fs[99].Rule.MaxAge++
	decoded(t, fs)

	// Decoding into a shared list must leave its other users alone.
	reused := first
	if err := cbor.Unmarshal([]byte{0x81, 0xa1, 1, 0x61, 'x'}, &reused); err != nil || first[0].Name != "000" {
		t.Errorf("the first family is %q, error %v", first[0].Name, err)
	}
	runtime.GC()
	decoded(t, fs)
	decoded(t, nil)
}
