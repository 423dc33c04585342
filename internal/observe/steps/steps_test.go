package steps

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestStepsOfOneNameAddUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var times Times
		whole := times.Begin("whole")
		for range 2 {
			end := times.Begin("part")
			time.Sleep(time.Second + time.Microsecond)
			end()
		}
		time.Sleep(time.Second)
		whole()
		if got, want := times.LogValue().String(), "[part=2s whole=3s]"; got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	})
}
