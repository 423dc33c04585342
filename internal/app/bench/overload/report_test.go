package overload

import (
	"slices"
	"testing"
)

func TestASlopeIsNoSawTooth(t *testing.T) {
	var slope []int64
	for rate := int64(1000); rate > 0; rate -= 20 {
		slope = append(slope, rate)
	}
	if teeth, rough := sawTeeth(slope), roughness(slope); teeth != 0 || rough != 0 {
		t.Errorf("a slope has %d teeth and roughness %v", teeth, rough)
	}
	stopAndGo := slices.Repeat([]int64{90, 90, 90, 0, 0, 0}, 5)
	if teeth, rough := sawTeeth(stopAndGo), roughness(stopAndGo); teeth != 4 || rough < 0.5 {
		t.Errorf("stop and go has %d teeth and roughness %v", teeth, rough)
	}
	if s := secondsToReach([]int64{10, 200, 10, 95, 100, 100}, 100); s != 4 {
		t.Errorf("the full rate was reached after %v s", s)
	}
}
