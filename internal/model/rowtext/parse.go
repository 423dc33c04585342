// Package rowtext is the text that the command line and the HTTP API share: the times
// that a read is given, and its rows and buckets as lines of JSON or CSV.
package rowtext

import (
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/terntables/tern/internal/model/cell"
)

// ParseDuration reads a positive number of whole microseconds, as Go writes a duration, or in days.
func ParseDuration(text string) (time.Duration, error) {
	const day = 24 * time.Hour
	d, _ := time.ParseDuration(text)
	if days, ok := strings.CutSuffix(text, "d"); ok {
		if n, err := strconv.ParseUint(days, 10, 63); err == nil && n <= uint64(math.MaxInt64/day) {
			d = time.Duration(n) * day
		}
	}
	if d <= 0 || d%time.Microsecond != 0 {
		return 0, fmt.Errorf("bad length of time %.64q: write it as 20s, 5m, 1h30m or 7d", text)
	}
	return d, nil
}

// parseTime reads a timestamp, or "now", or "now-" and a duration.
func parseTime(text string, now time.Time) (micros int64, _ error) {
	if text == "now" {
		return now.UnixMicro(), nil
	}
	if back, ok := strings.CutPrefix(text, "now-"); ok {
		d, err := ParseDuration(back)
		return max(now.Add(-d).UnixMicro(), 0), err
	}
	return ParseTimestamp(text)
}

// ParseTimestamp is cell.ParseTimestamp, but refuses a bare number that is unlikely to mean microseconds.
func ParseTimestamp(text string) (micros int64, _ error) {
	if err := cell.CheckTimestampUnit(text); err != nil {
		return 0, err
	}
	if date, err := time.Parse("20060102", text); err == nil {
		return 0, fmt.Errorf("the time %s may be a date: write %s, or %[1]sus for a time in 1970", text, date.Format(time.RFC3339))
	}
	return cell.ParseTimestamp(text)
}

// ParseTimes reads the ends of the range from <= timestamp < until. An empty one is open, and gives 0 or cell.Forever.
func ParseTimes(fromText, untilText string, now time.Time) (from, until int64, err error) {
	if until = cell.Forever; untilText != "" {
		until, err = parseTime(untilText, now)
	}
	if fromText != "" && err == nil {
		from, err = parseTime(fromText, now)
	}
	if err == nil && from > until {
		err = errors.New("the range of time starts after its end: give the earlier time first")
	}
	return from, until, err
}
