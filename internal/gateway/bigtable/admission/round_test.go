package admission

import (
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/gateway/bigtable/grpcconn"
	"github.com/terntables/tern/internal/gateway/bigtable/pulse"
)

func TestARoundHasOneTokenAndADeadlineThatSuitsAllItsCalls(t *testing.T) {
	r, now := testkit.Rand(t), time.Now()
	batches := make([]*batch, 500)
	for i := range batches {
		a := arrival{Stream: new(grpcconn.Stream), Dating: pulse.Dating{Came: now, Since: now}}
		a.Authorization, a.Timeout = []string{"", "one", "other"}[r.IntN(3)], time.Duration(r.IntN(2000))*time.Millisecond
		batches[i] = &batch{calls: []arrival{a}, due: a.deadlines(maxWriteWait), bytes: r.IntN(smallBytes)}
	}
	rounds, placed := new(Server).roundsOf(batches), 0
	for _, round := range rounds {
		for _, b := range round.batches {
			if placed++; b.token() != round.batches[0].token() || round.due.last.After(b.due.last) || round.due.last.Before(b.due.first) || round.bytes > maxRoundBytes {
				t.Fatalf("a batch with token %q, due %v, is in %+v", b.token(), b.due, round)
			}
		}
	}
	if placed != len(batches) || len(rounds) == len(batches) {
		t.Errorf("%d rounds have %d of %d batches", len(rounds), placed, len(batches))
	}
}
