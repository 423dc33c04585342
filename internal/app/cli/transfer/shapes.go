package transfer

import (
	"bytes"
	"errors"
	"math"
	"regexp"
	"slices"
	"strconv"
)

var errTotals = errors.New("it looks like a line of totals: delete it or, if it is data, give --all-data")

// shape is what kind of text a CSV field has. Of the first four, each is more like a heading than the one before.
type shape uint8

const (
	missing shape = iota
	number
	code // Other text with a digit, such as a time or truck-7.
	word
	mixed // Of a column.
)

var (
	yearWord   = regexp.MustCompile(`\b(19|20)\d\d\b`)
	noValue    = regexp.MustCompile(`(?i)^(-*|#?n/?a|nan|null|none|nil|-?inf)$`)
	totalLabel = regexp.MustCompile(`(?i)^((grand |sub-?)?tot(als?|ale|aal)|sum|summe|gesamt|somme|average|avg|mean):?$|\S total$`)
	// amount is a number with its currency or unit.
	amount = regexp.MustCompile(`^[-+(]*([A-Z]{0,2}\p{Sc}\p{Zs}*|[A-Z]{3}\p{Zs})?[-(]?\d[\d.,:'’\p{Zs}]*[^\d\s]{0,6}$`)
)

func isDigit(c byte) bool { return c >= '0' && c <= '9' }

func hasDigitAt(fields [][]byte, at int) bool {
	return at >= 0 && at < len(fields) && slices.ContainsFunc(fields[at], isDigit)
}

func shapeOf(field []byte) shape {
	field = bytes.TrimSpace(field)
	switch {
	case slices.ContainsFunc(field, isDigit):
		if _, _, isNumber := numberIn(field); isNumber {
			return number
		}
		return code
	case len(field) == 0 || len(field) <= len("null") && noValue.Match(field):
		return missing
	}
	return word
}

// numberIn reads a number with either decimal mark, and says how many decimals it has.
func numberIn(field []byte) (n float64, decimals int, ok bool) {
	field = bytes.TrimSpace(field)
	if len(field) == 0 || field[0] > '9' || !isDigit(field[len(field)-1]) {
		return 0, 0, false
	}
	if bytes.IndexByte(field, ',') >= 0 {
		field = []byte(ungrouped.Replace(string(field)))
	}
	n, err := strconv.ParseFloat(string(field), 64)
	_, fraction, _ := bytes.Cut(field, []byte("."))
	return n, len(fraction), err == nil
}

// keepFields gives the line in hand its fields, for columns.judge.
func (e *entries) keepFields(dated bool) {
	if !e.allData {
		e.sheet = append(e.sheet, e.fields...)
		e.line.fields, e.line.dated = e.sheet[len(e.sheet)-len(e.fields):], dated
	}
}

// hasTimeAt tells a time, which begins with a digit or has a year as a word, from a name such as co2 or one of the header's.
func hasTimeAt[Name string | []byte](fields [][]byte, at int, names []Name) bool {
	if !hasDigitAt(fields, at) {
		return false
	}
	field := bytes.TrimSpace(fields[at])
	return (isDigit(field[0]) || yearWord.Match(field)) &&
		!slices.ContainsFunc(names, func(name Name) bool { return len(name) == len(field) && bytes.EqualFold([]byte(name), field) })
}

func (e *entries) mayBeHeader() bool { return !e.allData && !e.line.dated }

// datedSample is how many lines with a time show what the columns have. Totals have no time, so those lines need not be added up.
const datedSample = 1000

// columns is what the lines of data in a CSV file have had so far. It tells data from totals,
// and from a second header that has none of the first one's names.
type columns struct {
	lines int
	each  []column
}

type column struct {
	shape      shape // Of all its values that are not missing.
	sum, count float64
}

// judge must be given the lines in order. A line with too few fields is no header: if it were, those below would be bad as well.
func (c *columns) judge(l *line) {
	switch {
	case l.fields == nil || l.passedOver() || errors.Is(l.why, errOtherHeader):
	case !l.dated && c.isHeader(l.fields) && len(l.fields) >= len(c.each) && (l.why != nil || !c.hasGap(l.fields)):
		l.why = errLikeHeader
	case l.why != nil:
	case !l.dated && (isLabelledTotals(l.fields, l.key) || c.hasSums(l.fields)):
		l.why = errTotals
	case !l.dated || c.lines < datedSample:
		c.add(l.fields)
	}
}

func (c *columns) add(fields [][]byte) {
	if c.lines++; c.each == nil {
		c.each = make([]column, len(fields))
	}
	for i, f := range fields {
		col, s := &c.each[i], number
		if n, _, ok := numberIn(f); ok {
			col.sum, col.count = col.sum+n, col.count+1
		} else if s = shapeOf(f); s == missing {
			continue
		}
		if col.shape != missing && col.shape != s {
			s = mixed
		}
		col.shape = s
	}
}

// hasGap reports whether a line lacks a value in a column that has had some. A reading may, and a header names them all.
func (c *columns) hasGap(fields [][]byte) bool {
	for i, f := range fields {
		if c.each[i].shape != missing && shapeOf(f) == missing {
			return true
		}
	}
	return false
}

// isHeader reports whether a line has only different names, of which two stand where there were always digits, and one where there were only numbers.
func (c *columns) isHeader(fields [][]byte) bool {
	changed, ofNumbers := 0, false
	for i, f := range fields {
		s := shapeOf(f)
		if s == number || s == code && i < len(c.each) && c.each[i].shape == code {
			return false
		}
		if i < len(c.each) && c.each[i].shape != missing && s > c.each[i].shape {
			changed, ofNumbers = changed+1, ofNumbers || c.each[i].shape == number
		}
	}
	if changed < 2 || !ofNumbers {
		return false
	}
	seen := map[string]bool{}
	for _, f := range fields {
		if f = bytes.TrimSpace(f); len(f) > 0 && (seen[string(f)] || isDigit(f[0])) {
			return false
		}
		seen[string(f)] = true
	}
	return true
}

// isLabelledTotals reports whether a line has an amount, and a word such as Total or Mean that begins the line or its key.
// Further on in a key, Mean or Sum is likelier to name a kind of reading, so only Total counts.
func isLabelledTotals(fields [][]byte, key []byte) bool {
	first := slices.IndexFunc(fields, func(f []byte) bool { return len(f) > 0 })
	for i, f := range fields {
		if f = bytes.TrimSpace(f); len(f) == 0 || isDigit(f[len(f)-1]) {
			continue
		}
		namesLine := i == first || beginsWithWord(key, f, fields) || bytes.Contains(key, f) && bytes.Contains(bytes.ToLower(f), []byte("tota"))
		if namesLine && totalLabel.Match(f) {
			return slices.ContainsFunc(fields, isAmount)
		}
	}
	return false
}

func isAmount(field []byte) bool {
	return shapeOf(field) == number || amount.Match(bytes.TrimSpace(field))
}

// hasSums reports whether a line has a label where there were always digits, and numbers that are their columns' sums.
func (c *columns) hasSums(fields [][]byte) bool {
	at := slices.IndexFunc(fields, func(f []byte) bool { return len(f) > 0 })
	if c.lines < 2 || shapeOf(fields[at]) <= max(number, c.each[at].shape) {
		return false
	}
	sums := 0
	for i, f := range fields {
		n, decimals, ok := numberIn(f)
		if !ok || c.each[i].count == 0 {
			continue
		}
		if sums++; n == 0 || math.Abs(n-c.each[i].sum) > math.Pow10(-decimals)/2 {
			return false
		}
	}
	return sums > 0
}

// beginsAnotherFile reports whether the record in hand, which follows a byte order mark, has only names.
func (e *entries) beginsAnotherFile() bool {
	return e.mayBeHeader() && !slices.ContainsFunc(e.fields, func(f []byte) bool { return shapeOf(f) == number })
}

// beginsWithWord takes an underscore for the word's end only if another of the fields follows it.
func beginsWithWord(key, word []byte, fields [][]byte) bool {
	rest, begins := bytes.CutPrefix(key, word)
	if rest, joined := bytes.CutPrefix(rest, []byte("_")); joined {
		return begins && slices.ContainsFunc(fields, func(f []byte) bool { return len(f) > 0 && bytes.HasPrefix(rest, f) })
	}
	return begins && !wordGoesOn.Match(rest)
}

var wordGoesOn = regexp.MustCompile(`^[\pL\pN]`)
