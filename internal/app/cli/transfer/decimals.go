package transfer

import (
	"bytes"
	"fmt"
	"net/netip"
	"regexp"
	"slices"
	"strings"
)

var (
	decimalComma = regexp.MustCompile(`^[-+]?(\d+|\d{1,3}(` + groupMark + `\d{3})+),\d+([eE][-+]?\d+)?$`)
	wholeGroups  = regexp.MustCompile(`^[-+]?[1-9]\d{0,2}(` + groupMark + `\d{3})+$`)
	ungrouped    = strings.NewReplacer(".", "", " ", "", "\u00a0", "", "\u202f", "", "'", "", "’", "", ",", ".")
)

// groupMark sets thousands apart, in the countries that have a decimal comma.
const groupMark = `[. \x{a0}\x{202f}'’]`

// mark is what a number shows of how its column is written.
type mark uint8

const (
	surePoint    mark = 1 << iota // As in 52.52.
	sureComma                     // As in 52,5.
	pointOrGroup                  // As in 1.234.
	pointGroups                   // As in 1.234.567, which may also be a version.
)

// markedNumber is a value in a CSV line that has a mark.
type markedNumber struct {
	field, text []byte
	mark        mark
	needs       mark // Unless it is zero, what the column must have shown for the value to have been read rightly.
}

// readNumber returns a CSV value as it is to be stored. It leaves all but a number in a file with decimal commas as it is.
// A name is a field of the key or the time, whose digits are not a quantity's.
func (e *entries) readNumber(field, value []byte, d dialect, isName bool) ([]byte, error) {
	text := bytes.TrimSpace(value)
	if e.decimal == "point" || len(text) == 0 || !isDigit(text[len(text)-1]) {
		return value, nil
	}
	n := markedNumber{field: field, text: text, mark: markOf(text)}
	if e.decimal == "comma" {
		return e.readByComma(n, value, isName)
	}
	switch {
	case n.mark == sureComma && (d.separator != ',' || !isName):
		e.numbers = append(e.numbers, n)
		return nil, fmt.Errorf("its %s, %s, may have a decimal comma: give --decimal comma to store it with a point, or --decimal point to store it as it is. "+
			"If commas set thousands apart, save the file without them", field, text)
	case n.mark == 0, isName:
		return value, nil
	case n.mark == pointOrGroup && d.separator != ',':
		n.needs = surePoint
	}
	e.numbers = append(e.numbers, n)
	return value, nil
}

// readByComma is readNumber with --decimal comma. Digits with only plain spaces between them may be a telephone's, and stay.
func (e *entries) readByComma(n markedNumber, value []byte, isName bool) ([]byte, error) {
	switch {
	case isName && n.mark == pointOrGroup:
		return nil, n.doubt()
	case isName && n.mark != sureComma:
		return value, nil
	case n.mark == pointOrGroup, n.mark == pointGroups:
		n.needs = sureComma
	case n.mark == 0 && (bytes.ContainsAny(n.text, " .") || !wholeGroups.Match(n.text)):
		return value, nil
	}
	if e.numbers = append(e.numbers, n); n.mark == surePoint {
		return value, nil
	}
	return []byte(ungrouped.Replace(string(n.text))), nil
}

func (n *markedNumber) doubt() error {
	return fmt.Errorf("the point in %s may set thousands apart, and the other lines do not settle that for %s: "+
		"save the file with one decimal mark and none between thousands, or give --decimal point to store all numbers as they are", n.text, n.field)
}

// markOf returns zero for a text that has no mark, or is no number.
func markOf(text []byte) mark {
	point := bytes.IndexByte(text, '.')
	switch {
	case bytes.IndexByte(text, ',') >= 0 && decimalComma.Match(text):
		return sureComma
	case point < 0 || slices.ContainsFunc(bytes.TrimLeft(text, "+-"), func(c byte) bool { return !isDigit(c) && c != '.' }):
		return 0
	case bytes.LastIndexByte(text, '.') == point:
		if whole := bytes.TrimLeft(text[:point], "+-"); len(text)-point == len(".234") && len(whole) > 0 && len(whole) <= 3 && whole[0] != '0' {
			return pointOrGroup
		}
		return surePoint
	case wholeGroups.Match(text) && !isAddress(text):
		return pointGroups
	}
	return 0
}

// isAddress tells 192.168.100.200 from a number.
func isAddress(text []byte) bool {
	_, err := netip.ParseAddr(string(text))
	return err == nil
}

// decimalMarks has the marks that a file has shown so far.
type decimalMarks struct {
	anywhere mark
	byField  map[string]mark
	// whole, unless it is nil, returns the marks of the whole file, or nil if it has a decimal comma.
	whole func() (*decimalMarks, error)
	// unread says why whole has failed. The lines that needed it have then been judged wrongly.
	unread error
}

// fileSettles reports whether a later line of its column shows that the point in 1.234 is a decimal point.
// Other columns show nothing: a spreadsheet that writes an odometer's 125.400 keeps a latitude of 52.50001 as text.
func (m *decimalMarks) fileSettles(field []byte) bool {
	if m.whole == nil {
		return false
	}
	file, err := m.whole()
	if m.unread = err; file == nil {
		return false
	}
	return file.byField[string(field)]&(pointGroups|surePoint) == surePoint
}

// judge must be given the lines in order. A number such as 1.234 is bad unless its own column bears out how it was read.
func (m *decimalMarks) judge(l *line) {
	if m.byField == nil {
		m.byField = map[string]mark{}
	}
	for i := range l.numbers {
		n := &l.numbers[i]
		shown := m.byField[string(n.field)]
		if m.anywhere |= n.mark; shown&n.mark != n.mark {
			m.byField[string(n.field)] = shown | n.mark
		}
		var against mark
		if n.needs == sureComma {
			against = surePoint
		} else if n.mark == pointOrGroup {
			if against = sureComma | pointGroups; m.anywhere&sureComma != 0 {
				n.needs = surePoint
			}
		}
		if l.why == nil && (shown&against != 0 || shown&n.needs != n.needs && (n.needs != surePoint || !m.fileSettles(n.field))) {
			l.why = n.doubt()
		}
	}
}
