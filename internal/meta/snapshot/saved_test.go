package snapshot

import (
	"fmt"
	"strings"
	"testing"

	"github.com/terntables/tern/internal/base/testkit"
)

// B1211. Tables, backups, their offsets and those of replicas can take that much together.
func TestBugLargeSavedRecordsAreCalledDamaged(t *testing.T) {
	testkit.Slow(t)
	const formerLimit = 256 << 20
	value := strings.Repeat("x", 1<<20)
	saved := savedRecords{Format: savedFormat, Values: map[string]string{}}
	for i := range formerLimit / len(value) {
		saved.Values[fmt.Sprint(i)] = value
	}
	if read, err := decodeSaved(saved.encode()); err != nil || len(read.Values) != len(saved.Values) {
		t.Errorf("%d of %d records are read: %v", len(read.Values), len(saved.Values), err)
	}
}
