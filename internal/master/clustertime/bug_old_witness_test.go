package clustertime

import (
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/clock"
	"github.com/terntables/tern/internal/meta/registry"
)

// afterADay returns a new leader's judge. The witness has measured a day since the last publication.
func afterADay() *judge {
	last := registry.Time{Watermark: start, Proven: start, At: clock.Uptime{Boot: "first"}, Agreed: true, Witnesses: map[string]int64{"witness": start}}
	return resume(last, clock.Uptime{Boot: "second"})
}

// hearOnce weighs some of three clocks, and the witness's uptime if it answers.
func (j *judge) hearOnce(witness bool, clocks ...time.Duration) {
	v := votes{machines: 3}
	for _, ahead := range clocks {
		v.heard = append(v.heard, start+ahead.Microseconds())
	}
	if witness {
		v.uptimes = []uptimeRange{{"witness", day.Microseconds(), day.Microseconds()}}
	}
	j.weigh(v, time.Second)
	j.raiseWatermark()
}

// B25 and B113. Two machines boot with slow clocks, and reboot with right ones. The witness knew better all along.
func TestBugAnOldWitnessExpiresWhatWasStampedBySlowClocks(t *testing.T) {
	j := afterADay()
	j.hearOnce(true, -2*time.Minute, -time.Minute, day)
	sample := j.sample()
	if sample.Unknown || sample.Micros > start {
		t.Fatalf("servers should stamp by the lower bound, and are told %+v", sample)
	}
	stamped := sample.Micros + unpublished
	j = resume(j.Time, clock.Uptime{Boot: "third"})
	j.hearOnce(true, day, day, day)
	if j.Watermark != start+day.Microseconds() {
		t.Errorf("the watermark is %s", utc(j.Watermark))
	}
	if j.Leaps.Watermark(j.Watermark, []time.Duration{hour})-hour.Microseconds() > stamped {
		t.Error("a cell with an age limit of an hour has expired as soon as it was written")
	}
}

// B113. Timestamps have followed an outage that is not yet proven. Its witness then leads, and hears nobody at first.
func TestBugAnOldWitnessCountsAnOutageTwice(t *testing.T) {
	j := afterADay()
	j.hearOnce(false, day, day)
	j = resume(j.Time, clock.Uptime{Boot: "witness"})
	j.hearOnce(true, day)
	if lead := time.Duration(j.sample().Micros-start)*time.Microsecond - day; lead != 0 {
		t.Errorf("timestamps are %v ahead", lead)
	}
}
