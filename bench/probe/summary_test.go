package main

import (
	"reflect"
	"testing"
	"time"
)

func TestAPhaseCountsOnlyItsOwnSeconds(t *testing.T) {
	began := time.Unix(100, 0)
	ending := func(ms int, cpu float64, stalls ...int64) second {
		return second{
			End: began.Add(time.Duration(ms) * time.Millisecond), Seconds: 1,
			CPU: map[string]float64{"server": cpu}, Micros: map[string][]int64{stall: stalls},
			Waited: map[string]int64{"io": 250_000}, Moved: map[string]int64{"sent": 3e6},
		}
	}
	got := summarize([]second{
		ending(0, 9, 900_000), ending(1000, 1, 2000), ending(2000, 3, 40_000), ending(3000, 9, 900_000), // One machine.
		ending(250, 4, 900_000), ending(1250, 4, 1000), ending(2250, 4, 3000), // Another.
	}, began, 2)
	want := summary{
		Cores: map[string]float64{"server": 6}, LargestGiB: map[string]float64{}, TCPPerS: map[string]float64{},
		MBPerS: map[string]float64{"sent": 6}, Waiting: map[string]float64{"io": 0.5},
		Trials: map[string]spread{stall: {4, 2, 40, 40, 40, 40}}, StalledPercent: 1,
	}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, want %+v", got, want)
	}
}
