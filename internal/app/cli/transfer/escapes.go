package transfer

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"regexp"

	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/rowtext"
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
	// pathEnd matches if the only escapes may be a path's last names, as in C:\x0a, logs\x01.txt or sdk\x86\x64.
	pathEnd = regexp.MustCompile(`^(([^\\]*[\s"'=])?([[:alpha:]]:|\.\.?|%\w+%)\\x[[:xdigit:]]{2}[^\\]*|[^\\]*\w(\\x(0[1-8]|[1-9]\d))+(\.\w+)?)$`)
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

// mayBePlain is for text with \x in it. An export escapes every backslash, and a letter or digit only with all other bytes.
func mayBePlain(text []byte, asExported bool) bool {
	before, escapes, _ := bytes.Cut(text, []byte(`\`))
	asExported = asExported && len(before) == 0 // Otherwise that may name a folder.
	for rest := range bytes.SplitSeq(escapes, []byte(`\`)) {
		if len(rest) < 3 || rest[0] != 'x' {
			return true
		}
		high, low := hexDigit(rest[1]), hexDigit(rest[2])
		if high < 0 || low < 0 {
			return true
		}
		b := high<<4 | low
		asExported = asExported && (b < '0' || b > '9') && (b|' ' < 'a' || b|' ' > 'z')
	}
	return hexLiteral.Match(text) || !asExported && (!surelyBinary.Match(text) || pathEnd.Match(text))
}

// spelling is how an export writes bytes in one format.
type spelling struct {
	mark       string // That begins an escape.
	appendText func(out, raw []byte) []byte
	unquote    func(written []byte) []byte // Leaves the escapes.
}

var (
	csvSpelling = spelling{`\x`, rowtext.AppendField, func(written []byte) []byte {
		if written[0] != '"' {
			return written
		}
		return bytes.ReplaceAll(written[1:len(written)-1], []byte(`""`), []byte(`"`))
	}}
	jsonSpelling = spelling{`\\x`, appendString, func(written []byte) []byte {
		return bytes.ReplaceAll(bytes.ReplaceAll(written, []byte(`\"`), []byte(`"`)), []byte(`\\`), []byte(`\`))
	}}
	parquetSpelling = spelling{
		`\x`, func(out, raw []byte) []byte { return keys.AppendEscaped(out, raw, `\x`) }, func(written []byte) []byte { return written },
	}
)

// append is appendText, unless an import could take the result for plain text.
func (s spelling) append(out, raw []byte) []byte {
	from := len(out)
	if out = s.appendText(out, raw); len(out) == from+len(raw) || !bytes.Contains(out[from:], []byte(s.mark)) {
		return out
	}
	if mayBePlain(s.unquote(out[from:]), true) {
		return s.appendEveryByte(out[:from], raw)
	}
	return out
}

func (s spelling) appendEveryByte(out, raw []byte) []byte {
	for i := range raw {
		out = hex.AppendEncode(append(out, s.mark...), raw[i:i+1])
	}
	return out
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
