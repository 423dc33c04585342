package demo

import (
	"math"
	"testing"
	"time"
)

func TestReadingsAreBelievableAndEndNow(t *testing.T) {
	now := time.Now()
	for truck := 1; truck <= 3; truck++ {
		var last reading
		for r := range readings(truck, now.Add(-30*day), now) {
			jumps := !last.at.IsZero() && (r.at.Sub(last.at) != period || math.Abs(r.fuel-last.fuel) > 5 || math.Abs(r.cargo-last.cargo) > 1)
			if jumps || r.speed < 0 || r.speed > 110 || r.fuel < 10 || r.fuel > 100 || r.cargo < 2 || r.cargo > 9 || r.speed > 0 && r.state != "driving" {
				t.Fatalf("truck %d reports %+v after %+v", truck, r, last)
			}
			last = r
		}
		if age := now.Sub(last.at); age <= 0 || age > period {
			t.Errorf("the last reading of truck %d is %v old", truck, age)
		}
	}
}
