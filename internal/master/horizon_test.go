package master

import "testing"

func TestOneMachinesClockCannotMoveTheHorizon(t *testing.T) {
	const none, behind, right, ahead = 0, 1, 100, 10000
	at := func(addr string, micros int64) clock { return clock{addr, micros, micros != none} }
	for name, c := range map[string]struct {
		clocks []clock
		want   int64
	}{
		"the master is ahead":              {[]clock{at("a:1", ahead), at("b:2", right)}, right},
		"and the server beside it":         {[]clock{at("a:1", ahead), at("a:2", ahead), at("b:2", right)}, right},
		"and no other has answered yet":    {[]clock{at("a:1", ahead), at("a:2", ahead), at("b:2", none)}, none},
		"many servers on the one machine":  {[]clock{at("a:1", right), at("b:2", ahead), at("b:3", ahead), at("b:4", ahead)}, right},
		"one of three machines is behind":  {[]clock{at("a:1", behind), at("a:2", behind), at("b:2", right), at("c:2", right)}, right},
		"a master with no server":          {[]clock{at("a:1", ahead)}, none},
		"the whole cluster on one machine": {[]clock{at("a:1", right), at("a:2", right), at("a:3", none)}, right},
	} {
		if got, ok := agreedTime(c.clocks); got != c.want || ok != (c.want != none) {
			t.Errorf("%s: the time is %d, %t, and should be %d", name, got, ok, c.want)
		}
	}
}
