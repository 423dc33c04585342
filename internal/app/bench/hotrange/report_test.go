package hotrange

import (
	"testing"
	"time"

	"github.com/terntables/tern"
)

func TestAMomentOfEvenLoadIsNotASpread(t *testing.T) {
	var looks []look
	for i, busiest := range []float64{1, 1, 1, 1, 9, 1, 9, 1, 1, 1} {
		servers := []tern.ServerStatus{{Load: tern.Load{WritesPerS: busiest}}, {Load: tern.Load{WritesPerS: 1}}}
		looks = append(looks, look{at: time.Duration(i+1) * time.Second / 2, status: &tern.Status{Servers: servers}})
	}
	if spread, uneven := spreading(looks); spread != 4 || uneven != 1 {
		t.Errorf("spread after %v s, and uneven for %v", spread, uneven)
	}
}
