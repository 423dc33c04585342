package transfer

import (
	"bytes"
	"fmt"
	"regexp"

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
	afterName = regexp.MustCompile(`^[^\\]*[\pL\w)}]\\`)
	// numbered matches if every escape may begin a name such as x86_64. That of a tab does not count as one.
	numbered = regexp.MustCompile(`^[^\\]*(\\x(0[1-8]|[1-9]\d)[^\\]*)+$`)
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
	if e.escapes == Cautious && mayBePlain(text, e.asExported) {
		return nil, fmt.Errorf(`in '%.64s', \x may be text or may begin a byte: give --literal to keep it as it is, or --escaped`, text)
	}
	return keys.AppendUnescaped(text[:0], text)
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
	case !surelyBinary.Match(text) || hexLiteral.Match(text):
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
