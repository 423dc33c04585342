package reassigned

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/rpc/wire"
)

func TestALogGivesWhatWasMissedOfOneTableWithItsAge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var log, other Log
		log.Add(wire.Reassignment{Table: 2, To: "a", Age: time.Second}, wire.Reassignment{Table: 3, To: "b"})
		_, next := log.Since(0, 0)
		_, foreign := other.Since(0, 0)
		time.Sleep(time.Second)
		log.Add(wire.Reassignment{Table: 2, To: "c"})
		if found, _ := log.Since(next, 2); len(found) != 1 || found[0].To != "c" {
			t.Errorf("after its own number: %v", found)
		}
		if found, _ := log.Since(foreign, 2); len(found) != 2 || found[0].Age != 2*time.Second {
			t.Errorf("after another's number: %v", found)
		}
		time.Sleep(keptFor)
		if found, _ := log.Since(0, 0); len(found) != 1 {
			t.Errorf("much later: %v", found)
		}
		large := wire.Reassignment{Table: 2, Range: keys.Range{Start: make([]byte, maxBytes/4)}}
		log.Add(slices.Repeat([]wire.Reassignment{large}, 10)...)
		if found, _ := log.Since(0, 0); len(found) != 3 {
			t.Errorf("it keeps %d of a quarter of its bytes each", len(found))
		}
	})
}

func TestCopiesShareTheLeadersNumbers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		leader := new(Log)
		ask := func(_ context.Context, request *Request) (*Reply, error) {
			found, next := leader.Since(request.Next, 0)
			return &Reply{Reassignments: found, Next: next}, nil
		}
		none := func() []string { return nil }
		one, other := &Copy{Ask: ask, Departed: none}, &Copy{Ask: ask, Departed: none}
		var next uint64
		expect := func(from *Copy, news int) {
			t.Helper()
			reply, err := from.Answer(t.Context(), &wire.ReassignedRequest{Table: 2, Next: next})
			if err != nil || len(reply.Reassignments) != news {
				t.Fatalf("got %v, %v, and want %d", reply, err, news)
			}
			next = reply.Next
		}
		leader.Add(wire.Reassignment{Table: 2})
		expect(one, 1)
		leader.Add(wire.Reassignment{Table: 2})
		expect(other, 1)
		expect(one, 0) // It lags.
		time.Sleep(fetchEvery)
		expect(one, 0)
		leader = new(Log)
		leader.Add(wire.Reassignment{Table: 2})
		time.Sleep(fetchEvery)
		expect(one, 1)
		expect(other, 0)
	})
}

func TestACopySparesTheLeaderAndHasWritersWaitOnlyWhileItHearsIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var failure error
		departed, asked := []string{"a", "b"}, 0
		c := &Copy{
			Departed: func() []string { return slices.Clone(departed) },
			Ask: func(context.Context, *Request) (*Reply, error) {
				asked++
				return &Reply{Recovered: []string{"a"}}, failure
			},
		}
		expect := func(questions int, recovering ...string) {
			t.Helper()
			reply, err := c.Answer(t.Context(), &wire.ReassignedRequest{Table: ids.Catalog + 1})
			if err != nil || asked != questions || !slices.Equal(reply.Recovering, recovering) {
				t.Errorf("after %d questions: %v, %v", asked, reply, err)
			}
		}
		expect(1, "b")
		departed = append(departed, "c") // The leader has not been asked about that one.
		expect(1, "b", "c")
		failure = errors.New("no answer")
		time.Sleep(fetchEvery)
		expect(2, "b", "c")
		time.Sleep(unheardAfter)
		expect(3)
	})
}
