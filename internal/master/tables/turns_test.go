package tables

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/testkit"
)

// contest has a distant client drop rows of a table, and a near one just before each of those drops arrives.
type contest struct {
	turns
	last ids.Ticket
}

func (c *contest) take(table string) ids.Ticket {
	c.last++
	c.issued(table, c.last)
	return c.last
}

// attempt reports whether the distant client's drop lands. Each of its two requests takes delay.
func (c *contest) attempt(delay time.Duration) bool {
	time.Sleep(delay)
	far := c.take("t")
	time.Sleep(delay)
	near := c.take("t")
	c.arrived(near)
	waits := c.othersFirst("t", near)
	c.arrived(far)
	if !waits {
		c.overtaken(far)
	}
	return waits
}

// holdUp returns how long a ticket that is never used delays the next drop of a table.
func (c *contest) holdUp(t *testing.T, table string) time.Duration {
	c.take(table)
	next, began := c.take(table), time.Now()
	c.arrived(next)
	c.await(t.Context(), table, next)
	return time.Since(began)
}

// B83.
func TestAClientGetsItsTurnHoweverFarItIs(t *testing.T) {
	for delay, most := range map[time.Duration]int{time.Second: 2, 6 * time.Second: 4, 20 * time.Second: 5, 10 * time.Minute: 10} {
		synctest.Test(t, func(t *testing.T) {
			var c contest
			for attempts := 1; !c.attempt(delay); attempts++ {
				if attempts == most {
					t.Fatalf("a client whose requests take %v was overtaken %d times", delay, attempts)
				}
			}
			if held := c.holdUp(t, "other"); held > 0 {
				t.Errorf("another table's drop waited %v", held)
			}
			time.Sleep(max(4*delay, 2*firstTurn))
			if held := c.holdUp(t, "t"); held > 0 {
				t.Errorf("a drop waited %v, long after the distant client's", held)
			}
		})
	}
}

func TestOneLongPauseDoesNotLengthenTheWaitForUnusedTickets(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var c contest
		c.attempt(time.Hour)
		if held := c.holdUp(t, "t"); held < firstTurn || held > firstTurn+time.Second {
			t.Errorf("a drop waited %v", held)
		}
	})
}

// What the growing wait costs (B83).
func TestBugASlowClientHoldsUpOtherDrops(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var c contest
		for range 10 {
			c.attempt(time.Minute)
			if held := c.holdUp(t, "t"); held > firstTurn+time.Second {
				testkit.KnownBug(t, 83)("a drop waited %v", held)
				return
			}
		}
	})
}
