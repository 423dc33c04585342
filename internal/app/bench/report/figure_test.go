package report

import (
	"encoding/json"
	"math"
	"testing"
)

func TestFiguresInJSON(t *testing.T) {
	got, err := json.Marshal([]Figure{2e6, 0.12345, Unmeasured, Figure(math.Inf(1))})
	if want := "[2000000,0.123,null,null]"; err != nil || string(got) != want {
		t.Errorf("got %s, %v", got, err)
	}
}
