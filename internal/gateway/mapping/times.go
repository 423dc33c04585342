package mapping

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"math/bits"
	"regexp"
	"strconv"
	"strings"
	"time"
	_ "time/tzdata" // A zone's name must work in a container that has no files but the program.

	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/rowtext"
)

// timeUnits has the nanoseconds in each.
var timeUnits = map[string]uint64{"s": 1e9, "ms": 1e6, "us": 1e3, "ns": 1}

// spreadsheetDays is the unit of days since the end of 1899, by a local clock.
const spreadsheetDays = "excel"

// Times says how to read the timestamps that do not say all about themselves. Its zero value refuses them.
type Times struct {
	Unit  string         // Of bare numbers.
	Zone  *time.Location // Of dates and times that name none.
	Order string         // Of dates that end in the year: "dmy" or "mdy".
}

// Flag returns one of the flags that were given, if any was.
func (t Times) Flag() string {
	switch {
	case t.Unit != "":
		return "--time-unit"
	case t.Zone != nil:
		return "--time-zone"
	case t.Order != "":
		return "--date-order"
	}
	return ""
}

// IsUnit reports whether a number of time may have this unit.
func IsUnit(unit string) bool { return timeUnits[unit] != 0 }

// NewTimes takes the flags --time-unit, --time-zone and --date-order. Any may be empty.
func NewTimes(unit, zone, order string) (t Times, err error) {
	if t.Order = order; order != "" && order != "dmy" && order != "mdy" {
		return t, fmt.Errorf("--date-order must be dmy or mdy, and not %q", order)
	}
	if t.Unit = unit; unit != "" && unit != spreadsheetDays && !IsUnit(unit) {
		return t, fmt.Errorf("--time-unit must be s, ms, us, ns or excel, and not %q", unit)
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

// Parse returns microseconds since 1970, and drops what is finer. A line that an export could have written
// is given the benefit of the doubt about a bare number.
func (t Times) Parse(text string, asExported bool) (micros int64, err error) {
	number := strings.TrimRight(text, "smun")
	if whole, fraction, _ := strings.Cut(number, "."); IsDigits(whole) && (fraction == "" || IsDigits(fraction)) {
		micros, err = t.parseNumber(whole, fraction, text[len(number):], asExported)
	} else {
		micros, err = t.parseDate(text)
	}
	if err != nil {
		return 0, fmt.Errorf("the timestamp %.64q %w", text, err)
	}
	return micros, nil
}

// ofReading is Parse for the time of a reading, which is never a count of versions.
func (t Times) ofReading(text []byte) (int64, error) {
	var usual time.Time
	if len(text) > 19 && text[10] == 'T' && usual.UnmarshalText(text) == nil && hasRealOffset(usual) && usual.Unix() >= 0 && usual.UnixMicro() < year10000 {
		return usual.UnixMicro(), nil
	}
	trimmed := strings.TrimSpace(string(text))
	whole, _, _ := strings.Cut(trimmed, ".")
	bare := IsDigits(strings.Replace(trimmed, ".", "", 1))
	micros, err := t.Parse(trimmed, false)
	switch likely := micros >= rowtext.FirstLikelyMicros && micros <= rowtext.LastLikelyMicros; {
	case err != nil || likely:
		return micros, err
	case bare && t.Unit == "":
		err = errNoUnit
	case bare && usualUnit(whole) != "":
		err = fmt.Errorf("would be in the year %d: is --time-unit %s meant?", time.UnixMicro(micros).UTC().Year(), usualUnit(whole))
	case micros >= year10000:
		err = errRange
	default:
		return micros, nil
	}
	return 0, fmt.Errorf("the timestamp %.64q %w", trimmed, err)
}

// usualUnit returns the unit, if any, in which a whole number is a time from 2001 to 2286.
func usualUnit(digits string) string {
	return usualUnits[len(digits)]
}

var usualUnits = map[int]string{10: "s", 13: "ms", 16: "us", 19: "ns"}

// spellsDate reports whether digits may be a date from 1970 to 2099, with or without a time of day.
// A year of two digits comes first, and is from 2000 to 2049.
var spellsDate = func() func(digits string) bool {
	const year, month, day = `(19[7-9]\d|20\d\d)`, `(0[1-9]|1[0-2])`, `(0[1-9]|[12]\d|3[01])`
	const date = `(` + year + `|[0-4]\d)` + month + day + `|(` + day + month + `|` + month + day + `)` + year
	return regexp.MustCompile(`^(` + date + `)(([01]\d|2[0-3])([0-5]\d([0-5]\d(\d{3})?)?)?)?$`).MatchString
}()

// IsDigits reports whether text is a whole number without a sign.
func IsDigits(text string) bool {
	for i := range len(text) {
		if text[i] < '0' || text[i] > '9' {
			return false
		}
	}
	return text != ""
}

var (
	errNoUnit = errors.New("needs a unit: give --time-unit s, ms, us or ns if it counts from 1970, or excel if it is a spreadsheet's day. " +
		"If it is a date, write it as 2027-01-15T08:00:00Z")
	errDigits = errors.New("looks like a date without separators: write it as 2027-01-15T08:00:00Z or, " +
		"if it does count from 1970, put its unit after it, as in 1800000000s")
	errNoTime   = errors.New("is not a time: write it as 2027-01-15T08:00:00Z, or as a number since 1970 such as 1800000000s")
	errRounded  = errors.New("has an exponent, so its last digits may have been lost: write the number in full, or as 2027-01-15T08:00:00Z")
	errOrder    = errors.New("does not say which number is the day and which the month: give --date-order dmy or mdy")
	errCentury  = errors.New("has a year of two digits, which may come first or last: write all four")
	errHyphen   = errors.New("ends in what may be a time of day or an offset: write it as 2027-01-15T08:00:00Z")
	errInterval = errors.New("may be an interval, or end in an offset: keep only the interval's start or, for an offset, write it as 2027-01-15T08:00:00-09:00")
	errOffset   = errors.New("ends in an offset that no time zone has: if it is an interval, keep only its start")
	errZoneName = errors.New("is not a time that can be read, since it names its zone: put the offset there, as in +01:00, or only give --time-zone")
	errNoDate   = errors.New("is not a time, since there is no such day or month: if the year comes last, is that the right --date-order?")
	errLeap     = errors.New("is a leap second, which timestamps do not count: write it as 59.999999")
	errNoZone   = errors.New("names no time zone: give --time-zone, such as UTC or Europe/Berlin")
	errRange    = errors.New("is before 1970, or later than any time that can be stored")
)

func (t Times) parseNumber(whole, fraction, unit string, asExported bool) (int64, error) {
	n, err := strconv.ParseUint(whole, 10, 63)
	if err != nil {
		return 0, errRange
	}
	if unit == "" {
		if unit = t.Unit; unit == "" {
			if strings.Trim(fraction, "0") != "" || rowtext.NeedsUnit(int64(n)) || !asExported && n >= versionCounts && n < rowtext.FirstLikelyMicros {
				return 0, errNoUnit
			}
			unit = "us"
		}
		// Earlier exports gave no number its unit.
		if exported := asExported && unit == "us"; !exported && !isUsualCount(whole, n, unit) && spellsDate(whole) {
			return 0, errDigits
		}
	}
	if unit == spreadsheetDays {
		return t.parseDays(whole + "." + fraction)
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

// isUsualCount reports whether n of a unit are a time from 2001 to a year from now. True readings have such numbers, though some look like dates.
func isUsualCount(digits string, n uint64, unit string) bool {
	const yearSeconds = 366 * 24 * 3600
	return usualUnit(digits) == unit && digits[0] != '0' && int64(n/(1e9/timeUnits[unit])) < time.Now().Unix()+yearSeconds
}

// parseDays rounds to a millisecond, which is all that a spreadsheet keeps.
func (t Times) parseDays(number string) (int64, error) {
	const daysTo1970, millisPerDay = 25569, 24 * 3600e3
	days, _ := strconv.ParseFloat(number, 64)
	millis := math.Round((days - daysTo1970) * millisPerDay)
	if millis < millisPerDay || millis >= year10000/1000 {
		return 0, errRange
	}
	when, err := t.inZone(time.UnixMilli(int64(millis)).UTC(), strings.HasSuffix(number, "."))
	return when.UnixMicro(), err
}

// versionCounts bounds the bare numbers that are small enough to count versions, and so are microseconds.
const versionCounts = 10_000

// year10000 is the first time that would not sort in a key.
const year10000 = 253402300800e6

var (
	// yearFirst is ISO 8601, and what databases and spreadsheets make of it. The groups are those of time.Date, AM or PM, an offset, and UTC.
	yearFirst = regexp.MustCompile(`(?i)^(\d{4})[-/.](\d\d?)[-/.](\d\d?)(?:(?:T| +)(\d\d?):(\d\d)(?::(\d\d)(?:[.,](\d+))?)?(?: ?([AP]M))?)?` +
		` ?(?:(?:UTC|GMT)?([+-]\d\d(?::?\d\d)?)|(Z|UTC|GMT))?$`)
	compact = regexp.MustCompile(`(?i)^(\d{4})(\d\d)(\d\d)T(\d\d)(\d\d)(\d\d)(?:[.,](\d+))?()(?:([+-]\d\d(?::?\d\d)?)|(Z))?$`)
	// zoneName follows the offset in the forms of Go, JavaScript and Java.
	zoneName = regexp.MustCompile(`([+-]\d\d:?\d\d)(?: [A-Z]{3,5}| \([^()]+\)|\[[\w/+-]+\])$`)
	// The groups of these are the two parts before the year, the year, and the time of day.
	yearLast = regexp.MustCompile(`^(\d\d?)[-/.](\d\d?)[-/.](\d{4}),?(.*)$`)
	inWords  = regexp.MustCompile(`(?i)^(?:(?:mon|tue|wed|thu|fri|sat|sun)[a-z]*,? )?(\d\d?|[a-z]+)[ -](\d\d?|[a-z]+),?[ -](\d{4}),?(.*)$`)

	// interval may be two times of day. Its groups are the hours and minutes of each.
	interval   = regexp.MustCompile(` (\d\d?):(\d\d)-(\d\d):(\d\d)$`)
	endsInZone = regexp.MustCompile(`:\d\d([.,]\d+)?( ?[AP]M)? ([A-Z]{3,5}|\w+/[\w/]+)$`)
	shortYear  = regexp.MustCompile(`^\d\d?[-/.](\d\d?|[[:alpha:]]{3})[-/.]\d\d\b`)
	exponent   = regexp.MustCompile(`^\d[\d.,]*[eE]\+?\d+$`)
)

// parseDate first tries the forms in which programs write millions of times, since a pattern takes ten times as long.
func (t Times) parseDate(text string) (_ int64, err error) {
	var when time.Time
	layout, zone := "2006-01-02T15:04:05", strings.TrimLeft(text[min(len(text), len(time.DateTime)):], ".0123456789")
	if len(text) > 10 && text[10] == ' ' {
		layout = time.DateTime
	}
	switch len(zone) {
	case 0:
		if when, err = time.Parse(layout, text); err == nil {
			when, err = t.inZone(when, false)
		}
	case len("+07"):
		when, err = time.Parse(layout+"Z07", text)
	default:
		when, err = time.Parse(layout+"Z07:00", text)
	}
	if err != nil || !hasRealOffset(when) {
		when, err = t.parseLooseDate(text)
	}
	if err == nil && when.UnixMicro() < 0 {
		err = errRange
	}
	return when.UnixMicro(), err
}

func (t Times) parseLooseDate(text string) (time.Time, error) {
	text, err := t.putYearFirst(strings.ReplaceAll(text, "\u202f", " ")) // Unicode's locales put this narrow space before AM.
	if err != nil {
		return time.Time{}, err
	}
	parts := yearFirst.FindStringSubmatch(text)
	if parts == nil {
		parts = yearFirst.FindStringSubmatch(zoneName.ReplaceAllString(text, "$1"))
	}
	if parts == nil {
		parts = compact.FindStringSubmatch(text)
	}
	switch {
	case parts != nil && parts[4] == "" && strings.HasPrefix(parts[9], "-"):
		return time.Time{}, errHyphen
	case parts != nil:
		when, err := t.assemble(parts)
		if err == nil && mayBeInterval(text) && (t.Zone == nil || when.In(t.Zone).Format("-07:00") != parts[9]) {
			err = errInterval
		}
		return when, err
	case shortYear.MatchString(text):
		return time.Time{}, errCentury
	case exponent.MatchString(text):
		return time.Time{}, errRounded
	case endsInZone.MatchString(text):
		return time.Time{}, errZoneName
	}
	return time.Time{}, errNoTime
}

// mayBeInterval reports whether a text ends in two times of day that are a shift or less apart, or a whole day.
func mayBeInterval(text string) bool {
	const dayMinutes, shiftMinutes = 24 * 60, 12 * 60
	parts := interval.FindStringSubmatch(text)
	if parts == nil {
		return false
	}
	var n [4]int
	for i := range n {
		n[i], _ = strconv.Atoi(parts[i+1])
	}
	return (dayMinutes+(n[2]-n[0])*60+n[3]-n[1])%dayMinutes <= shiftMinutes
}

// hasRealOffset reports whether a time's offset is like one that some zone has had since 1970.
func hasRealOffset(when time.Time) bool {
	_, seconds := when.Zone()
	return seconds >= -12*3600 && seconds <= 14*3600 && seconds%(5*60) == 0
}

// putYearFirst rewrites a date that ends in its year, and leaves any other text as it is.
func (t Times) putYearFirst(text string) (string, error) {
	if parts := yearLast.FindStringSubmatch(text); parts != nil {
		day, month := parts[1], parts[2]
		switch t.Order {
		case "":
			return "", errOrder
		case "mdy":
			day, month = month, day
		}
		return parts[3] + "-" + month + "-" + day + parts[4], nil
	}
	if parts := inWords.FindStringSubmatch(text); parts != nil {
		for _, layout := range []string{"2 Jan 2006", "Jan 2 2006", "2 January 2006", "January 2 2006"} {
			if date, err := time.Parse(layout, strings.Join(parts[1:4], " ")); err == nil {
				return date.Format(time.DateOnly) + parts[4], nil
			}
		}
	}
	return text, nil
}

// assemble takes the groups of yearFirst.
func (t Times) assemble(parts []string) (time.Time, error) {
	var n [7]int
	parts[7] = (parts[7] + "000000000")[:9]
	for i := range n {
		n[i], _ = strconv.Atoi(cmp.Or(parts[i+1], "0"))
	}
	if half := parts[8]; half != "" {
		if n[3] < 1 || n[3] > 12 {
			return time.Time{}, errNoTime
		}
		if n[3] %= 12; strings.EqualFold(half, "PM") {
			n[3] += 12
		}
	}
	wall := time.Date(n[0], time.Month(n[1]), n[2], n[3], n[4], n[5], n[6], time.UTC)
	switch {
	case n[4] == 59 && n[5] == 60:
		return wall, errLeap
	case n[3] > 23 || n[4] > 59 || n[5] > 59:
		return wall, errNoTime
	case int(wall.Month()) != n[1] || wall.Day() != n[2]:
		return wall, errNoDate
	}
	switch offset, utc := strings.ReplaceAll(parts[9], ":", ""), parts[10]; {
	case offset != "":
		fixed, err := time.Parse("-0700", (offset + "00")[:5])
		if err != nil || !hasRealOffset(fixed) {
			return wall, errOffset
		}
		_, seconds := fixed.Zone()
		return wall.Add(-time.Duration(seconds) * time.Second), nil
	case utc == "":
		return t.inZone(wall, parts[4] == "")
	}
	return wall, nil
}

// inZone returns the one moment at which the zone's clocks show what wall shows in UTC.
// A date with no time of day is the day's first moment, though the clocks showed its midnight twice or never.
func (t Times) inZone(wall time.Time, dateOnly bool) (time.Time, error) {
	if t.Zone == nil {
		return wall, errNoZone
	}
	offsetAt := func(at time.Time) time.Duration {
		_, seconds := at.In(t.Zone).Zone()
		return time.Duration(seconds) * time.Second
	}
	before, after := offsetAt(wall.Add(-24*time.Hour)), offsetAt(wall.Add(24*time.Hour))
	switch early, late := offsetAt(wall.Add(-before)) == before, offsetAt(wall.Add(-after)) == after; {
	case early && late && before != after && !dateOnly:
		return wall, fmt.Errorf("came twice in %v, when the clocks went back: add its offset", t.Zone)
	case early:
		return wall.Add(-before), nil
	case late:
		return wall.Add(-after), nil
	case dateOnly && wall.Add(-before).In(t.Zone).Day() == wall.Day():
		began, _ := wall.Add(-before).In(t.Zone).ZoneBounds()
		return began, nil
	}
	return wall, fmt.Errorf("never came in %v, since the clocks went forward: is that the right --time-zone?", t.Zone)
}
