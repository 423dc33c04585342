package balance

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// timeline has a History look at a cluster once a second.
type timeline struct {
	History
	elapsed time.Duration
}

// look returns the moves that a round would make.
func (l *timeline) look(c cluster) []Move {
	servers := make([]Server, len(c))
	for i := range c {
		s := &servers[i]
		s.Name, s.Weight = fmt.Sprint(i), c.total(i)
		for j, tablet := range c[i] {
			s.Movable, s.Keys = append(s.Movable, tablet), append(s.Keys, fmt.Sprint(j))
		}
	}
	l.elapsed += time.Second
	l.Discount(time.Unix(0, 0).Add(l.elapsed), servers)
	moves := Moves(servers, 256, nil)
	l.Moved(servers, moves)
	return moves
}

// withFirst returns six servers that have 20 tablets of some load, but for the first.
func withFirst(first []Weight, load float64) cluster {
	c := cluster{first}
	for range 5 {
		c = append(c, tablets(20, load, 0))
	}
	return c
}

func TestTheFurtherOutAServerIsTheSoonerLoadMoves(t *testing.T) {
	for name, test := range map[string]struct {
		cluster
		earliest, latest time.Duration
	}{
		"a hot range":      {withFirst(tablets(20, 15_000, 0), 800), 0, time.Second},
		"a new server":     {withFirst(nil, 800), 0, time.Second},
		"a heavy excess":   {withFirst(tablets(20, 30_000, 0), 20_000), 3 * time.Second, 10 * time.Second},
		"an opening burst": {withFirst(tablets(20, 7500, 0), 5000), 15 * time.Second, time.Minute},
		"an idle server":   {withFirst(tablets(20, 0, 0), 2000), 10 * time.Second, time.Minute},
		"a slight excess":  {withFirst(tablets(20, 600, 0), 170), time.Minute, 5 * time.Minute},
	} {
		var l timeline
		moves := l.look(test.cluster)
		for ; len(moves) == 0 && l.elapsed <= test.latest; moves = l.look(test.cluster) {
		}
		if len(moves) == 0 || !moves[0].ForLoad || l.elapsed < test.earliest || l.elapsed > test.latest {
			t.Errorf("%s: after %v the moves are %v", name, l.elapsed, moves)
		}
	}
}

func TestBurstsThatComeBackMoveNothing(t *testing.T) {
	var l timeline
	for second := range 600 {
		c := withFirst(tablets(20, 170, 0), 170)
		if second%60 < 5 {
			c = withFirst(tablets(20, 8000, 0), 5000)
		}
		if moves := l.look(c); len(moves) > 0 {
			t.Fatalf("after %v the moves are %v", l.elapsed, moves)
		}
	}
}

// One dashboard keeps a server out of line. Other scans make one of its tablets after another look busy.
func TestATabletThatWasJustScannedIsNotWorthAMove(t *testing.T) {
	var l timeline
	order := rand.Perm(499)
	for _, scanned := range order {
		c := cluster{tablets(500, 6, 0), tablets(500, 6, 0), tablets(500, 6, 0)}
		c[0][499].Load, c[0][scanned].Load = 12_000, 400
		if moves := l.look(c); len(moves) > 0 {
			t.Fatalf("after %v the moves are %v", l.elapsed, moves)
		}
	}
	if l.servers["0"].excess < lastingExcess {
		t.Error("the server was never out of line for long enough")
	}
}

func TestAHotRangeIsFollowedUpAtOnce(t *testing.T) {
	var l timeline
	l.look(withFirst(tablets(20, 15_000, 0), 800))
	if len(l.look(withFirst(tablets(20, 4500, 0), 3000))) == 0 {
		t.Error("what the first round has left uneven has to wait")
	}
}

// B1312.
func TestBugAHotTabletsMoveLeavesThePassingLoadOfOtherServersAlone(t *testing.T) {
	var l timeline
	calm := func() (c cluster) {
		for range 40 {
			c = append(c, tablets(20, 250, 0))
		}
		return c
	}
	c := calm()
	c[0][0].Load, c[0][1].Load = 15_000, 15_000
	hot := l.look(c)
	if len(hot) == 0 || c[0][hot[0].Tablet].Load < hotLoad {
		t.Fatalf("the first moves are %v", hot)
	}
	c = calm()
	for server := range c {
		if server > 0 && server < 10 && !slices.ContainsFunc(hot, func(m Move) bool { return m.To == server }) {
			c[server] = tablets(20, 700, 0)
		}
	}
	for _, m := range hot { // They have been filled.
		c[m.From], c[m.To] = tablets(20, 380, 0), tablets(20, 380, 0)
	}
	if moves := l.look(c); len(moves) > 0 {
		t.Errorf("a second's burst on other servers led to %d moves", len(moves))
	}
}

func TestManySlightMovesAreNotFollowedUp(t *testing.T) {
	var l timeline
	if len(l.look(withFirst(tablets(100, 500, 0), 100))) < 20 {
		t.Fatal("a hot server was not relieved")
	}
	if moves := l.look(withFirst(tablets(20, 600, 0), 170)); len(moves) > 0 {
		t.Errorf("the next moves are %v", moves)
	}
}
