package tuning

import (
	"testing"
	"time"
)

func TestIdleTimeIsThatOfTheAllowedCores(t *testing.T) {
	const stat = "cpu  9 9 9 9000 900 9\ncpu0 1 2 3 100 10 4\ncpu1 1 2 3 200 20 4\ncpu10 1 2 3 400 40 4\nintr 5 6 7 8 9 10\n"
	if idle := idleTime(stat, func(core int) bool { return core != 1 }); idle != 5500*time.Millisecond {
		t.Errorf("cores 0 and 10 were idle for %v", idle)
	}
}
