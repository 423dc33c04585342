package client

import (
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/testkit"
)

// The parts at the far end of the backlog have no write, so looking at one panics.
func TestMakingACallDoesNotWalkTheBacklog(t *testing.T) {
	const backlog = 10_000
	for name, c := range map[string]struct{ first, next, want int }{
		"a large part":                   {fullBytes, 1, 1},
		"small parts":                    {1 << 10, 1 << 10, maxSharedBytes >> 10},
		"a small part before large ones": {1, fullBytes, 1},
	} {
		q, w := new(queue), new(write)
		push := func(p *part) { p.place.Value = p; q.waiting.Push(&p.place) }
		push(&part{write: w, bytes: c.first})
		for range maxPassedOver {
			push(&part{write: w, bytes: c.next})
		}
		for range backlog {
			push(&part{bytes: 1})
		}
		made := q.take(time.Now(), maxSharedBytes)
		testkit.Equal(t, name+": parts in the call", len(made.parts), c.want)
		testkit.Equal(t, name+": parts left", q.waiting.Len(), 1+maxPassedOver+backlog-c.want)
		if cap(made.parts) > maxPassedOver {
			t.Errorf("%s: the call has room for %d parts", name, cap(made.parts))
		}
	}
}
