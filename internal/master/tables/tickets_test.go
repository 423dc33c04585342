package tables

import (
	"context"
	"testing"

	"github.com/terntables/tern/internal/base/ids"
)

// B566.
func TestALeadersTicketsRiseThoughTheRevisionGoesBack(t *testing.T) {
	var ts tickets
	var last ids.Ticket
	for _, revision := range []ids.Ticket{100, 20} {
		ticket, err := ts.issue(t.Context(), func(context.Context) (ids.Ticket, error) { revision++; return revision, nil })
		if err != nil || ticket <= last {
			t.Errorf("ticket %d has followed %d: %v", ticket, last, err)
		}
		last = ticket
	}
}
