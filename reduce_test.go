package tern

import (
	"errors"
	"strings"
	"testing"

	"github.com/terntables/tern/internal/rpc/wire/wiretest"
)

// The fake's servers, like those of earlier versions, do not know the call.
func TestAReductionNamesAServerThatIsTooOldForIt(t *testing.T) {
	inFake(t, func(t *testing.T, _ *wiretest.Cluster, table *Table) {
		if rows, err := table.Count(t.Context(), All()); rows != 0 || !errors.Is(err, ErrRefused) || !strings.Contains(err.Error(), "finish the upgrade") {
			t.Errorf("got %d, %v", rows, err)
		}
	})
}
