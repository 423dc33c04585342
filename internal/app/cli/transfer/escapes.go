package transfer

import (
	"bytes"
	"fmt"
	"regexp"
	"slices"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/model/keys"
)

// Escapes says what \xNN stands for in an import's text.
type Escapes int

const (
	// Cautious takes it for a byte, but refuses a field that may as well be plain text, as C:\x64\a.log is.
	Cautious Escapes = iota
	// Escaped always takes it for a byte.
	Escaped
	// Literal takes it for four characters.
	Literal
)

var (
	// surelyBinary finds escapes that no word resembles.
	surelyBinary = regexp.MustCompile(`\\x(0[[:xdigit:]]|5[cC]|ff|FF|[[:xdigit:]]{2}\\x)`)
	// afterRoot and afterName match if the first escape follows what may be a folder, as in C:\x01 and logs\x01.
	afterRoot = regexp.MustCompile(`^([^\\]*[\s"'=])?([[:alpha:]]:|\.\.?|%\w+%)\\`)
	afterName = regexp.MustCompile(`^[^\\]*[\pL\w)}+]\\`)
	// numbered matches if every escape may begin a name such as x86_64. That of a tab does not count as one.
	numbered = regexp.MustCompile(`^[^\\]*(\\x(0[1-8]|[1-9]\d)[^\\]*)+$`)
	// platforms matches if every escape begins the name of one, after some text.
	platforms = regexp.MustCompile(`^[^\\]+(\\x(86|64)[^\\]*)+$`)
	// folders matches if every escape begins a likely name: a platform, a word, or a number that no letter or escape follows.
	folders = regexp.MustCompile(`^[^\\]+(\\x((86|data|debug|cache)[^\\]*|\d{2,}([-_.][^\\]+|$)))+$`)
	// lineBreak finds the escapes that ordinary text has.
	lineBreak = regexp.MustCompile(`\\x0[9ad]`)
	// vouchedCSV finds a quoted timestamp after a family that is not quoted, which only an export writes.
	vouchedCSV = regexp.MustCompile(`,[^,"]+,([^,"]*|("[^"]*")+),"-?\d+(us)?",`)
	// noName finds the escapes of a zero and of a backslash.
	noName = regexp.MustCompile(`\\x(00|5[cC])`)
	// hexLiteral is how PostgreSQL writes bytes. Only its first would be taken for an escape.
	hexLiteral = regexp.MustCompile(`^\\x([[:xdigit:]]{2}){2,}$`)
)

// unescape overwrites text.
func (e *entries) unescape(text []byte) ([]byte, error) {
	if e.escapes == Literal || !bytes.Contains(text, []byte(`\x`)) {
		return text, nil
	}
	if e.escapes == Cautious && mayBePlain(text, e.asExported && (e.vouched || !mayBePath(text))) {
		return nil, fmt.Errorf(`in '%.64s', \x may be text or may begin a byte: give --escaped for bytes, as in an export, or --literal to keep it as it is`, text)
	}
	return keys.AppendUnescaped(text[:0], text)
}

// mayBePath reports whether an export's spelling of some bytes is also that of a path, as bin\x86 is and M\xfcller is not.
// An export vouches for such a line, in a way that other readers do not notice.
func mayBePath(text []byte) bool {
	return bytes.IndexByte(text, '\\') > 0 && !noName.Match(text) && !lineBreak.Match(text) &&
		(afterName.Match(text) && folders.Match(text) || afterRoot.Match(text) || platforms.Match(text))
}

// needsVouching takes some cells of a row, and the line that they have become.
func needsVouching(line, key []byte, cells []tern.Cell) bool {
	if bytes.IndexByte(line, '\\') < 0 {
		return false
	}
	var spelt []byte
	doubtful := func(raw []byte) bool {
		spelt = keys.AppendEscaped(spelt[:0], raw, `\x`)
		return mayBePath(spelt)
	}
	return doubtful(key) || slices.ContainsFunc(cells, func(c tern.Cell) bool { return doubtful(c.Qualifier) || doubtful(c.Value) })
}

// mayBePlain is for text with \x in it. An export escapes every backslash, and no letter or digit.
func mayBePlain(text []byte, asExported bool) bool {
	escapes := bytes.Split(text, []byte(`\`))[1:]
	var escapesLetter, textFollows bool
	for _, rest := range escapes {
		if len(rest) < 3 || rest[0] != 'x' {
			return true
		}
		high, low := hexDigit(rest[1]), hexDigit(rest[2])
		if high < 0 || low < 0 {
			return true
		}
		b := high<<4 | low
		escapesLetter = escapesLetter || b >= '0' && b <= '9' || b|' ' >= 'a' && b|' ' <= 'z'
		textFollows = textFollows || len(rest) > 3
	}
	switch {
	case asExported && !escapesLetter:
		return false
	case !surelyBinary.Match(text) || hexLiteral.Match(text) || platforms.Match(text):
		return true
	case len(escapes) > 1 && noName.Match(text):
		return false
	case afterName.Match(text):
		return escapesLetter || numbered.Match(text)
	}
	return afterRoot.Match(text) || escapesLetter && textFollows
}

// hexDigit returns -1 for any other character.
func hexDigit(c byte) int {
	switch {
	case c >= '0' && c <= '9':
		return int(c - '0')
	case c|' ' >= 'a' && c|' ' <= 'f':
		return int(c|' '-'a') + 10
	}
	return -1
}
