package rpc

import (
	"context"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// callMany calls so many nodes at once, and returns how many calls failed.
func callMany(ctx context.Context, pool *Pool, nodes int) int32 {
	var calls sync.WaitGroup
	var failed atomic.Int32
	for i := range nodes {
		calls.Go(func() {
			if _, err := echo.Call(ctx, pool, "node"+strconv.Itoa(i), new([]byte)); err != nil {
				failed.Add(1)
			}
		})
	}
	calls.Wait()
	return failed.Load()
}

// The one core is here the caller's, and all the dials take longer of it than one may last.
func TestBugDialsToManyNodesTimeOutInTheirOwnProcess(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const nodes = 2000
		network, pool := newOneCore(t, dialTimeout*3/2/nodes)
		pool.turns = &turns{slots: make(chan struct{}, 6)} // As many as that core makes in a turn.
		if failed := callMany(t.Context(), pool, nodes); failed > 0 || network.dials.Load() != nodes {
			t.Errorf("%d of %d calls failed, after %d dials", failed, nodes, network.dials.Load())
		}
	})
}

func TestDialsWithNoAnswerHoldUpOthersOnlyForTheirTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, pool := newOneCore(t, time.Minute)
		pool.turns = newTurns()
		ctx, cancel := context.WithTimeout(t.Context(), 2*dialTurn+dialTurn/2)
		defer cancel()
		callMany(ctx, pool, 10*processDials)
		time.Sleep(2 * dialTimeout)
		if got := network.dials.Load(); got != 3*processDials {
			t.Errorf("%d dials began, want the %d of three turns, and none for the callers that left", got, 3*processDials)
		}
		if pool.ShortOfCores() {
			t.Error("silent nodes count as a shortage of cores")
		}
	})
}

func TestATurnThatEndsLateShowsAShortageOfCoresForAWhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := NewPool(nil)
		pool.turns = newTurns()
		pool.turns.ranOut(time.Now().Add(-dialTurn - lateBy))
		if !pool.ShortOfCores() {
			t.Error("a late turn shows no shortage")
		}
		if time.Sleep(lateFor); pool.ShortOfCores() {
			t.Error("the shortage does not end")
		}
	})
}

func TestAllPoolsOfTheRealNetworkShareTheirTurns(t *testing.T) {
	if a, b := NewPool(TCP{}), NewGatewayPool(TCP{}); a.turns == nil || a.turns != b.turns {
		t.Error("two pools do not share their turns")
	}
}
