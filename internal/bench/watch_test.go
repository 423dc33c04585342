package bench

import (
	"encoding/json"
	"math"
	"testing"
)

func TestDebtGrew(t *testing.T) {
	const ingested = 3000 // A third of it is 1000, so a rise of 10 is noise.
	for _, c := range []struct {
		name  string
		debts []int64
		want  string
	}{
		{"too short", []int64{0, 500}, "-"},
		{"saw-tooth with rising peaks", []int64{0, 100, 0, 300, 0, 900}, "no"},
		{"paying off the fill's", []int64{900, 700, 500, 400, 300, 200}, "no"},
		{"level, with noise", []int64{50, 90, 50, 90, 60, 90}, "no"},
		{"saw-tooth with a rising floor", []int64{0, 100, 50, 150, 100, 200}, "yes"},
		{"paid off, then rising", []int64{900, 500, 0, 100, 200, 300}, "yes"},
	} {
		var samples []backlog
		for _, debt := range c.debts {
			samples = append(samples, backlog{debtBytes: debt})
		}
		if got := yesNo(debtGrew(samples, ingested)); got != c.want {
			t.Errorf("%s: got %s", c.name, got)
		}
	}
}

func TestFiguresInJSON(t *testing.T) {
	got, err := json.Marshal([]figure{2e6, 0.12345, unmeasured, figure(math.Inf(1))})
	if want := "[2000000,0.123,null,null]"; err != nil || string(got) != want {
		t.Errorf("got %s, %v", got, err)
	}
}
