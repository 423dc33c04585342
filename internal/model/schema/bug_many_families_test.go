package schema

import (
	"fmt"
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/testkit"
)

// The limit of 100 families is checked only after all the changes have been made, and each of these moves all the
// families before it. A request may have ten times as many, which takes a hundred times as long and cannot be cancelled.
func TestBugManyFamiliesTakeQuadraticTime(t *testing.T) {
	testkit.Slow(t)
	var changes []Change
	for i := 100_000; i > 0; i-- {
		changes = append(changes, Change{Op: Create, Family: fmt.Sprintf("%06d", i)})
	}
	began := time.Now()
	_, err := Table{Name: "t"}.Alter(changes)
	if took := time.Since(began); err == nil || took > 3*time.Second {
		t.Errorf("the answer took %v: %v", took.Round(time.Second), err)
	}
}
