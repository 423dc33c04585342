package mapping

import (
	"bytes"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"
	"unicode"

	"github.com/terntables/tern/internal/model/keys"
)

// timeWidths has how many characters of 2027-01-08T09:00:00.000000 each format of a time keeps.
var timeWidths = map[string]int{"time": 26, "ms": 23, "s": 19, "minute": 16, "hour": 13, "day": 10}

var (
	placeholder  = regexp.MustCompile(`\{([^{}]*)\}`)
	numberFormat = regexp.MustCompile(`^0?([1-9]\d?)(?:\.([1-9]\d?))?$`)
)

// template makes row keys.
type template struct {
	prefix []byte
	parts  []part
}

// part is a field in a key, and the text that follows it.
type part struct {
	name, format     string
	field            int // Among the mapping's required ones.
	timeWidth        int // Zero unless it is a time.
	digits, decimals int // Zero unless it is a number.
	suffix           []byte
	// separator is what no name may contain, since a scan of one name's rows ends its prefix so. It is
	// the punctuation with which suffix begins, or else all of it.
	separator []byte
	// delimited says that only suffix shows where the field ends, since it and a later one have no fixed width.
	delimited bool
	// orders says that it has no format, and is the last of several. A scan of a prefix is in its order, so a number in it must sort.
	orders bool
}

func (p *part) isText() bool { return p.timeWidth == 0 && p.digits == 0 }

func parseTemplate(text string) (t template, err error) {
	fields := placeholder.FindAllStringSubmatch(text, -1)
	if fields == nil {
		return t, errors.New("it names no field: put their names in braces, as in '{device}#{time}'")
	}
	for i, between := range placeholder.Split(text, -1) {
		if strings.ContainsAny(between, "{}") {
			return t, errors.New(`a brace lacks its partner: write \x7b or \x7d for one in the key itself`)
		}
		literal, err := keys.AppendUnescaped(nil, []byte(between))
		if err != nil {
			return t, err
		}
		if i == 0 {
			t.prefix = literal
			continue
		}
		p, err := parsePart(fields[i-1][1])
		if err != nil {
			return t, err
		}
		p.suffix, p.separator = literal, literal
		if word := bytes.IndexFunc(literal, func(r rune) bool { return unicode.IsLetter(r) || unicode.IsDigit(r) }); word > 0 {
			p.separator = literal[:word]
		}
		t.parts = append(t.parts, p)
	}
	return t, nil
}

func parsePart(text string) (part, error) {
	p := part{name: text}
	if at := strings.LastIndexByte(text, ':'); at >= 0 {
		p.name, p.format = text[:at], text[at+1:]
	}
	p.name, p.timeWidth = strings.TrimSpace(p.name), timeWidths[p.format]
	if widths := numberFormat.FindStringSubmatch(p.format); widths != nil {
		p.digits, _ = strconv.Atoi(widths[1])
		p.decimals, _ = strconv.Atoi(widths[2]) // Zero if there are none.
	}
	switch {
	case p.name == "":
		return p, errors.New("a pair of braces has no name in it")
	case p.isText() && p.format != "" && p.format != "text":
		return p, fmt.Errorf("the format in {%s} must be text, time, ms, s, minute, hour, day, or a number's width such as 10 or 3.5", text)
	}
	return p, nil
}

// delimit finds the part that orders the rows, and those that could run into a later one, so that two readings would share a key.
// It refuses a name with no separator after it, since the rows of bus10 would lie among those of bus1.
func (t *template) delimit() error {
	if n := len(t.parts); n > 1 {
		t.parts[n-1].orders = t.parts[n-1].format == ""
	}
	var last *part
	for i := range t.parts {
		p := &t.parts[i]
		if !p.isText() {
			continue
		}
		if last != nil {
			if last.delimited = true; len(last.suffix) == 0 {
				return fmt.Errorf("nothing shows where {%s} ends: put a separator such as # after it", last.name)
			}
		}
		last = p
	}
	if last != nil && last != &t.parts[len(t.parts)-1] && last.format == "" && len(last.suffix) == 0 {
		return fmt.Errorf("nothing shows where {%s} ends: put a separator such as # after it or, if all its values have one length, write {%[1]s:text}", last.name)
	}
	return nil
}

// trimmed drops the spaces around a text.
func trimmed(value []byte, binary bool) []byte {
	if text := bytes.TrimSpace(value); len(text) < len(value) && !binary && keys.IsText(value) {
		return text
	}
	return value
}

// appendText drops the spaces around a name, which would else make it another device's, unless the format says not to.
func (p *part) appendText(key, value []byte, binary bool) ([]byte, error) {
	if p.format == "" {
		value = trimmed(value, binary)
		if n := len(value) - len("+14"); n > 0 && value[n] == '+' && exponent.Match(value) {
			return key, fmt.Errorf("its %s, %.64s, has an exponent, so a spreadsheet may have rounded several to one: "+
				"save it in full, or write {%[1]s:text} in --key", p.name, value)
		}
	}
	from := len(key)
	if p.orders && isPlainNumber(value) {
		key = appendAnyNumber(key, value)
	} else {
		key = append(key, value...)
	}
	if p.delimited && endsEarly(key[from:], p.suffix) {
		return key, fmt.Errorf("its %s, %.64q, contains the %q that ends it in the key: choose another separator in --key", p.name, value, p.suffix)
	}
	if p.format == "" && endsEarly(key[from:], p.separator) {
		return key, fmt.Errorf("its %s, %.64q, contains the %q that ends it in the key, so its rows could lie among another's: "+
			"choose another separator in --key, or allow that with {%[1]s:text}", p.name, value, p.separator)
	}
	return key, nil
}

// endsEarly reports whether a separator is found before its place after a value. It uses the room after value.
func endsEarly(value, separator []byte) bool {
	return len(separator) > 0 && bytes.Index(append(value, separator...), separator) < len(value)
}

// appendTime writes RFC 3339 in UTC, at a fixed width.
func (p *part) appendTime(key []byte, micros int64) []byte {
	from := len(key)
	key = time.UnixMicro(micros).UTC().AppendFormat(key, time.RFC3339)
	point := len(key) - 1
	key = strconv.AppendInt(key[:point], 1e6+micros%1e6, 10)
	key[point] = '.'
	if key = key[:from+p.timeWidth]; p.timeWidth >= len(time.DateTime) {
		key = append(key, 'Z')
	}
	return key
}

// appendNumber pads with zeros. A negative number has a minus and then nine less each digit, so that the lowest comes first.
func (p *part) appendNumber(key, value []byte) ([]byte, error) {
	number, negative := strings.CutPrefix(string(bytes.TrimSpace(value)), "-")
	whole, fraction, _ := strings.Cut(number, ".")
	if !IsDigits(whole) || fraction != "" && !IsDigits(fraction) {
		return key, fmt.Errorf("its %s, %.64q, is not a plain decimal number, which {%[1]s:%[3]s} in --key needs", p.name, value, p.format)
	}
	whole, fraction = strings.TrimLeft(whole, "0"), strings.TrimRight(fraction, "0")
	if len(whole) > p.digits || len(fraction) > p.decimals {
		return key, fmt.Errorf("its %s, %.64s, has more digits than {%[1]s:%[3]s} in --key has room for", p.name, value, p.format)
	}
	if negative = negative && len(whole)+len(fraction) > 0; negative {
		key = append(key, '-')
	}
	from := len(key)
	key = append(append(key, strings.Repeat("0", p.digits-len(whole))...), whole...)
	if p.decimals > 0 {
		key = append(append(append(key, '.'), fraction...), strings.Repeat("0", p.decimals-len(fraction))...)
	}
	if negative {
		complement(key[from:])
	}
	return key, nil
}

func complement(digits []byte) {
	for i, digit := range digits {
		if digit != '.' {
			digits[i] = '0' + '9' - digit
		}
	}
}

// anyNumberZeros are as many as the digits of the largest number of 64 bits.
const anyNumberZeros = "00000000000000000000"

// isPlainNumber is false for one with leading zeros, which is a name or has been padded already.
func isPlainNumber(text []byte) bool {
	whole, fraction, hasPoint := strings.Cut(strings.TrimPrefix(string(text), "-"), ".")
	return IsDigits(whole) && len(whole) <= len(anyNumberZeros) && (whole[0] != '0' || whole == "0") && (!hasPoint || IsDigits(fraction))
}

// appendAnyNumber is appendNumber without a width. It keeps a fraction as it is written, so that no two texts get one key.
func appendAnyNumber(key, value []byte) []byte {
	number, negative := bytes.CutPrefix(value, []byte("-"))
	whole, _, _ := bytes.Cut(number, []byte("."))
	if !negative {
		return append(append(key, anyNumberZeros[len(whole):]...), number...)
	}
	from := len(key) + 1
	key = appendAnyNumber(append(key, '-'), number)
	complement(key[from:])
	return append(key, '~') // So that -1 follows -1.5.
}
