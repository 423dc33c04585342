package assign

import (
	"testing"

	"github.com/terntables/tern/internal/master/servermgr"
	"github.com/terntables/tern/internal/meta/catalog"
	"github.com/terntables/tern/internal/storage/wal"
)

// B81. Recovery workers share the reading of a log's segments, and one of an earlier version knows nothing of GivenUp.
func TestBugAnOlderHeirIsGivenASegmentThatWasGivenUp(t *testing.T) {
	segments := []wal.Segment{{First: 1, Last: 10}, {First: 11, Last: 20, GivenUp: 15}, {First: 21, Last: 30, GivenUp: 21}}
	plan := newPlan(segments, []*servermgr.Member{{}}, [][]catalog.Outline{{{}}})
	if len(plan.Segments) != 2 || plan.Segments[1].First != 11 {
		t.Errorf("the plan has %+v", plan.Segments)
	}
}
