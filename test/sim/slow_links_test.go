package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/testkit"
)

// B468. Such a server is too slow for polls and readings, and too prompt to be fenced.
func TestBugAServerWithASlowLinkStopsExpiry(t *testing.T) {
	for _, delay := range []time.Duration{1200 * time.Millisecond, 1900 * time.Millisecond} {
		t.Run(delay.String(), func(t *testing.T) {
			onStage(t, calm(), func(st *stage) {
				v := st.newVersions()
				v.createFleeting()
				st.must(st.admin.Move(st.within(serviceLimit), fleeting, []byte("a"), st.owner.Name))
				defer st.receiver.DelaySending(delay)()
				for range 4 {
					v.putFleeting()
					v.requireFleeting(1, "at once")
					time.Sleep(12 * time.Second)
					v.requireFleeting(0, "10 s after it was due")
				}
			})
		})
	}
}

// longestRead delays what the leader sends, and reads a row in which cells fall due all the time.
func (st *stage) longestRead(delay time.Duration) (longest time.Duration) {
	const backdate = 10 * time.Minute
	table, first := st.newVersions().createAging(tern.Rule{MaxAge: backdate + 2*time.Second}), time.Now().Add(-backdate)
	for i := range 500 {
		at := tern.At(first.Add(time.Duration(i) * 100 * time.Millisecond))
		st.must(table.Apply(st.within(serviceLimit), []byte("a"), tern.Put("f", fmt.Append(nil, i), at, []byte("v"))))
	}
	defer st.master.DelaySending(delay)()
	for end := time.Now().Add(30 * time.Second); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		began := time.Now()
		_, err := table.Get(st.within(serviceLimit), []byte("a"))
		st.must(err)
		longest = max(longest, time.Since(began))
	}
	return longest
}

// B469.
func TestBugASlowLeaderStallsReadsOfExpiringCells(t *testing.T) {
	for _, delay := range []time.Duration{250 * time.Millisecond, 400 * time.Millisecond, 750 * time.Millisecond} {
		t.Run(delay.String(), func(t *testing.T) {
			onStage(t, calm(), func(st *stage) {
				if took := st.longestRead(delay); took > time.Second {
					t.Errorf("a read took %v", took)
				}
			})
		})
	}
}

// B485.
func TestBugReadsOfExpiringCellsWaitWhileASlowMasterLeads(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		st.otherMaster().kill()
		if took := st.longestRead(750 * time.Millisecond); took > time.Second {
			t.Errorf("a read took %v", took)
		}
	})
}

// B485.
func TestBugShortAgeLimitsAreLateWhileASlowMasterLeads(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		v := st.newVersions()
		v.createFleeting()
		st.otherMaster().kill()
		defer st.master.DelaySending(750 * time.Millisecond)()
		for range 10 {
			v.putFleeting()
			time.Sleep(1900 * time.Millisecond)
			v.requireFleeting(1, "just within its age limit")
			time.Sleep(3100 * time.Millisecond)
			v.requireFleeting(0, "over a second and two round trips after it was due")
		}
		record, err := st.registry.Watermark(st.ctx)
		if st.must(err); record.Run-record.Heard > (10 * time.Second).Microseconds() {
			t.Errorf("what the leader has heard is not published: %+v", record)
		}
	})
}

// B470.
func TestBugASlowLeaderRecoversLate(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		st.must(st.admin.Move(st.within(serviceLimit), notes, []byte("a"), st.cataloger.Name))
		st.put("a", "acknowledged")
		defer st.master.DelaySending(950 * time.Millisecond)()
		time.Sleep(12 * time.Second)
		st.cataloger.kill()
		if !st.countsNotes(20*time.Second, 1) {
			t.Error("a dead server's tablets are unserved after 20 s")
		}
	})
}

func TestASlowLeaderStaysIfNoMasterWouldDoBetter(t *testing.T) {
	const delay = 400 * time.Millisecond
	for name, hinder := range map[string]func(*stage, *node) func(){
		"as slow": func(_ *stage, m *node) func() { return m.DelaySending(delay) },
		"cut off": func(st *stage, m *node) func() { return st.sever(hostsOf(m), hostsOf(st.servers...)) },
	} {
		t.Run(name, func(t *testing.T) {
			onStage(t, calm(), func(st *stage) {
				defer all(hinder(st, st.otherMaster()), st.master.DelaySending(delay))()
				time.Sleep(time.Minute)
				testkit.Equal(t, "the resignations", st.diary.count("it has resigned"), 0)
			})
		})
	}
}

// B1332. Its work fills its link or its cores, as the next leader's would. Once that work is done, it has no such excuse.
func TestBugALeaderThatIsSlowFromItsOwnWorkResigns(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		work := func(cores float64, lasting time.Duration) {
			const step = 10 * time.Millisecond
			for range lasting / step {
				time.Sleep(step)
				st.master.cpuTime.Add(int64(cores * float64(step)))
			}
		}
		defer st.master.DelaySending(200 * time.Millisecond)()
		work(4, 30*time.Second)
		testkit.Equal(t, "the resignations while it works", st.diary.count("it has resigned"), 0)
		work(0.2, 15*time.Second)
		testkit.Equal(t, "the resignations afterwards", st.diary.count("it has resigned"), 1)
	})
}

func (st *stage) otherMaster() *node {
	if st.masters[0] == st.master {
		return st.masters[1]
	}
	return st.masters[0]
}
