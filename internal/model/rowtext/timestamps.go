package rowtext

import "strconv"

// A bare number is taken for microseconds if that gives a time from 1973 to 2286.
const (
	FirstLikelyMicros = 1e14
	LastLikelyMicros  = 1e16 - 1
)

// NeedsUnit reports whether a bare number is doubtful even in the layouts of an export, which therefore adds the unit.
// It may be a time in another unit, a date such as 20270108, or a spreadsheet's day from 2000 to 2049.
func NeedsUnit(n int64) bool {
	if n >= 1e8 {
		return n < FirstLikelyMicros || n > LastLikelyMicros
	}
	year, month, day := n/10000, n/100%100, n%100
	isDate := year >= 1970 && year < 2100 && month >= 1 && month <= 12 && day >= 1 && day <= 31
	return isDate || n >= 36_526 && n < 54_789 && n%1000 != 0
}

// AppendTimestamp appends a field of CSV that an import reads as so many microseconds.
func AppendTimestamp(out []byte, micros int64) []byte {
	if out = strconv.AppendInt(out, micros, 10); NeedsUnit(micros) {
		return append(out, "us"...)
	}
	return out
}
