package maintenance

import (
	"testing"
	"time"
)

func TestLogsThatStartTogetherExpireApartAndInTime(t *testing.T) {
	began, logs := time.Now(), make([]logExpiry, 600)
	last := make([]time.Duration, len(logs))
	for elapsed := time.Duration(0); elapsed < 3*maxLogAge; elapsed += time.Minute {
		together := 0
		for i := range logs {
			if logs[i].markDue(began.Add(elapsed)) {
				together, last[i] = together+1, elapsed
			} else if elapsed-last[i] >= maxLogAge/2 {
				t.Fatalf("after %v, a log was last marked at %v", elapsed, last[i])
			}
		}
		if together > len(logs)/5 { // A twenty-fifth is to be expected.
			t.Fatalf("after %v, %d logs of %d expire together", elapsed, together, len(logs))
		}
	}
}
