package clock

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestReadsWaitAfterAStallUntilAllHaveVouchedOrOneIsSilent(t *testing.T) {
	for _, silent := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			f, began := polled(OrProcess(nil)), time.Now().UnixMicro()
			f.Learn(Record{Run: began, Heard: began, VouchedFrom: 1}, 2)
			time.Sleep(time.Minute)
			r := Record{Run: began + 60*s, Heard: began, VouchedFrom: 1}
			for i := range int64(8) {
				if i == 2 && !silent {
					r.RollCall = RollCall{Heard: began + 60*s, Run: r.Run}
				}
				f.Learn(r, 3+i)
				due := f.Awaited(time.Second)
				if waits := due != nil && due.Cutoff(2*time.Second) > began+55*s; waits != (i < 2 || silent && i < 6) {
					t.Errorf("with a silent server: %v; after record %d, reads await %+v", silent, i, due)
				}
				time.Sleep(time.Second / 2)
				r.Run += s / 2
			}
		})
	}
}

// A poll tells this server of a pause. Another, which has not been told, publishes first.
func TestAPauseIsNoStallThoughARecordThatLacksItComesFirst(t *testing.T) {
	const pause = 4 * time.Second
	synctest.Test(t, func(t *testing.T) {
		f, began := polled(OrProcess(nil)), time.Now().UnixMicro()
		publish := func(revision int64, ahead time.Duration) {
			f.Learn(Record{Run: time.Now().Add(ahead).UnixMicro(), Heard: began, VouchedFrom: 1}, revision)
		}
		publish(2, 0)
		pollAhead(f, pause)
		publish(3, 0)
		if publish(4, pause); f.Awaited(time.Second) != nil {
			t.Error("reads wait after a pause")
		}
		time.Sleep(2 * time.Second)
		if publish(5, pause); f.Awaited(time.Second) == nil {
			t.Error("no read waits after a stall that follows the pause")
		}
	})
}
