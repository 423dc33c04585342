package servermgr

import (
	"fmt"
	"testing"
	"time"
)

func TestWhichServersAreStalling(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		servers, affected, times int
		length, every            time.Duration
		stalling                 bool
	}{
		"2 s of every 2.1":       {3, 1, 5, 2000 * ms, 2100 * ms, true},
		"many short stalls":      {2, 1, 40, 300 * ms, 500 * ms, true},
		"one machine of many":    {600, 12, 5, 2000 * ms, 2100 * ms, true},
		"three long freezes":     {3, 1, 3, 4500 * ms, 5000 * ms, false},
		"hiccups":                {3, 1, 100, 100 * ms, 2000 * ms, false},
		"every server":           {3, 3, 20, 2000 * ms, 2100 * ms, false},
		"a third of the cluster": {600, 200, 20, 2000 * ms, 2100 * ms, false},
		"the only server":        {1, 1, 20, 2000 * ms, 2100 * ms, false},
	} {
		t.Run(name, func(t *testing.T) {
			var d stallDetector
			now := time.Now()
			for range c.times {
				now = now.Add(c.every)
				for i := range c.affected {
					d.add(fmt.Sprint(i), stall{now, c.length})
				}
				d.judge(now, c.servers)
			}
			for _, after := range []time.Duration{0, steadyWindow / 2, steadyWindow} {
				d.judge(now.Add(after), c.servers)
				if got := d.stalling("0"); got != (c.stalling && after < steadyWindow) {
					t.Errorf("%v after the last stall, stalling is %v", after, got)
				}
			}
		})
	}
}
