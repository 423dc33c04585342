package transfer

import (
	"bytes"
	"fmt"
	"net/netip"
	"regexp"
	"strings"
)

var (
	decimalComma = regexp.MustCompile(`^[-+]?(\d+|\d{1,3}(` + groupMark + `\d{3})+),\d+([eE][-+]?\d+)?$`)
	wholeGroups  = regexp.MustCompile(`^[-+]?[1-9]\d{0,2}(` + groupMark + `\d{3})+$`)
	ungrouped    = strings.NewReplacer(".", "", " ", "", "\u00a0", "", "\u202f", "", "'", "", "’", "", ",", ".")
)

// groupMark sets thousands apart, in the countries that have a decimal comma.
const groupMark = `[. \x{a0}\x{202f}'’]`

// decimalMarks is what a CSV line's numbers show, if the import has no --decimal.
type decimalMarks struct {
	point, comma bool   // Some number has that mark, and the point can be nothing else.
	doubtful     []byte // A number such as 1.234, whose point may set thousands apart.
}

// readNumber returns a CSV value as it is to be stored. It leaves all but a number in a file with decimal commas as it is.
// A name is a field of the key or the time, whose digits are not a quantity's.
func (e *entries) readNumber(field, value []byte, d dialect, isName bool) ([]byte, error) {
	text := bytes.TrimSpace(value)
	if e.decimal == "point" || len(text) == 0 || !isDigit(text[len(text)-1]) {
		return value, nil
	}
	hasComma := bytes.IndexByte(text, ',') >= 0 && decimalComma.Match(text)
	switch {
	case e.decimal == "" && hasComma && (d.separator != ',' || !isName):
		e.line.marks.comma = true
		return nil, fmt.Errorf("its %s, %s, may have a decimal comma: give --decimal comma to store it with a point, or --decimal point to store it as it is. "+
			"If commas set thousands apart, save the file without them", field, text)
	case e.decimal == "":
		if d.separator != ',' && !isName {
			e.line.marks.notePoint(text)
		}
	case hasComma, !isName && wholeGroups.Match(text) && !isAddress(text):
		return []byte(ungrouped.Replace(string(text))), nil
	case pointOrGroup(text):
		return nil, fmt.Errorf("its %s, %s, has a point that may set thousands apart, by --decimal comma: save the key's fields without those", field, text)
	}
	return value, nil
}

func (m *decimalMarks) notePoint(text []byte) {
	if pointOrGroup(text) {
		m.doubtful = text
	} else if !m.point {
		m.point = bytes.Count(text, []byte(".")) == 1 && len(bytes.Trim(text, "+-.0123456789")) == 0
	}
}

// pointOrGroup reports whether a text is like 1.234.
func pointOrGroup(text []byte) bool {
	return len(text) > len(".234") && len(text) <= len("-123.456") && text[len(text)-len(".234")] == '.' && wholeGroups.Match(text)
}

// isAddress tells 192.168.100.200 from a number.
func isAddress(text []byte) bool {
	_, err := netip.ParseAddr(string(text))
	return err == nil
}

// judge adds a line's marks to those of the lines before it. They settle a doubtful number if they have only decimal points.
func (m *decimalMarks) judge(l *line) {
	m.point, m.comma = m.point || l.marks.point, m.comma || l.marks.comma
	if l.why == nil && l.marks.doubtful != nil && (m.comma || !m.point) {
		l.why = fmt.Errorf("the point in %s may set thousands apart: give --decimal comma if it does, or --decimal point", l.marks.doubtful)
	}
}
