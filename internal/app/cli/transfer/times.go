package transfer

import (
	"errors"
	"fmt"
	"math/bits"
	"regexp"
	"strconv"
	"strings"
	"time"
	_ "time/tzdata" // A zone's name must work in a container that has no files but the program.

	"github.com/terntables/tern/internal/model/cell"
)

// timeUnits has the nanoseconds in each.
var timeUnits = map[string]uint64{"s": 1e9, "ms": 1e6, "us": 1e3, "ns": 1}

// Times says how to read the timestamps that do not say all about themselves. Its zero value refuses them.
type Times struct {
	Unit string         // Of bare numbers.
	Zone *time.Location // Of dates and times that name none.
}

// NewTimes takes the flags --time-unit and --time-zone. Either may be empty.
func NewTimes(unit, zone string) (t Times, err error) {
	if t.Unit = unit; unit != "" && timeUnits[unit] == 0 {
		return t, fmt.Errorf("--time-unit must be s, ms, us or ns, and not %q", unit)
	}
	if fixed, err := time.Parse("-07:00", zone); err == nil {
		_, offset := fixed.Zone()
		t.Zone = time.FixedZone(zone, offset)
	} else if zone != "" {
		if t.Zone, err = time.LoadLocation(zone); err != nil {
			return t, fmt.Errorf("--time-zone must be a name such as UTC or Europe/Berlin, or an offset such as +02:00: %w", err)
		}
	}
	return t, nil
}

// parse returns microseconds since 1970, and drops what is finer.
func (t Times) parse(text string, asExported bool) (micros int64, err error) {
	number := strings.TrimRight(text, "smun")
	if whole, fraction, _ := strings.Cut(number, "."); isDigits(whole) && (fraction == "" || isDigits(fraction)) {
		micros, err = t.parseNumber(whole, fraction, text[len(number):], asExported)
	} else {
		micros, err = t.parseDate(text)
	}
	if err != nil {
		return 0, fmt.Errorf("the timestamp %.64q %w", text, err)
	}
	return micros, nil
}

func isDigits(text string) bool {
	for i := range len(text) {
		if text[i] < '0' || text[i] > '9' {
			return false
		}
	}
	return text != ""
}

var (
	errNoUnit = errors.New("needs a unit: give --time-unit s, ms, us or ns if it counts from 1970. " +
		"If it is a date or a spreadsheet's day, write it as 2027-01-15T08:00:00Z")
	errNoTime  = errors.New("is not a time: write it as 2027-01-15T08:00:00Z, or as a number since 1970 such as 1800000000s")
	errRounded = errors.New("has an exponent, so its last digits may have been lost: write the number in full, or as 2027-01-15T08:00:00Z")
	errOrder   = errors.New("does not say which number is the day and which the month: write the year first, as in 2027-01-15T08:00:00Z")
	errNoZone  = errors.New("names no time zone: give --time-zone, such as UTC or Europe/Berlin")
	errRange   = errors.New("is before 1970, or later than any time that can be stored")
)

func (t Times) parseNumber(whole, fraction, unit string, asExported bool) (int64, error) {
	n, err := strconv.ParseUint(whole, 10, 63)
	if err != nil {
		return 0, errRange
	}
	if unit == "" {
		if unit = t.Unit; unit == "" {
			if strings.Trim(fraction, "0") != "" || needsUnit(int64(n)) || !asExported && n >= versionCounts && n < firstLikelyMicros {
				return 0, errNoUnit
			}
			return int64(n), nil
		}
	}
	nanos := timeUnits[unit]
	if nanos == 0 {
		return 0, errNoTime
	}
	billionths, _ := strconv.ParseUint((fraction + "000000000")[:9], 10, 64)
	high, low := bits.Mul64(n, nanos)
	low, carry := bits.Add64(low, billionths*nanos/1e9, 0)
	if high += carry; high < 1000 {
		if micros, _ := bits.Div64(high, low, 1000); micros < uint64(cell.Forever) {
			return int64(micros), nil
		}
	}
	return 0, errRange
}

// A bare number is taken for microseconds if that gives a time from 1973 to 2286, or if it is small enough to count versions.
const (
	firstLikelyMicros = 1e14
	lastLikelyMicros  = 1e16 - 1
	versionCounts     = 10_000
)

// needsUnit reports whether a bare number is doubtful even in the layouts of an export, which therefore adds the unit.
// It may be a time in another unit, a date such as 20270108, or a spreadsheet's day from 2000 to 2049.
func needsUnit(n int64) bool {
	if n >= 1e8 {
		return n < firstLikelyMicros || n > lastLikelyMicros
	}
	year, month, day := n/10000, n/100%100, n%100
	isDate := year >= 1970 && year < 2100 && month >= 1 && month <= 12 && day >= 1 && day <= 31
	return isDate || n >= 36_526 && n < 54_789 && n%1000 != 0
}

var (
	// yearFirst is ISO 8601, and what databases and spreadsheets make of it. The groups are those of time.Date, and the zone.
	yearFirst = regexp.MustCompile(`(?i)^(\d{4})[-/.](\d\d?)[-/.](\d\d?)(?:(?:T| +)(\d\d?):(\d\d)(?::(\d\d)(?:[.,](\d+))?)?)? ?(Z|UTC|GMT|[+-]\d\d(?::?\d\d)?)?$`)
	compact   = regexp.MustCompile(`(?i)^(\d{4})(\d\d)(\d\d)T(\d\d)(\d\d)(\d\d)(?:[.,](\d+))?(Z|[+-]\d\d(?::?\d\d)?)?$`)
	// zoneName follows the offset in Go's own form.
	zoneName = regexp.MustCompile(`( [+-]\d{4}) [A-Z]{3,5}$`)
	yearLast = regexp.MustCompile(`^\d\d?[-/.]\d\d?[-/.]\d\d`)
	exponent = regexp.MustCompile(`^\d[\d.,]*[eE]\+?\d+$`)
)

func (t Times) parseDate(text string) (int64, error) {
	when, err := time.Parse(time.RFC3339Nano, text)
	if err != nil {
		when, err = t.parseLooseDate(text)
	}
	if err == nil && when.UnixMicro() < 0 {
		err = errRange
	}
	return when.UnixMicro(), err
}

func (t Times) parseLooseDate(text string) (time.Time, error) {
	parts := yearFirst.FindStringSubmatch(text)
	if parts == nil {
		parts = yearFirst.FindStringSubmatch(zoneName.ReplaceAllString(text, "$1"))
	}
	if parts == nil {
		parts = compact.FindStringSubmatch(text)
	}
	if parts == nil {
		return parseInWords(text)
	}
	var n [7]int
	parts[7] = (parts[7] + "000000000")[:9]
	for i := range n {
		n[i], _ = strconv.Atoi(parts[i+1]) // One that is absent is zero.
	}
	wall := time.Date(n[0], time.Month(n[1]), n[2], n[3], n[4], n[5], n[6], time.UTC)
	if int(wall.Month()) != n[1] || wall.Day() != n[2] || n[4] > 59 || n[5] > 59 {
		return wall, errNoTime
	}
	switch zone := strings.ReplaceAll(parts[8], ":", ""); {
	case zone == "":
		return t.inZone(wall)
	case zone[0] == '+' || zone[0] == '-':
		fixed, err := time.Parse("-0700", (zone + "00")[:5])
		if err != nil {
			return wall, errNoTime
		}
		_, offset := fixed.Zone()
		return wall.Add(-time.Duration(offset) * time.Second), nil
	}
	return wall, nil
}

// parseInWords takes the dates of HTTP and of mail, or says what is wrong with any other.
func parseInWords(text string) (when time.Time, err error) {
	for _, layout := range []string{"Mon, 2 Jan 2006 15:04:05 GMT", "Mon, 2 Jan 2006 15:04:05 -0700"} {
		if when, err = time.Parse(layout, text); err == nil {
			return when, nil
		}
	}
	switch {
	case yearLast.MatchString(text):
		return when, errOrder
	case exponent.MatchString(text):
		return when, errRounded
	}
	return when, errNoTime
}

// inZone returns the one moment at which the zone's clocks show what wall shows in UTC.
func (t Times) inZone(wall time.Time) (time.Time, error) {
	if t.Zone == nil {
		return wall, errNoZone
	}
	offsetAt := func(at time.Time) time.Duration {
		_, seconds := at.In(t.Zone).Zone()
		return time.Duration(seconds) * time.Second
	}
	before, after := offsetAt(wall.Add(-24*time.Hour)), offsetAt(wall.Add(24*time.Hour))
	switch early, late := offsetAt(wall.Add(-before)) == before, offsetAt(wall.Add(-after)) == after; {
	case early && late && before != after:
		return wall, fmt.Errorf("came twice in %v, when the clocks went back: add its offset", t.Zone)
	case early:
		return wall.Add(-before), nil
	case late:
		return wall.Add(-after), nil
	}
	return wall, fmt.Errorf("never came in %v, since the clocks went forward: is that the right --time-zone?", t.Zone)
}
