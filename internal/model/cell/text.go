package cell

import (
	"fmt"
	"strconv"
	"strings"
	"time"
)

// timeUnits are those that may follow a number. No name ends with an earlier one.
var timeUnits = []struct {
	name        string
	times, over int64 // What makes it microseconds.
}{{"ns", 1, 1000}, {"us", 1, 1}, {"ms", 1000, 1}, {"s", 1_000_000, 1}, {"", 1, 1}}

// ParseTimestamp reads a time in RFC 3339, or a number since 1970. That is of
// microseconds, unless it ends in s, ms or ns.
func ParseTimestamp(text string) (micros int64, err error) {
	for _, unit := range timeUnits {
		number, found := strings.CutSuffix(text, unit.name)
		if !found {
			continue
		}
		n, err := strconv.ParseInt(number, 10, 64)
		if err == nil && n >= 0 && n <= (Forever-1)/unit.times {
			return n * unit.times / unit.over, nil
		}
	}
	if t, err := time.Parse(time.RFC3339Nano, text); err == nil && t.UnixMicro() >= 0 {
		return t.UnixMicro(), nil
	}
	return 0, fmt.Errorf("bad timestamp %.64q: give microseconds since 1970, or a later time such as 2027-01-15T08:00:00Z", text)
}

// oddTimestamp reports whether n is a likely time in seconds, milliseconds or nanoseconds. As
// microseconds it is before 1974 or after 5137. Small numbers, which may count versions, are not odd.
func oddTimestamp(n int64) bool { return n >= 1e8 && n < 1e14 || n >= 1e17 }

// CheckTimestampUnit refuses an odd timestamp that is written without a unit.
func CheckTimestampUnit(text string) error {
	n, err := strconv.ParseInt(text, 10, 64)
	var unit string
	var meant time.Time
	switch {
	case err != nil, !oddTimestamp(n):
		return nil
	case n < 1e11:
		unit, meant = "s", time.Unix(n, 0)
	case n < 1e14:
		unit, meant = "ms", time.UnixMilli(n)
	default:
		unit, meant = "ns", time.Unix(0, n)
	}
	return fmt.Errorf("the timestamp %d needs a unit: write %[1]d%s for %s, or %[1]dus for a time in the year %[4]d",
		n, unit, meant.UTC().Format(time.RFC3339), time.UnixMicro(n).UTC().Year())
}
